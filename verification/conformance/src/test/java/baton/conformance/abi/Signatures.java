package baton.conformance.abi;

import java.lang.invoke.MethodType;
import java.lang.reflect.Constructor;
import java.lang.reflect.Executable;
import java.lang.reflect.Field;
import java.lang.reflect.Member;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Describes a class as lines of text, each of which is one fact that a jar compiled earlier may
 * rely on when the JVM links it. Inherited members count as the class's own, so a member may move
 * to a superclass. What a supertype in the JDK declares is left out, since the line for that
 * supertype implies it.
 */
final class Signatures {
  static final String MUST_IMPLEMENT = " requires ";

  private Signatures() {}

  /**
   * @param isNamed whether compiled code can name a class. A member whose signature has any other
   *     class of Baton's is public only for Baton's own packages.
   */
  static SortedSet<String> of(Class<?> type, Predicate<Class<?>> isNamed) {
    String name = type.getName();
    Predicate<Class<?>> isVisible = each -> isOfTheJdk(each) || isNamed.test(elementOf(each));
    SortedSet<String> lines = new TreeSet<>();
    lines.add(name + (type.isInterface() ? " interface" : " class"));
    if (Modifier.isPublic(type.getModifiers())) {
      lines.add(name + " public");
    }
    boolean isExtensible = !Modifier.isFinal(type.getModifiers()) && !type.isAnnotation();
    if (isExtensible) {
      lines.add(name + " extensible");
    }
    for (Class<?> each : withSupertypes(type)) {
      if (each != type && each != Object.class && isVisible.test(each)) {
        lines.add(name + " is " + each.getName());
      }
      if (!isOfTheJdk(each)) {
        membersOf(each)
            .filter(member -> each == type || !(member instanceof Constructor))
            .filter(member -> typesIn(member).allMatch(isVisible))
            .filter(member -> !isDeclaredByTheJdk(type, signatureOf(member)))
            .forEach(member -> lines.add(lineOf(name, isStatic(member), signatureOf(member))));
      }
    }
    Arrays.stream(type.getMethods())
        .filter(method -> isExtensible && Modifier.isAbstract(method.getModifiers()))
        .filter(method -> !isOfTheJdk(method.getDeclaringClass()))
        .forEach(method -> lines.add(name + MUST_IMPLEMENT + signatureOf(method)));
    return lines;
  }

  static String lineOf(String className, boolean isStatic, String signature) {
    return className + (isStatic ? " static " : " member ") + signature;
  }

  static boolean isDeclaredByTheJdk(Class<?> type, String signature) {
    return !signature.startsWith("<init>")
        && Stream.concat(withSupertypes(type).stream(), Stream.of(Object.class))
            .filter(Signatures::isOfTheJdk)
            .flatMap(Signatures::membersOf)
            .anyMatch(member -> !isStatic(member) && signatureOf(member).equals(signature));
  }

  private static Stream<Member> membersOf(Class<?> type) {
    return Stream.<Member[]>of(
            type.getDeclaredFields(), type.getDeclaredConstructors(), type.getDeclaredMethods())
        .flatMap(Arrays::stream)
        .filter(member -> (member.getModifiers() & (Modifier.PUBLIC | Modifier.PROTECTED)) != 0);
  }

  /** The name and the JVM's descriptor. */
  private static String signatureOf(Member member) {
    if (member instanceof Field field) {
      return field.getName() + " " + field.getType().descriptorString();
    }
    MethodType type =
        MethodType.methodType(resultOf(member), ((Executable) member).getParameterTypes());
    return (member instanceof Method ? member.getName() : "<init>") + " " + type.descriptorString();
  }

  private static Stream<Class<?>> typesIn(Member member) {
    return member instanceof Executable code
        ? Stream.concat(Stream.of(resultOf(code)), Arrays.stream(code.getParameterTypes()))
        : Stream.of(((Field) member).getType());
  }

  private static Class<?> resultOf(Member member) {
    return member instanceof Method method ? method.getReturnType() : void.class;
  }

  private static Set<Class<?>> withSupertypes(Class<?> type) {
    Set<Class<?>> all = new LinkedHashSet<>(Set.of(type));
    if (type.getSuperclass() != null) {
      all.addAll(withSupertypes(type.getSuperclass()));
    }
    Arrays.stream(type.getInterfaces()).forEach(each -> all.addAll(withSupertypes(each)));
    return all;
  }

  private static boolean isStatic(Member member) {
    return Modifier.isStatic(member.getModifiers());
  }

  private static Class<?> elementOf(Class<?> type) {
    return type.isArray() ? elementOf(type.getComponentType()) : type;
  }

  private static boolean isOfTheJdk(Class<?> type) {
    return !elementOf(type).getName().startsWith("baton.");
  }
}
