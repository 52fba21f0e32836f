package baton.compiler.application;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.objectweb.asm.tree.AnnotationNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Reads the declarations in a class's {@code kotlin.Metadata}. Nothing else says that a {@code
 * long} parameter is a value class in Kotlin. The annotation holds a protocol buffer and a table of
 * strings, and the numbers here are those of the fields in Kotlin's {@code metadata.proto}.
 */
final class KotlinMetadata {
  /** {@code className} is empty if the type is a variable or one of Kotlin's own. */
  record Parameter(String className, boolean isNullable) {}

  /** A constructor or function that the JVM knows by other types than Kotlin does. */
  record Declaration(
      String name, String descriptor, boolean isPrivate, List<Parameter> parameters) {
    /** A constructor that takes a value class is private, and is called through one with this. */
    boolean describes(MethodNode method) {
      return name.equals(method.name)
          && descriptor.replace(JsonMembers.KOTLIN_MARKER + ")", ")").equals(method.desc);
    }
  }

  private static final int KIND_CLASS = 1;
  private static final int KIND_FILE = 2;
  private static final int CLASS_CONSTRUCTOR = 8;
  private static final int CLASS_FUNCTION = 9;
  private static final int FILE_FUNCTION = 3;
  private static final int CONSTRUCTOR_FLAGS = 1;
  private static final int CONSTRUCTOR_PARAMETER = 2;
  private static final int FUNCTION_NAME = 2;
  private static final int FUNCTION_RECEIVER = 5;
  private static final int FUNCTION_PARAMETER = 6;
  private static final int JVM_SIGNATURE = 100;
  private static final int SIGNATURE_NAME = 1;
  private static final int SIGNATURE_DESCRIPTOR = 2;
  private static final int PARAMETER_TYPE = 3;
  private static final int TYPE_IS_NULLABLE = 3;
  private static final int TYPE_CLASS = 6;
  private static final int VISIBILITY_BITS = 0b1110;
  private static final int PRIVATE = 0b0010;

  private final List<?> strings;
  private final List<Declaration> declarations = new ArrayList<>();

  private KotlinMetadata(List<?> strings) {
    this.strings = strings;
  }

  /** None for a class that is not Kotlin's. */
  static List<Declaration> declarationsOf(ClassNode type) {
    if (!(element(type, "d1") instanceof List<?> chunks)
        || !(element(type, "d2") instanceof List<?> strings)) {
      return List.of();
    }
    // After a leading zero, each character stands for one byte.
    String text = String.join("", chunks.stream().map(String::valueOf).toList());
    if (!text.startsWith("\0")) {
      return List.of();
    }
    ByteBuffer bytes = ByteBuffer.wrap(text.substring(1).getBytes(StandardCharsets.ISO_8859_1));
    var _ = Message.delimited(bytes); // How to shorten the strings, which descriptors do not need.
    KotlinMetadata metadata = new KotlinMetadata(strings);
    Object kind = Objects.requireNonNullElse(element(type, "k"), KIND_CLASS);
    if (kind.equals(KIND_CLASS)) {
      Message declared = new Message(bytes);
      declared.all(CLASS_CONSTRUCTOR).forEach(metadata::addConstructor);
      declared.all(CLASS_FUNCTION).forEach(metadata::addFunction);
    } else if (kind.equals(KIND_FILE)) {
      new Message(bytes).all(FILE_FUNCTION).forEach(metadata::addFunction);
    }
    return metadata.declarations;
  }

  private static Object element(ClassNode type, String name) {
    for (AnnotationNode annotation :
        Objects.requireNonNullElse(type.visibleAnnotations, List.<AnnotationNode>of())) {
      if (annotation.desc.equals("Lkotlin/Metadata;") && annotation.values != null) {
        int index = annotation.values.indexOf(name);
        return index < 0 ? null : annotation.values.get(index + 1);
      }
    }
    return null;
  }

  private void addConstructor(Message constructor) {
    boolean isPrivate = (constructor.number(CONSTRUCTOR_FLAGS, 0) & VISIBILITY_BITS) == PRIVATE;
    add(constructor, "<init>", isPrivate, typesOf(constructor.all(CONSTRUCTOR_PARAMETER)));
  }

  private void addFunction(Message function) {
    List<Message> types = new ArrayList<>(function.all(FUNCTION_RECEIVER));
    types.addAll(typesOf(function.all(FUNCTION_PARAMETER)));
    add(function, string(function, FUNCTION_NAME, ""), false, types);
  }

  private static List<Message> typesOf(List<Message> parameters) {
    return parameters.stream().flatMap(each -> each.all(PARAMETER_TYPE).stream()).toList();
  }

  private void add(Message declared, String name, boolean isPrivate, List<Message> types) {
    for (Message signature : declared.all(JVM_SIGNATURE)) {
      declarations.add(
          new Declaration(
              string(signature, SIGNATURE_NAME, name),
              string(signature, SIGNATURE_DESCRIPTOR, ""),
              isPrivate,
              types.stream().map(this::parameterOf).toList()));
    }
  }

  private Parameter parameterOf(Message type) {
    String className = string(type, TYPE_CLASS, "").replaceFirst("^L(.*);$", "$1");
    return new Parameter(className, type.number(TYPE_IS_NULLABLE, 0) != 0);
  }

  private String string(Message message, int field, String otherwise) {
    int index = message.number(field, -1);
    return index < 0 ? otherwise : (String) strings.get(index);
  }

  /** The fields of one message of a protocol buffer. */
  private static final class Message {
    private record Entry(int field, int number, ByteBuffer bytes) {}

    private final List<Entry> entries = new ArrayList<>();

    Message(ByteBuffer bytes) {
      while (bytes.hasRemaining()) {
        int key = varint(bytes);
        switch (key & 7) {
          case 0 -> entries.add(new Entry(key >>> 3, varint(bytes), null));
          case 2 -> entries.add(new Entry(key >>> 3, 0, delimited(bytes)));
          case 1 -> bytes.position(bytes.position() + Long.BYTES);
          default -> bytes.position(bytes.position() + Integer.BYTES);
        }
      }
    }

    List<Message> all(int field) {
      return entries.stream()
          .filter(entry -> entry.field == field && entry.bytes != null)
          .map(entry -> new Message(entry.bytes.duplicate()))
          .toList();
    }

    int number(int field, int otherwise) {
      return entries.stream()
          .filter(entry -> entry.field == field)
          .mapToInt(Entry::number)
          .findFirst()
          .orElse(otherwise);
    }

    static ByteBuffer delimited(ByteBuffer bytes) {
      int length = varint(bytes);
      ByteBuffer part = bytes.slice(bytes.position(), length);
      bytes.position(bytes.position() + length);
      return part;
    }

    private static int varint(ByteBuffer bytes) {
      long value = 0;
      for (int shift = 0; ; shift += 7) {
        byte next = bytes.get();
        value |= (long) (next & 0x7f) << shift;
        if (next >= 0) {
          return (int) value;
        }
      }
    }
  }
}
