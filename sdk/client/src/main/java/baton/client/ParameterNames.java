package baton.client;

import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.invoke.MethodType;
import java.lang.reflect.Executable;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.lang.reflect.Parameter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The names of a method's parameters, as Baton's compiler sees them. By default Maven, Gradle and
 * Kotlin keep them only in the table of local variables (JVMS 4.7.13), which reflection does not
 * show. The client runs on Java 17, which has no reader of class files.
 */
final class ParameterNames {
  private final DataInputStream in;
  private final Map<Integer, String> texts = new HashMap<>();
  private final Map<Integer, String> namesBySlot = new HashMap<>();

  private ParameterNames(InputStream classFile) {
    in = new DataInputStream(classFile);
  }

  /** A name that the class file lacks is reflection's stand-in, such as {@code arg0}. */
  static List<String> of(Executable code) {
    Map<Integer, String> variables = variablesOf(code);
    List<String> names = new ArrayList<>();
    int slot = Modifier.isStatic(code.getModifiers()) ? 0 : 1;
    for (Parameter parameter : code.getParameters()) {
      names.add(
          parameter.isNamePresent()
              ? parameter.getName()
              : variables.getOrDefault(slot, parameter.getName()));
      slot += parameter.getType() == long.class || parameter.getType() == double.class ? 2 : 1;
    }
    return names;
  }

  private static Map<Integer, String> variablesOf(Executable code) {
    Class<?> owner = code.getDeclaringClass();
    Class<?> result = code instanceof Method method ? method.getReturnType() : void.class;
    String signature =
        (code instanceof Method ? code.getName() : "<init>")
            + MethodType.methodType(result, code.getParameterTypes()).toMethodDescriptorString();
    try (InputStream file =
        owner.getResourceAsStream("/" + owner.getName().replace('.', '/') + ".class")) {
      return file == null ? Map.of() : new ParameterNames(file).read(signature);
    } catch (IOException unreadable) {
      return Map.of();
    }
  }

  private Map<Integer, String> read(String signature) throws IOException {
    in.skipNBytes(8); // The magic number and the version.
    readConstants();
    in.skipNBytes(6); // The flags, the class and its superclass.
    in.skipNBytes(2L * in.readUnsignedShort()); // The interfaces.
    readMembers(signature); // The fields.
    readMembers(signature);
    return namesBySlot;
  }

  /** The tags and sizes are those of JVMS 4.4. */
  private void readConstants() throws IOException {
    int count = in.readUnsignedShort();
    for (int index = 1; index < count; index++) {
      switch (in.readUnsignedByte()) {
        case 1 -> texts.put(index, in.readUTF());
        case 7, 8, 16, 19, 20 -> in.skipNBytes(2);
        case 15 -> in.skipNBytes(3);
        case 3, 4, 9, 10, 11, 12, 17, 18 -> in.skipNBytes(4);
        case 5, 6 -> {
          in.skipNBytes(8);
          index++; // A long or a double takes two places.
        }
        default -> throw new IOException("a constant is of an unknown kind");
      }
    }
  }

  private void readMembers(String signature) throws IOException {
    for (int left = in.readUnsignedShort(); left > 0; left--) {
      in.skipNBytes(2); // The flags.
      readAttributes(signature.equals(readText() + readText()));
    }
  }

  private void readAttributes(boolean isWanted) throws IOException {
    for (int left = in.readUnsignedShort(); left > 0; left--) {
      String name = readText();
      int length = in.readInt();
      if (isWanted && "Code".equals(name)) {
        in.skipNBytes(4); // The sizes of the stack and the frame.
        in.skipNBytes(in.readInt()); // The instructions.
        in.skipNBytes(8L * in.readUnsignedShort()); // The handlers of exceptions.
        readAttributes(true);
      } else if (isWanted && "LocalVariableTable".equals(name)) {
        readVariables();
      } else {
        in.skipNBytes(length);
      }
    }
  }

  private void readVariables() throws IOException {
    for (int left = in.readUnsignedShort(); left > 0; left--) {
      boolean isLiveAtEntry = in.readUnsignedShort() == 0;
      in.skipNBytes(2); // The length of its scope.
      String name = readText();
      in.skipNBytes(2); // Its type.
      int slot = in.readUnsignedShort();
      if (isLiveAtEntry) {
        namesBySlot.put(slot, name);
      }
    }
  }

  private String readText() throws IOException {
    return texts.get(in.readUnsignedShort());
  }
}
