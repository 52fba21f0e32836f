package baton.abi.util;

import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_String;
import static java.lang.constant.ConstantDescs.CD_void;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.TypeKind;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodType;
import java.lang.reflect.Constructor;
import java.lang.reflect.Executable;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.time.DayOfWeek;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Covers {@link Overrides}. A subclass of the JDK's class and one of its stand-in note every call
 * that reaches them. A method may be overridden only if both are called alike, whatever is done to
 * the collection, through its views, or with it as an argument.
 */
@Tag("campaign")
public class OverridesTest {
  private static final int SEEDS = 6_000;
  private static final Map<String, List<String>> CALLS = new java.util.HashMap<>();

  static Set<String> classes() {
    return Overrides.classes();
  }

  @ParameterizedTest
  @MethodSource("classes")
  void theJdkAndTheStandInCallWhatMayBeOverriddenAlike(String name) throws Exception {
    Class<?> jdk = Class.forName("java.util." + name);
    Map<String, Method> methods = overridableIn(jdk);
    Class<?> plain = watching(jdk, methods);
    Class<?> standIn = watching(Class.forName("baton.abi.util." + name), methods);
    Set<String> unlike = new java.util.TreeSet<>();
    Set<String> unlikeInViews = new java.util.TreeSet<>();
    Set<String> alike = new java.util.TreeSet<>();
    try (Scratch _ = new Scratch()) {
      for (int seed = 0; seed < SEEDS; seed++) {
        Run expected = run(plain, jdk, seed);
        Run actual = run(standIn, jdk, seed);
        // The two hash tables iterate in different orders, so they may have been asked otherwise.
        if (!name.startsWith("Hash") || expected.transcript.equals(actual.transcript)) {
          alike.addAll(expected.calls.keySet());
          boolean usesView =
              Arrays.stream(expected.transcript.split("\\s")).anyMatch(Overrides::makesView);
          methods.keySet().stream()
              .filter(each -> !expected.of(each).equals(actual.of(each)))
              .forEach(usesView ? unlikeInViews::add : unlike::add);
        }
      }
    }
    alike.removeAll(unlike);
    alike.removeIf(method -> Overrides.makesView(method.substring(0, method.indexOf('('))));
    assertThat(alike.stream().map(each -> each + (unlikeInViews.contains(each) ? "!" : "")))
        .as("what %s may list", name)
        .containsAll(Overrides.listed(name));
  }

  private record Run(String transcript, Map<String, List<String>> calls) {
    List<String> of(String method) {
      return calls.getOrDefault(method, List.of());
    }
  }

  private static Run run(Class<?> type, Class<?> jdk, int seed) throws Exception {
    CALLS.clear();
    boolean usesEnums = jdk == java.util.EnumMap.class;
    Object target = make(type, jdk, seed);
    boolean isStandIn = !jdk.isInstance(target);
    String transcript = "";
    if (seed % 50 == 0) {
      useAsArgument(target, isStandIn);
    } else {
      transcript = RandomCalls.transcript(target, jdk, seed, 1, usesEnums);
    }
    return new Run(transcript, Map.copyOf(CALLS));
  }

  private static Object make(Class<?> type, Class<?> jdk, int seed) throws Exception {
    List<Integer> numbers = IntStream.range(0, seed % 13).boxed().toList();
    if (!Map.class.isAssignableFrom(jdk)) {
      return jdk == java.util.Stack.class || seed % 2 == 0
          ? filled(type.getConstructor().newInstance(), numbers)
          : type.getConstructor(Collection.class).newInstance(numbers);
    }
    boolean usesEnums = jdk == java.util.EnumMap.class;
    Map<Object, Object> entries = new java.util.LinkedHashMap<>();
    numbers.forEach(n -> entries.put(usesEnums ? DayOfWeek.of(1 + n % 7) : n, n));
    if (!usesEnums && seed % 2 == 1) {
      return type.getConstructor(Map.class).newInstance(entries);
    }
    Object map =
        usesEnums
            ? type.getConstructor(Class.class).newInstance(DayOfWeek.class)
            : type.getConstructor().newInstance();
    entries.forEach(asMap(map)::put);
    return map;
  }

  private static Object filled(Object collection, List<Integer> numbers) {
    numbers.forEach(asCollection(collection)::add);
    return collection;
  }

  /** Also does what {@link RandomCalls} leaves out. */
  private static void useAsArgument(Object target, boolean isStandIn) throws Exception {
    String prefix = isStandIn ? "baton.abi.util." : "java.util.";
    boolean isMap = target instanceof Map;
    for (String name : Overrides.classes()) {
      Class<?> other = Class.forName(prefix + name);
      if (Map.class.isAssignableFrom(other) != isMap || name.matches("Stack|EnumMap")) {
        continue;
      }
      Object copy = other.getConstructor(isMap ? Map.class : Collection.class).newInstance(target);
      var _ = copy.equals(target) == target.equals(copy);
      if (isMap) {
        asMap(copy).putAll(asMap(target));
      } else {
        Collection<Object> elements = asCollection(copy);
        elements.addAll(asCollection(target));
        var _ = elements.containsAll(asCollection(target));
        elements.retainAll(asCollection(target));
        elements.removeAll(asCollection(target));
      }
    }
    var _ = target.hashCode();
    Consumer<Collection<?>> read =
        elements -> {
          elements.stream().forEach(_ -> {});
          var _ = elements.toArray(new Object[0]);
          var _ = elements.toArray(Object[]::new);
        };
    if (target instanceof Map<?, ?> map) {
      List.of(map.keySet(), map.values(), map.entrySet()).forEach(read);
    } else {
      read.accept(asCollection(target));
    }
    if (target instanceof Cloneable) {
      target.getClass().getSuperclass().getMethod("clone").invoke(target);
    }
  }

  @SuppressWarnings("unchecked")
  private static Collection<Object> asCollection(Object collection) {
    return (Collection<Object>) collection;
  }

  @SuppressWarnings("unchecked")
  private static Map<Object, Object> asMap(Object map) {
    return (Map<Object, Object>) map;
  }

  private static Map<String, Method> overridableIn(Class<?> jdk) throws NoSuchMethodException {
    List<Method> all = new java.util.ArrayList<>(List.of(jdk.getMethods()));
    if (jdk == java.util.LinkedHashMap.class) {
      all.add(jdk.getDeclaredMethod("removeEldestEntry", Map.Entry.class));
    }
    Map<String, Method> methods = new java.util.TreeMap<>();
    for (Method method : all) {
      if ((method.getModifiers() & (Modifier.STATIC | Modifier.FINAL)) == 0
          && !method.getName().equals("reversed")
          && !(method.getName().equals("clone") && jdk == java.util.EnumMap.class)) {
        methods.put(
            Overrides.signature(method.getName(), typeOf(method).descriptorString()), method);
      }
    }
    return methods;
  }

  /** Called by the generated subclasses. */
  public static void note(String method, Object argument) {
    boolean isPlain = argument instanceof Integer || argument instanceof Enum;
    CALLS
        .computeIfAbsent(method, _ -> new java.util.ArrayList<>())
        .add(isPlain ? "" + argument : "");
  }

  private static Class<?> watching(Class<?> base, Map<String, Method> methods) throws Exception {
    ClassDesc parent = ClassDesc.of(base.getName());
    byte[] bytes =
        ClassFile.of()
            .build(
                ClassDesc.of("watching.Subclass"),
                type -> {
                  type.withFlags(ClassFile.ACC_PUBLIC).withSuperclass(parent);
                  for (Constructor<?> made : base.getConstructors()) {
                    type.withMethodBody(
                        "<init>",
                        typeOf(made),
                        ClassFile.ACC_PUBLIC,
                        code -> callSuper(code, parent, "<init>", made));
                  }
                  methods.forEach(
                      (key, method) ->
                          type.withMethodBody(
                              method.getName(),
                              typeOf(method),
                              ClassFile.ACC_PUBLIC,
                              code ->
                                  callSuper(
                                      noting(code, key, method),
                                      parent,
                                      method.getName(),
                                      method)));
                });
    return new ClassLoader(OverridesTest.class.getClassLoader()) {
      final Class<?> defined = defineClass(null, bytes, 0, bytes.length);
    }.defined;
  }

  private static CodeBuilder noting(CodeBuilder code, String key, Method method) {
    code.ldc(key);
    Class<?> first = method.getParameterCount() == 0 ? void.class : method.getParameterTypes()[0];
    if (first == int.class) {
      ClassDesc box = ClassDesc.of("java.lang.Integer");
      code.iload(1)
          .invokestatic(box, "valueOf", MethodTypeDesc.of(box, ClassDesc.ofDescriptor("I")));
    } else if (first.isPrimitive()) {
      code.aconst_null();
    } else {
      code.aload(1);
    }
    return code.invokestatic(
        ClassDesc.of(OverridesTest.class.getName()),
        "note",
        MethodTypeDesc.of(CD_void, CD_String, CD_Object));
  }

  private static void callSuper(
      CodeBuilder code, ClassDesc parent, String name, Executable target) {
    MethodTypeDesc type = typeOf(target);
    code.aload(0);
    for (int i = 0; i < type.parameterCount(); i++) {
      code.loadLocal(TypeKind.from(type.parameterType(i)), code.parameterSlot(i));
    }
    code.invokespecial(parent, name, type).return_(TypeKind.from(type.returnType()));
  }

  private static MethodTypeDesc typeOf(Executable target) {
    Class<?> result = target instanceof Method method ? method.getReturnType() : void.class;
    return MethodType.methodType(result, target.getParameterTypes())
        .describeConstable()
        .orElseThrow();
  }
}
