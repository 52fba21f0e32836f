package baton.client;

import baton.Entity;
import java.lang.reflect.Constructor;
import java.lang.reflect.Executable;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiPredicate;
import java.util.stream.Stream;

/**
 * Makes an object again from its fields, as the other side of a call must. That runs its
 * constructor a second time, which gives another value if it escapes, scales or hashes what it
 * gets.
 *
 * @param fields those that the maker's parameters stand for, in their order
 */
record Remaking(Executable maker, List<Field> fields) {
  /** The new object is not the one whose fields were given. */
  static final class Changed extends IllegalArgumentException {
    private static final long serialVersionUID = 1;

    Changed(Field field) {
      super("making it again from its fields changes '" + field.getName() + "'");
    }
  }

  private static final int MAX_ASSIGNMENTS = 5_040;

  private static final ClassValue<AtomicReference<List<Remaking>>> OF_PLAIN_CLASSES =
      new ClassValue<>() {
        @Override
        protected AtomicReference<List<Remaking>> computeValue(Class<?> type) {
          return new AtomicReference<>(ofPlainClass(type).toList());
        }
      };

  static List<Remaking> waysFor(Class<?> type) throws NoSuchMethodException {
    return type.isRecord() ? List.of(ofRecord(type)) : OF_PLAIN_CLASSES.get(type).get();
  }

  private Class<?> type() {
    return maker instanceof Method factory ? factory.getReturnType() : maker.getDeclaringClass();
  }

  /** Puts this way first, since a class may have thousands, and an argument many objects. */
  void prefer() {
    if (!type().isRecord()) {
      OF_PLAIN_CLASSES
          .get(type())
          .updateAndGet(
              ways ->
                  equals(ways.get(0))
                      ? ways
                      : Stream.concat(Stream.of(this), ways.stream()).distinct().toList());
    }
  }

  static Remaking ofRecord(Class<?> type) throws NoSuchMethodException {
    List<Field> fields = ClientJson.fields(type);
    Class<?>[] types = fields.stream().map(Field::getType).toArray(Class<?>[]::new);
    return new Remaking(type.getDeclaredConstructor(types), fields);
  }

  /**
   * The ways in which a worker may make a plain class without checking the outcome: by the
   * constructors and factories that take the most fields. A parameter that is named after no field
   * may stand for any of its type.
   */
  private static Stream<Remaking> ofPlainClass(Class<?> type) {
    List<Executable> makers = Makers.of(type);
    // With a maker that takes nothing, a worker may use setters, so only names are evidence.
    boolean mayGuess = makers.stream().noneMatch(maker -> maker.getParameterCount() == 0);
    List<Remaking> ways = new ArrayList<>();
    for (Executable maker : makers) {
      List<Field> all = ClientJson.fields(type);
      List<List<Field>> exact = assignments(maker, all, mayGuess, Class::equals);
      for (List<Field> fields :
          exact.isEmpty() ? assignments(maker, all, mayGuess, ParameterTypes::mayTake) : exact) {
        ways.add(new Remaking(maker, fields));
      }
    }
    int most = ways.stream().mapToInt(way -> way.fields.size()).max().orElse(0);
    return ways.stream().filter(way -> way.fields.size() == most);
  }

  /** Each way to give every parameter a field of its own. Empty if there are too many to try. */
  private static List<List<Field>> assignments(
      Executable maker, List<Field> all, boolean mayGuess, BiPredicate<Class<?>, Class<?>> takes) {
    List<List<Field>> ways = List.of(List.of());
    List<String> names = ParameterNames.of(maker);
    for (int i = 0; i < names.size(); i++) {
      Class<?> type = maker.getParameterTypes()[i];
      String name = names.get(i);
      List<Field> typed = all.stream().filter(field -> takes.test(type, field.getType())).toList();
      List<Field> named = typed.stream().filter(field -> field.getName().equals(name)).toList();
      List<Field> choices = named.isEmpty() && mayGuess ? typed : named;
      ways =
          ways.stream()
              .flatMap(
                  way ->
                      choices.stream()
                          .filter(field -> !way.contains(field))
                          .map(field -> Stream.concat(way.stream(), Stream.of(field)).toList()))
              .toList();
      if (ways.size() > MAX_ASSIGNMENTS) {
        return List.of();
      }
    }
    return ways;
  }

  /** Throws {@link Changed} unless each of the fields ends with the given value. */
  Object make(Map<Field, Object> values) throws ReflectiveOperationException {
    Object[] arguments = fields.stream().map(values::get).toArray();
    List<Object> given =
        contentsOfAll(Arrays.asList(arguments)); // A maker may change them in place.
    Class<?>[] types = maker.getParameterTypes();
    Arrays.setAll(arguments, i -> ParameterTypes.convert(arguments[i], types[i]));
    maker.setAccessible(true);
    Object made =
        maker instanceof Constructor<?> constructor
            ? constructor.newInstance(arguments)
            : ((Method) maker).invoke(Makers.receiverOf((Method) maker), arguments);
    for (int i = 0; i < arguments.length; i++) {
      // A worker itself checks a field whose value it has converted.
      if (ParameterTypes.takesAsItIs(types[i], fields.get(i).getType())) {
        requireKept(fields.get(i), made, given.get(i));
      }
    }
    return made;
  }

  /**
   * Gives the fields that the maker did not take to their setters, which a worker does not check.
   */
  void setOthers(Object made, Map<Field, Object> values) throws ReflectiveOperationException {
    Map<Field, Object> given = new LinkedHashMap<>();
    for (Field field : ClientJson.fields(type())) {
      if (made != null && !fields.contains(field) && !Modifier.isTransient(field.getModifiers())) {
        for (Method method : made.getClass().getMethods()) {
          if (isSetter(method, field)) {
            given.put(field, contentsOf(values.get(field)));
            method.setAccessible(true);
            method.invoke(made, values.get(field));
          }
        }
      }
    }
    for (Map.Entry<Field, Object> each : given.entrySet()) {
      requireKept(each.getKey(), made, each.getValue()); // A later setter may have changed it.
    }
  }

  private static boolean isSetter(Method method, Field field) {
    return method.getParameterCount() == 1
        && method.getName().equalsIgnoreCase("set" + field.getName())
        && method.getParameterTypes()[0] == field.getType();
  }

  static void requireKept(Field field, Object made, Object given) throws IllegalAccessException {
    if (!isSame(given, contentsOf(field.get(made)))) {
      throw new Changed(field);
    }
  }

  /**
   * The constant that a plain object stands for, such as one of Kotlin's objects, or else itself.
   * If nobody else can make one, callers tell the constants apart with {@code ==}.
   */
  static Object constantLike(Object made) throws IllegalAccessException {
    Class<?> type = made.getClass();
    if (!Stream.of(type.getDeclaredConstructors())
        .allMatch(each -> each.isSynthetic() || Modifier.isPrivate(each.getModifiers()))) {
      return made;
    }
    Object found = made;
    for (Field field : type.getDeclaredFields()) {
      if (Modifier.isStatic(field.getModifiers()) && field.getType() == type) {
        field.setAccessible(true);
        Object constant = field.get(null);
        if (constant != found && contentsOf(made).equals(contentsOf(constant))) {
          if (found != made && !found.equals(constant)) {
            throw new IllegalArgumentException("several constants of " + type + " have its fields");
          }
          found = constant;
        }
      }
    }
    return found;
  }

  /** A set arrives as a list where only a collection is declared. */
  private static boolean isSame(Object given, Object kept) {
    return given instanceof List<?> list && kept instanceof Set<?> set
        ? list.size() == set.size() && set.containsAll(list)
        : Objects.equals(given, kept);
  }

  /** A copy that is compared by its parts, since arrays, queues and plain classes are not. */
  static Object contentsOf(Object value) throws IllegalAccessException {
    if (value == null || value instanceof Enum) {
      return value;
    } else if (value instanceof Entity || value instanceof CharSequence) {
      return value.toString();
    } else if (value instanceof Optional<?> optional) {
      return contentsOf(optional.orElse(null));
    } else if (value instanceof Map<?, ?> map) {
      return contentsOf(map.entrySet());
    } else if (value instanceof Map.Entry<?, ?> entry) {
      return contentsOfAll(Arrays.asList(entry.getKey(), entry.getValue()));
    } else if (value instanceof Set<?> set) {
      return new HashSet<>(contentsOfAll(set));
    } else if (value instanceof Collection || value.getClass().isArray()) {
      return contentsOfAll(ClientJson.elements(value));
    } else if (ClientJson.isJdk(value.getClass())) {
      return value;
    }
    List<Object> parts = new ArrayList<>(List.of(value.getClass()));
    for (Field field : ClientJson.fields(value.getClass())) {
      if (!Modifier.isTransient(field.getModifiers())) {
        parts.add(contentsOf(field.get(value)));
      }
    }
    return parts;
  }

  private static List<Object> contentsOfAll(Collection<?> values) throws IllegalAccessException {
    List<Object> contents = new ArrayList<>();
    for (Object value : values) {
      contents.add(contentsOf(value));
    }
    return contents;
  }
}
