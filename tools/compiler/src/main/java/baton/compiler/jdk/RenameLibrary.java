package baton.compiler.jdk;

import static org.objectweb.asm.Opcodes.ASM9;

import baton.compiler.application.Application;
import baton.compiler.code.Instructions;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.ClassRemapper;
import org.objectweb.asm.commons.Remapper;
import org.objectweb.asm.commons.SimpleRemapper;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/** Renames the JDK's mutable collections to their journalled stand-ins, wherever they occur. */
public final class RenameLibrary {
  public static final String STAND_INS = "baton/abi/util/";

  private static final List<String> COLLECTIONS =
      List.of(
          "ArrayList",
          "LinkedList",
          "Vector",
          "Stack",
          "ArrayDeque",
          "PriorityQueue",
          "HashMap",
          "LinkedHashMap",
          "TreeMap",
          "EnumMap",
          "HashSet",
          "LinkedHashSet",
          "TreeSet",
          "EnumSet",
          "BitSet");

  private final Map<String, String> names = new HashMap<>();
  private final Remapper forwards;
  private final Remapper backwards;

  private RenameLibrary(boolean holdsBuilders) {
    COLLECTIONS.forEach(name -> names.put("java/util/" + name, STAND_INS + name));
    names.put("java/util/AbstractMap$SimpleEntry", STAND_INS + "SimpleEntry");
    if (holdsBuilders) {
      names.put(Builders.JDK, Builders.STAND_IN);
    }
    Map<String, String> oldNames = new HashMap<>();
    names.forEach((old, next) -> oldNames.put(next, old));
    forwards = new SimpleRemapper(ASM9, names);
    backwards = new SimpleRemapper(ASM9, oldNames);
  }

  public static boolean hasStandIn(String collection) {
    return collection.startsWith("java/util/")
        && COLLECTIONS.contains(collection.substring("java/util/".length()));
  }

  public static void run(Application application, boolean holdsBuilders) {
    application.classes().forEach(new RenameLibrary(holdsBuilders)::rename);
    application.hierarchy().forgetAnswers();
  }

  /** Other passes hold on to the class's node, so it is changed in place. */
  private void rename(ClassNode type) {
    type.innerClasses.removeIf(inner -> names.containsKey(inner.name));
    ClassNode renamed = new ClassNode();
    type.accept(new WidenSkeletons(new ClassRemapper(renamed, forwards)));
    type.superName = renamed.superName;
    type.signature = renamed.signature;
    type.outerMethodDesc = renamed.outerMethodDesc;
    type.recordComponents = renamed.recordComponents;
    type.fields = renamed.fields;
    type.methods = renamed.methods;
    type.methods.forEach(this::keepLibraryDescriptors);
  }

  /** The JDK's own methods still take and give the JDK's classes. */
  private void keepLibraryDescriptors(MethodNode method) {
    int firstSlot = Instructions.freeSlot(method);
    for (MethodInsnNode call : Instructions.calls(method)) {
      if (call.owner.startsWith("java/") || call.owner.equals(Builders.STAND_IN)) {
        boolean usesBuilder = (call.owner + call.desc).contains(Builders.STAND_IN);
        call.desc = backwards.mapMethodDesc(call.desc);
        if (usesBuilder) {
          Builders.unwrap(method, call, firstSlot);
        }
      } else if (call.owner.equals(STAND_INS + "BitSet")) {
        Type[] parameters = Type.getArgumentTypes(backwards.mapMethodDesc(call.desc));
        call.desc = Type.getMethodDescriptor(Type.getReturnType(call.desc), parameters);
      }
    }
  }
}
