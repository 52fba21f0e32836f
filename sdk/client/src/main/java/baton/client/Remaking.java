package baton.client;

import baton.Entity;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.Spliterator;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * Makes a record again from its fields, as the other side of a call must. That runs its constructor
 * a second time, which gives another value if it escapes, scales or hashes what it gets.
 */
final class Remaking {
  /** The new object is not the one whose fields were given. */
  static final class Changed extends IllegalArgumentException {
    private static final long serialVersionUID = 1;

    Changed(Field field) {
      super("making it again from its fields changes '" + field.getName() + "'");
    }
  }

  /** The contents of a collection, a map or an object. */
  private record Parts(List<Object> values, boolean isOrdered, long orderlessHash) {
    Parts(List<Object> values, boolean isOrdered) {
      this(values, isOrdered, values.stream().mapToLong(Parts::hashOf).sum());
    }

    static long hashOf(Object contents) {
      long hash =
          contents instanceof Parts parts ? parts.orderlessHash : Objects.hashCode(contents);
      return new SplittableRandom(hash).nextLong(); // Mixed, so that few sums are equal.
    }
  }

  private Remaking() {}

  /** Throws {@link Changed} unless each of the fields would end with the given value. */
  static void checkArgument(Class<?> type, Map<Field, Object> values)
      throws ReflectiveOperationException {
    makeRecord(type, values, false);
  }

  /**
   * Likewise, but a component whose elements have only moved gets their order back. A hash table
   * has another order here than on a worker, so a constructor that uses one moves them.
   */
  static Object makeResult(Class<?> type, Map<Field, Object> values)
      throws ReflectiveOperationException {
    return makeRecord(type, values, true);
  }

  private static Object makeRecord(Class<?> type, Map<Field, Object> values, boolean isResult)
      throws ReflectiveOperationException {
    List<Field> fields = ClientJson.fields(type);
    List<Object> arguments = fields.stream().map(values::get).toList();
    // The constructor may change them in place.
    List<Object> given = contentsOfAll(arguments, true);
    List<Object> copies = arguments.stream().map(Remaking::shallowCopyOf).toList();
    Object made = construct(type, fields, arguments);
    for (int i = 0; i < fields.size(); i++) {
      Field field = fields.get(i);
      if (!holds(field.get(made), given.get(i))
          && !(isResult && restoreOrder(made, field, given.get(i), copies.get(i)))) {
        throw new Changed(field);
      }
    }
    return made;
  }

  private static Object construct(Class<?> type, List<Field> fields, List<Object> arguments)
      throws ReflectiveOperationException {
    Constructor<?> constructor =
        type.getDeclaredConstructor(fields.stream().map(Field::getType).toArray(Class<?>[]::new));
    constructor.setAccessible(true);
    return constructor.newInstance(arguments.toArray());
  }

  /** Null unless it is a collection or a map. */
  private static Object shallowCopyOf(Object value) {
    if (value instanceof Map<?, ?> map) {
      return new LinkedHashMap<>(map);
    }
    return value instanceof Collection<?> elements ? new ArrayList<>(elements) : null;
  }

  /**
   * False if more than the order has changed. A read-only component may keep its new order if the
   * constructor leaves that alone, since it then gives that order in Java too.
   */
  @SuppressWarnings("unchecked") // It gets the elements that it has.
  private static boolean restoreOrder(Object made, Field field, Object given, Object copy)
      throws ReflectiveOperationException {
    Object kept = field.get(made);
    if (!(contentsOf(kept, true) instanceof Parts parts
        && isSame(given, new Parts(parts.values, false)))) {
      return false;
    }
    try {
      if (kept instanceof Map<?, ?> map && copy instanceof Map<?, ?> old && old.equals(map)) {
        map.clear();
        ((Map<Object, Object>) map).putAll(old);
      } else if (kept instanceof Collection<?> elements
          && copy instanceof List<?> old
          && new HashSet<>(old).containsAll(elements)) {
        elements.clear();
        ((Collection<Object>) elements).addAll(old);
      }
    } catch (UnsupportedOperationException readOnly) {
      List<Field> fields = ClientJson.fields(made.getClass());
      return holds(field.get(construct(made.getClass(), fields, valuesIn(made, fields))), parts);
    }
    return holds(kept, given);
  }

  /** Whether two objects have the same contents, whatever the order of their sets and maps. */
  static boolean areAlike(Object made, Object other) throws IllegalAccessException {
    return isSame(contentsOf(made, false), contentsOf(other, false));
  }

  private static boolean holds(Object kept, Object contents) throws IllegalAccessException {
    return isSame(contents, contentsOf(kept, true));
  }

  /**
   * The order counts only where the kept contents have one, since a set arrives as a list where
   * only a collection is declared.
   */
  private static boolean isSame(Object given, Object kept) {
    if (!(given instanceof Parts before && kept instanceof Parts after)) {
      return Objects.equals(given, kept);
    } else if (before.orderlessHash != after.orderlessHash
        || before.values.size() != after.values.size()) {
      return false;
    } else if (after.isOrdered) {
      for (int i = 0; i < after.values.size(); i++) {
        if (!isSame(before.values.get(i), after.values.get(i))) {
          return false;
        }
      }
      return true;
    }
    Map<Long, List<Object>> unmatched = new HashMap<>();
    for (Object part : after.values) {
      unmatched.computeIfAbsent(Parts.hashOf(part), hash -> new ArrayList<>()).add(part);
    }
    for (Object part : before.values) {
      if (!removeSame(part, unmatched.getOrDefault(Parts.hashOf(part), List.of()))) {
        return false;
      }
    }
    return true;
  }

  private static boolean removeSame(Object given, List<Object> kept) {
    for (int i = kept.size() - 1; i >= 0; i--) {
      if (isSame(given, kept.get(i))) {
        kept.remove(i);
        return true;
      }
    }
    return false;
  }

  /**
   * A copy that is compared by its parts, since arrays, queues and plain classes are not. Takes
   * whether the order of a linked set or map counts.
   */
  private static Object contentsOf(Object value, boolean ordersSets) throws IllegalAccessException {
    if (value == null || value instanceof Enum) {
      return value;
    } else if (value instanceof Entity || value instanceof CharSequence) {
      return value.toString();
    } else if (value instanceof Optional<?> optional) {
      return contentsOf(optional.orElse(null), ordersSets);
    }
    Collection<?> parts = partsOf(value);
    if (parts == null) {
      return value;
    }
    boolean isOrdered = (ordersSets || !(parts instanceof Set)) && keepsOrder(parts);
    return new Parts(contentsOfAll(parts, ordersSets), isOrdered);
  }

  /** Null for a scalar. */
  private static Collection<?> partsOf(Object value) throws IllegalAccessException {
    if (value instanceof Map<?, ?> map) {
      return map.entrySet();
    } else if (value instanceof Map.Entry<?, ?> entry) {
      return Arrays.asList(entry.getKey(), entry.getValue());
    } else if (value instanceof Collection || value.getClass().isArray()) {
      return ClientJson.elements(value);
    } else if (ClientJson.isJdk(value.getClass())) {
      return null;
    }
    List<Field> fields = new ArrayList<>(ClientJson.fieldsByName(value.getClass()).values());
    fields.removeIf(field -> Modifier.isTransient(field.getModifiers()));
    List<Object> parts = valuesIn(value, fields);
    parts.add(value.getClass());
    return parts;
  }

  /** The spliterator of a reversed set does not tell, and Java 17 lacks its interface. */
  private static boolean keepsOrder(Collection<?> parts) {
    Spliterator<?> elements = parts.spliterator();
    return parts instanceof List
        || (!elements.hasCharacteristics(Spliterator.SORTED)
            && (elements.hasCharacteristics(Spliterator.ORDERED)
                || Stream.of(parts.getClass().getInterfaces())
                    .anyMatch(each -> each.getName().equals("java.util.SequencedSet"))));
  }

  private static List<Object> valuesIn(Object owner, List<Field> fields)
      throws IllegalAccessException {
    List<Object> values = new ArrayList<>();
    for (Field field : fields) {
      values.add(field.get(owner));
    }
    return values;
  }

  private static List<Object> contentsOfAll(Collection<?> values, boolean ordersSets)
      throws IllegalAccessException {
    List<Object> contents = new ArrayList<>();
    for (Object value : values) {
      contents.add(contentsOf(value, ordersSets));
    }
    return contents;
  }
}
