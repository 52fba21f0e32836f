package baton.steps.calls;

import baton.Entity;
import baton.abi.FromJson;
import baton.abi.journal.MarkWord;
import baton.steps.release.CompilerRelease;
import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.Executable;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Makes arguments of a class that is not a record, in the ways that other code could: by a
 * constructor, a factory or a builder, and then by setters, adders and visible fields and
 * collections. {@link FromJson} marks those.
 */
public final class PlainClass {
  /** {@code fillsDefaults} is null unless some fields are optional. */
  private record Maker(
      Executable code,
      List<String> fields,
      List<String> optional,
      List<String> guessed,
      List<FromJson.Unboxed> unboxed,
      Constructor<?> fillsDefaults) {
    /** The indexes of the parameters that would be null or zero. */
    IntStream missing(Set<String> given) {
      return IntStream.range(0, fields.size())
          .filter(i -> !given.contains(fields.get(i)) && !optional.contains(fields.get(i)));
    }
  }

  private final Class<?> type;
  private final Map<String, Field> fields = new HashMap<>();
  private final Map<String, Method> setters = new HashMap<>();
  private final List<Maker> makers = new ArrayList<>();
  private final Bridges bridges;
  private final CompilerRelease compiler;

  /** Null unless it is one of the makers. */
  private Constructor<?> withoutParameters;

  /** The fields are those of its JSON form, and must be accessible. */
  public PlainClass(Class<?> type, List<Field> fields, CompilerRelease compiler) {
    this.type = type;
    this.compiler = compiler;
    bridges = new Bridges(type);
    for (Field field : fields) {
      this.fields.put(field.getName(), field);
      setters.remove(field.getName()); // A subclass's field hides one of the same name.
      for (Class<?> each = type;
          each != field.getDeclaringClass().getSuperclass();
          each = each.getSuperclass()) {
        for (Method method : each.getDeclaredMethods()) {
          if (method.getAnnotation(FromJson.Sets.class) instanceof FromJson.Sets sets
              && sets.value().equals(field.getName())) {
            method.setAccessible(true);
            setters.putIfAbsent(field.getName(), method);
          }
        }
      }
    }
    Stream.<Executable>concat(
            Arrays.stream(type.getDeclaredConstructors()), Arrays.stream(type.getDeclaredMethods()))
        .filter(code -> code.isAnnotationPresent(FromJson.Makes.class))
        .forEach(code -> makers.add(maker(code)));
    // Reflection's order is unspecified, and the first of equally good makers is the one used.
    makers.sort(
        Comparator.comparingInt(this::preference).thenComparing(maker -> maker.code.toString()));
  }

  private Maker maker(Executable code) {
    FromJson.Makes makes = code.getAnnotation(FromJson.Makes.class);
    Constructor<?> fillsDefaults = null;
    for (Constructor<?> other : type.getDeclaredConstructors()) {
      if (other.getAnnotation(FromJson.FillsDefaults.class) instanceof FromJson.FillsDefaults fills
          && Arrays.equals(fills.value(), makes.value())) {
        other.setAccessible(true);
        fillsDefaults = other;
      }
    }
    code.setAccessible(true);
    if (code instanceof Constructor<?> constructor && code.getParameterCount() == 0) {
      withoutParameters = constructor;
    }
    return new Maker(
        code,
        List.of(makes.value()),
        List.of(makes.optional()),
        List.of(makes.guessed()),
        List.of(makes.unboxed()),
        fillsDefaults);
  }

  /**
   * First a maker that decides every field. Then the one without parameters, whose values are what
   * a client expects for the fields that it leaves out. Then the longest.
   */
  private int preference(Maker maker) {
    if (!maker.guessed.isEmpty()) {
      return Integer.MAX_VALUE;
    } else if (maker.fields.size() == fields.size() || !maker.optional.isEmpty()) {
      return 0;
    }
    return maker.fields.isEmpty() ? 1 : 2 + fields.size() - maker.fields.size();
  }

  Field fieldNamed(String name) {
    return fields.get(name);
  }

  /** Why no object can be made from the fields of these names, or null if one may be. */
  public String problemWith(Set<String> given) {
    if (makers.isEmpty()) {
      return type.getSimpleName() + " has no constructor that takes its fields";
    }
    return missingPrimitives(makerFor(given), given)
        .map(name -> "'" + name + "' is missing")
        .findFirst()
        .orElse(null);
  }

  private Stream<String> missingPrimitives(Maker maker, Set<String> given) {
    return maker
        .missing(given)
        .filter(i -> maker.code.getParameterTypes()[i].isPrimitive() && !hasDefaults(maker))
        .mapToObj(maker.fields::get);
  }

  private Maker makerFor(Set<String> given) {
    if (makers.size() == 1) {
      return makers.getFirst();
    }
    Comparator<Maker> fit =
        Comparator.<Maker>comparingLong(maker -> missingPrimitives(maker, given).count())
            .thenComparingLong(maker -> given.stream().filter(name -> !covers(maker, name)).count())
            .thenComparingLong(maker -> maker.missing(given).count());
    return makers.stream().sorted(fit).findFirst().orElseThrow();
  }

  private boolean covers(Maker maker, String name) {
    return maker.fields.contains(name)
        || setters.containsKey(name)
        || bridges.canSet(name)
        || isAssignable(maker, fields.get(name));
  }

  /** A factory may return a shared object, and reflection would pass by its write barriers. */
  private static boolean isAssignable(Maker maker, Field field) {
    return maker.code instanceof Constructor && field.isAnnotationPresent(FromJson.Sets.class);
  }

  /**
   * Takes the values by their fields' names, in the order of declaration. There must be no {@link
   * #problemWith} those.
   *
   * @throws InvocationTargetException with what the request must abort with
   */
  public Object make(SequencedMap<String, Object> given) throws ReflectiveOperationException {
    return make(given, false);
  }

  /**
   * In an exact call, a null or a scalar that is in place is not set. The client may never have
   * called that setter, which may refuse or replace the value. But a setter may also note its call
   * in another field. While such a field is not as given, scalars are set in their order, on which
   * setters may depend, and then the nulls in turn.
   */
  Object make(SequencedMap<String, Object> given, boolean isExact)
      throws ReflectiveOperationException {
    Maker maker = makerFor(given.keySet());
    List<String> left =
        given.keySet().stream().filter(name -> !maker.fields.contains(name)).toList();
    Object made = bridges.build(call(maker, withDefaults(maker, given)), left, given, isExact);
    if (made == null) {
      return null;
    }
    Map<String, Object> expected = new LinkedHashMap<>();
    List<String> bridged = new ArrayList<>();
    List<String> inPlace = new ArrayList<>();
    boolean setsScalars = isExact && awaitsSetters(maker, made, given);
    for (String name : given.keySet()) {
      Object value = given.get(name);
      if (maker.fields.contains(name) || bridges.isBuilt(name)) {
        if (!maker.guessed.contains(name) && !bridges.isAddedTo(name)) {
          continue;
        }
      } else if (isExact
          && (value == null || !setsScalars)
          && (setters.containsKey(name) || isBridged(name))
          && Bridges.isInPlace(fields.get(name), made, value)) {
        inPlace.add(name);
      } else if (isBridged(name)) {
        bridged.add(name);
      } else if (assign(maker, made, name, value)) {
        continue;
      }
      expected.put(name, value);
    }
    if (!bridged.isEmpty()) {
      made = callBridges(maker, made, bridged, given, expected);
    }
    return complete(maker, made, inPlace, given, expected);
  }

  /** Whether a field that has no setter of its own is not yet as given. */
  private boolean awaitsSetters(Maker maker, Object made, Map<String, Object> given)
      throws IllegalAccessException {
    for (String name : given.keySet()) {
      if (!covers(maker, name) && !isAsGiven(fields.get(name).get(made), given.get(name))) {
        return true;
      }
    }
    return false;
  }

  /** Returns the object once it is as expected. A null is the likeliest never to have been set. */
  private Object complete(
      Maker maker,
      Object made,
      List<String> inPlace,
      Map<String, Object> given,
      Map<String, Object> expected)
      throws ReflectiveOperationException {
    inPlace.sort(Comparator.comparing(name -> given.get(name) == null));
    Object last = made;
    while (fillAndFindChanged(last, expected) instanceof String changed) {
      if (inPlace.isEmpty()) {
        throw new InvocationTargetException(
            new IllegalArgumentException(
                "%s.%s cannot be given that value, since no constructor or setter leaves it so"
                    .formatted(type.getSimpleName(), changed)));
      }
      String name = inPlace.remove(changed) ? changed : inPlace.removeFirst();
      if (isBridged(name)) {
        last = callBridges(maker, last, List.of(name), given, expected);
      } else {
        var _ = assign(maker, last, name, given.get(name));
      }
    }
    return last;
  }

  private boolean isBridged(String name) {
    return bridges.canSet(name) && !setters.containsKey(name);
  }

  /** False if the field has no setter, and is not open either. */
  private boolean assign(Maker maker, Object made, String name, Object value)
      throws ReflectiveOperationException {
    if (setters.get(name) instanceof Method setter) {
      setter.invoke(made, Conversions.convert(name, value, setter.getParameters()[0]));
    } else if (isAssignable(maker, fields.get(name))) {
      fields.get(name).set(made, value);
    } else {
      return false;
    }
    return true;
  }

  /**
   * Fluent setters and adders come last, since one may return a shared object, which reflection
   * must not change. Only their names say what they do, so this adds to what is expected that the
   * other given fields end up as they were.
   */
  private Object callBridges(
      Maker maker,
      Object made,
      List<String> bridged,
      Map<String, Object> given,
      Map<String, Object> expected)
      throws ReflectiveOperationException {
    Map<String, Object> earlier = new LinkedHashMap<>();
    for (String name : given.keySet()) {
      if (!expected.containsKey(name)) {
        earlier.put(name, fields.get(name).get(made));
      }
    }
    Object last = made;
    for (String name : bridged) {
      last = bridges.set(last, name, given.get(name));
    }
    for (String name : earlier.keySet()) {
      // An adder may have added to a total that was given too.
      if (last == made && !isAsGiven(fields.get(name).get(made), earlier.get(name))) {
        var _ = assign(maker, made, name, given.get(name));
      }
    }
    expected.putAll(earlier);
    return last;
  }

  /** Adds what the constructor without parameters gives to the fields that the maker lacks. */
  private Map<String, Object> withDefaults(Maker maker, Map<String, Object> given)
      throws ReflectiveOperationException {
    List<String> missing = maker.missing(given.keySet()).mapToObj(maker.fields::get).toList();
    if (missing.isEmpty() || !hasDefaults(maker)) {
      return given;
    }
    Object blank = withoutParameters.newInstance();
    Map<String, Object> all = new HashMap<>(given);
    for (String name : missing) {
      all.put(name, fields.get(name).get(blank));
    }
    return all;
  }

  private boolean hasDefaults(Maker maker) {
    return withoutParameters != null && maker.guessed.isEmpty();
  }

  private static Object call(Maker maker, Map<String, Object> given)
      throws ReflectiveOperationException {
    int count = maker.fields.size();
    Class<?>[] types = maker.code.getParameterTypes();
    List<Object> arguments = new ArrayList<>();
    int[] masks = new int[Math.ceilDiv(count, Integer.SIZE)];
    for (int i = 0; i < count; i++) {
      String name = maker.fields.get(i);
      arguments.add(
          given.containsKey(name)
              ? Conversions.convert(name, given.get(name), maker.code.getParameters()[i])
              : absent(types[i]));
      if (!given.containsKey(name) && maker.optional.contains(name)) {
        masks[i / Integer.SIZE] |= 1 << (i % Integer.SIZE);
      }
    }
    for (FromJson.Unboxed unboxed : maker.unboxed) {
      String name = maker.fields.get(unboxed.parameter());
      Object value = arguments.get(unboxed.parameter());
      boolean isDefault = !given.containsKey(name) && maker.optional.contains(name);
      if (!isDefault && !(value == null && unboxed.isNullable())) {
        construct(maker.code.getDeclaringClass(), unboxed, types[unboxed.parameter()], value);
      }
    }
    if (Arrays.stream(masks).anyMatch(mask -> mask != 0)) {
      Arrays.stream(masks).forEach(arguments::add);
      arguments.add(null);
      return maker.fillsDefaults.newInstance(arguments.toArray());
    }
    return switch (maker.code) {
      case Constructor<?> constructor -> constructor.newInstance(arguments.toArray());
      case Method factory -> factory.invoke(null, arguments.toArray());
    };
  }

  /** Runs the {@code init} blocks of one of Kotlin's value classes. */
  private static void construct(
      Class<?> user, FromJson.Unboxed unboxed, Class<?> type, Object value)
      throws ReflectiveOperationException {
    Method constructor =
        Class.forName(unboxed.className(), false, user.getClassLoader())
            .getDeclaredMethod(FromJson.VALUE_CONSTRUCTOR, type);
    constructor.setAccessible(true);
    constructor.invoke(null, value);
  }

  /** Zero, null or an empty optional. */
  private static Object absent(Class<?> type) {
    return JsonKind.of(type, false) == JsonKind.OPTIONAL
        ? Optionals.of(type, null)
        : Array.get(Array.newInstance(type, 1), 0);
  }

  /**
   * The first field that is not as expected even so, or null. A result has every field, so a client
   * may well send one back that the class works out by itself. That is accepted if it is right.
   */
  private String fillAndFindChanged(Object made, Map<String, Object> expected)
      throws ReflectiveOperationException {
    try {
      for (Map.Entry<String, Object> each : expected.entrySet()) {
        if (!fillOrCompare(fields.get(each.getKey()), made, each.getValue())) {
          return each.getKey();
        }
      }
      return null;
    } catch (RuntimeException refusal) {
      throw new InvocationTargetException(refusal);
    }
  }

  private boolean fillOrCompare(Field field, Object made, Object given)
      throws ReflectiveOperationException {
    if (!isAsGiven(field.get(made), given) || needsOrderOf(field.get(made), given)) {
      if (field.isAnnotationPresent(FromJson.Exposed.class) && fill(field.get(made), given)) {
        return true;
      }
      try {
        var _ = fill(bridges.exposed(made, field.getName()), given);
      } catch (UnsupportedOperationException readOnly) {
        // The comparison below says so, as it does if the getter gave a copy.
      }
    }
    return isAsGiven(field.get(made), given);
  }

  /** Whether it is a linked set or map that may be changed, and has another order. */
  private boolean needsOrderOf(Object present, Object given) {
    return compiler.isAtLeast(CompilerRelease.V0_3_1)
        && Containers.isLinked(present)
        && !MarkWord.isFrozen(MarkWord.of(present))
        && !Arrays.equals(KeyOrders.keysOf(present).toArray(), KeyOrders.keysOf(given).toArray());
  }

  /** A queue has no {@code equals}, and nor need a plain class. Their parts may form a cycle. */
  private boolean isAsGiven(Object present, Object given) throws IllegalAccessException {
    record Pair(Object present, Object given) {}
    Map<Object, Object> compared = new IdentityHashMap<>();
    Deque<Pair> pending = new ArrayDeque<>(List.of(new Pair(present, given)));
    while (pending.poll() instanceof Pair(Object own, Object other)) {
      if (Objects.deepEquals(own, other) || (own != null && compared.get(other) == own)) {
        continue;
      } else if (own == null
          || other == null
          || compared.put(other, own) != null
          || !(other instanceof Collection
              ? own instanceof Collection
              : own.getClass() == other.getClass())
          || !(partsOf(own) instanceof List<?> ownParts
              && partsOf(other) instanceof List<?> otherParts
              && ownParts.size() == otherParts.size())) {
        return false;
      } else {
        for (int i = 0; i < ownParts.size(); i++) {
          pending.add(new Pair(ownParts.get(i), otherParts.get(i)));
        }
      }
    }
    return true;
  }

  /** The elements of a collection or an array, the fields of a plain object, or else null. */
  private List<?> partsOf(Object value) throws IllegalAccessException {
    if (value instanceof Collection || value instanceof Object[]) {
      return Conversions.elementsOf(value);
    } else if (value instanceof Entity
        || value instanceof Enum
        || value instanceof Map
        || !isOwn(value.getClass())) {
      return null;
    }
    List<Object> parts = new ArrayList<>();
    for (Class<?> each = value.getClass(); isOwn(each); each = each.getSuperclass()) {
      for (Field field : each.getDeclaredFields()) {
        if (!field.isSynthetic() && !Modifier.isStatic(field.getModifiers())) {
          field.setAccessible(true);
          parts.add(field.get(value));
        }
      }
    }
    return parts;
  }

  private boolean isOwn(Class<?> other) {
    return other.getClassLoader() == type.getClassLoader();
  }

  /** False unless both are collections, or both maps. */
  @SuppressWarnings("unchecked") // Both have the field's type.
  private static boolean fill(Object present, Object given) {
    if (present instanceof Collection<?> own && given instanceof Collection<?> elements) {
      own.clear();
      ((Collection<Object>) own).addAll(elements);
      return true;
    } else if (present instanceof Map<?, ?> own && given instanceof Map<?, ?> entries) {
      own.clear();
      ((Map<Object, Object>) own).putAll(entries);
      return true;
    }
    return false;
  }
}
