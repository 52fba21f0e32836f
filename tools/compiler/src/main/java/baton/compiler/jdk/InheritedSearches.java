package baton.compiler.jdk;

import static org.objectweb.asm.Opcodes.ACC_PUBLIC;
import static org.objectweb.asm.Opcodes.INVOKESPECIAL;

import baton.abi.charges.Printing;
import baton.abi.util.Equality;
import baton.abi.util.Hashes;
import baton.compiler.application.Application;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import baton.compiler.code.Code;
import baton.compiler.code.Instructions;
import java.util.List;
import java.util.Map;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Fixes the methods that an application's collection inherits from {@code AbstractList} and its
 * like. Those call the elements' own {@code equals} and {@code hashCode}, and so take an array and
 * its copy for two. The class gets overrides that call {@code super} by way of {@link Equality} or
 * {@link Hashes}. The bulk searches, such as {@code containsAll}, are built on these. Its {@code
 * toString} goes by way of {@link Printing}, which keeps addresses out.
 */
public final class InheritedSearches {
  private static final String SKELETON =
      "java/util/Abstract(Collection|List|SequentialList|Set|Queue|Map)";
  private static final String ENTRY = "java/util/AbstractMap$SimpleImmutableEntry";
  private static final String MAP = "java/util/Map";
  private static final String ONE = "(Ljava/lang/Object;)";

  /** These do nothing with their argument but call its {@code equals}. */
  private static final List<String> SEARCHES =
      List.of(
          "contains" + ONE + "Z",
          "containsKey" + ONE + "Z",
          "containsValue" + ONE + "Z",
          "indexOf" + ONE + "I",
          "lastIndexOf" + ONE + "I",
          "remove" + ONE + "Z",
          "remove" + ONE + "Ljava/lang/Object;",
          "get" + ONE + "Ljava/lang/Object;");

  private record Replacement(Class<?> owner, String name) {}

  private static final Map<String, Replacement> REPLACED =
      Map.of(
          "java/util/AbstractCollection.toString()Ljava/lang/String;",
          new Replacement(Printing.class, "ofCollection"),
          "java/util/AbstractMap.toString()Ljava/lang/String;",
          new Replacement(Printing.class, "ofMap"),
          "java/util/AbstractList.equals" + ONE + "Z",
          new Replacement(Equality.class, "inheritedByList"),
          "java/util/AbstractMap.equals" + ONE + "Z",
          new Replacement(Equality.class, "maps"),
          "java/util/Map.remove(Ljava/lang/Object;Ljava/lang/Object;)Z",
          new Replacement(Equality.class, "removePair"),
          "java/util/Map.replace(Ljava/lang/Object;Ljava/lang/Object;Ljava/lang/Object;)Z",
          new Replacement(Equality.class, "replacePair"),
          "java/util/AbstractList.hashCode()I",
          new Replacement(Hashes.class, "ofList"),
          "java/util/AbstractSet.hashCode()I",
          new Replacement(Hashes.class, "ofSet"),
          "java/util/AbstractMap.hashCode()I",
          new Replacement(Hashes.class, "ofMap"));

  private static final Map<String, Replacement> REPLACED_IN_ENTRIES =
      Map.of(
          "toString()Ljava/lang/String;", new Replacement(Printing.class, "ofEntry"),
          "hashCode()I", new Replacement(Hashes.class, "ofEntry"));

  private InheritedSearches() {}

  public static void run(Application application) {
    Hierarchy hierarchy = application.hierarchy();
    for (ClassNode type : application.classes()) {
      boolean isFirstMap =
          hierarchy.isSubtype(type.name, MAP)
              && !hierarchy.isSubtype(type.superName, MAP)
              && !hierarchy.isInterface(type.name);
      if (isFirstMap) {
        hierarchy
            .find(MAP)
            .methods
            .forEach(inherited -> overrideDefault(type, inherited, hierarchy));
      }
      if (type.superName.startsWith(RenameLibrary.STAND_INS)) {
        // The stand-ins do their own searches, but print as the skeletons do.
        override(
            type,
            hierarchy.resolveMethod(Hierarchy.OBJECT, "toString", "()Ljava/lang/String;").node(),
            application);
      } else if (type.superName.matches(SKELETON) || type.superName.equals(ENTRY)) {
        hierarchy.supertypes(type.superName).stream()
            .flatMap(name -> hierarchy.find(name).methods.stream())
            .forEach(inherited -> override(type, inherited, application));
      }
    }
    for (Method method : application.methods()) {
      for (MethodInsnNode call : Instructions.calls(method.node())) {
        if (call.getOpcode() == INVOKESPECIAL && hierarchy.resolve(call) instanceof Method target) {
          if (isSearch(target)) {
            Code probe = new Code().call(Equality.class, "probe");
            method.node().instructions.insertBefore(call, probe.instructions());
          } else if (replacementOf(target) instanceof Replacement(Class<?> owner, String name)) {
            Instructions.replace(method.node(), call, new Code().call(owner, name));
          }
        }
      }
    }
  }

  private static void override(ClassNode type, MethodNode inherited, Application application) {
    Hierarchy hierarchy = application.hierarchy();
    Method target = hierarchy.resolveMethod(type.name, inherited.name, inherited.desc);
    if (target == null || !(isSearch(target) || replacementOf(target) != null)) {
      return;
    }
    new Code()
        .self()
        .loadAll(Type.getArgumentTypes(inherited.desc), 1)
        .invokeSuper(type, inherited.name, inherited.desc)
        .returnValue(Type.getReturnType(inherited.desc))
        .define(type, ACC_PUBLIC, inherited.name, inherited.desc);
  }

  /** For a class that implements Map without the help of a superclass. */
  private static void overrideDefault(ClassNode type, MethodNode inherited, Hierarchy hierarchy) {
    Method target = hierarchy.resolveMethod(type.name, inherited.name, inherited.desc);
    if (target != null
        && replacementOf(target) instanceof Replacement(Class<?> owner, String name)) {
      new Code()
          .self()
          .loadAll(Type.getArgumentTypes(inherited.desc), 1)
          .call(owner, name)
          .returnValue(Type.getReturnType(inherited.desc))
          .define(type, ACC_PUBLIC, inherited.name, inherited.desc);
    }
  }

  private static boolean isSearch(Method method) {
    return method.owner().name.matches(SKELETON)
        && SEARCHES.contains(method.node().name + method.node().desc);
  }

  private static Replacement replacementOf(Method method) {
    String signature = method.node().name + method.node().desc;
    return method.owner().name.equals(ENTRY)
        ? REPLACED_IN_ENTRIES.get(signature)
        : REPLACED.get(method.owner().name + "." + signature);
  }
}
