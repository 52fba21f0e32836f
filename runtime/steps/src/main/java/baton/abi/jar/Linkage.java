package baton.abi.jar;

import java.lang.classfile.ClassFile;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.invoke.MethodType;
import java.lang.reflect.Executable;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Links a compiled jar ahead of time, so that a mistake of the compiler's is found by the compiler.
 * The JVM links lazily, and frames are used only by remote calls, so a fault in one would otherwise
 * abort a request or not, depending on where its entities live.
 */
public final class Linkage {
  private final JarLoader loader;
  private final Map<Class<?>, Set<String>> declared = new HashMap<>();

  private Linkage(byte[] jar) {
    loader = new JarLoader(jar);
  }

  /**
   * Verifies every class, and finds every member that one names in another. It runs no code.
   *
   * @throws LinkageError if the compiler has made a mistake
   */
  public static void check(byte[] jar) {
    Linkage linkage = new Linkage(jar);
    linkage.loader.entryNames().stream()
        .filter(name -> name.endsWith(".class") && !name.contains("-"))
        .forEach(linkage::checkClass);
  }

  private void checkClass(String entryName) {
    var model = ClassFile.of().parse(loader.entry(entryName));
    try {
      membersOf(load(model.thisClass().asInternalName()));
      for (PoolEntry entry : model.constantPool()) {
        if (entry instanceof MemberRefEntry member
            && loader.entry(member.owner().asInternalName() + ".class") != null) {
          String wanted = member.name().stringValue() + member.type().stringValue();
          if (!has(load(member.owner().asInternalName()), wanted)) {
            throw new LinkageError(
                entryName + " names " + member.owner().asInternalName() + "." + wanted);
          }
        }
      }
    } catch (NoClassDefFoundError missing) {
      // Code that no request reaches may name a library that is not there.
      if (String.valueOf(missing.getMessage()).startsWith("baton/")) {
        throw missing;
      }
    }
  }

  private Class<?> load(String internalName) {
    try {
      return Class.forName(internalName.replace('/', '.'), false, loader);
    } catch (ClassNotFoundException e) {
      throw new NoClassDefFoundError(internalName);
    }
  }

  private boolean has(Class<?> type, String member) {
    Class<?> parent = type.isInterface() ? Object.class : type.getSuperclass();
    return membersOf(type).contains(member)
        || (parent != null && has(parent, member))
        || Arrays.stream(type.getInterfaces()).anyMatch(each -> has(each, member));
  }

  /** Asking for a class's methods makes the JVM verify it. */
  private Set<String> membersOf(Class<?> type) {
    return declared.computeIfAbsent(
        type,
        _ -> {
          Set<String> members = new HashSet<>();
          for (Method method : type.getDeclaredMethods()) {
            members.add(method.getName() + descriptor(method.getReturnType(), method));
          }
          for (Executable constructor : type.getDeclaredConstructors()) {
            members.add("<init>" + descriptor(void.class, constructor));
          }
          for (Field field : type.getDeclaredFields()) {
            members.add(field.getName() + field.getType().descriptorString());
          }
          return members;
        });
  }

  private static String descriptor(Class<?> result, Executable code) {
    return MethodType.methodType(result, code.getParameterTypes()).toMethodDescriptorString();
  }
}
