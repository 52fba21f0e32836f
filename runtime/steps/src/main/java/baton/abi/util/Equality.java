package baton.abi.util;

import baton.abi.Replaces;
import baton.abi.charges.IdentitySearches;
import baton.abi.codec.Sizes;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/**
 * The JDK's methods that call {@code equals} on what they hold or are given, made to use {@link
 * Identity#equal}. Otherwise an array, for one, would differ from its own copy.
 */
public final class Equality {
  private static final Class<?> SINGLETON_SET = Collections.singleton(0).getClass();
  private static final Class<?> SINGLETON_MAP = Collections.singletonMap(0, 0).getClass();

  /**
   * Wraps what is searched for, so that the JDK's call of {@code equals} on it goes to {@link
   * Identity#equal}.
   */
  private record Probe(Object wanted) {
    @Override
    public boolean equals(Object other) {
      return Identity.equal(wanted, other);
    }

    @Override
    public int hashCode() {
      return Hashes.of(wanted);
    }
  }

  private Equality() {}

  /** What to have the JDK search for instead. It must not reach the application's code. */
  public static Object probe(Object wanted) {
    return wanted == null ? null : new Probe(wanted);
  }

  /** {@code first.equals(second)}, which looks inside the JDK's own containers itself. */
  public static boolean ofValues(Object first, Object second) {
    if (second instanceof Composed && first == Composed.orJdksConstant(second)) {
      return true;
    } else if (first instanceof Enum || first.getClass().getClassLoader() != null) {
      return first.equals(second);
    }
    return switch (first) {
      case Optional<?> optional ->
          second instanceof Optional<?> other
              && isSamePart(optional.orElse(null), other.orElse(null));
      case List<?> list -> list == second || (second instanceof List<?> that && lists(list, that));
      case Map.Entry<?, ?> entry ->
          second instanceof Map.Entry<?, ?> other
              && Identity.equal(entry.getKey(), other.getKey())
              && Identity.equal(entry.getValue(), other.getValue());
      case Set<?> set when set.getClass() == SINGLETON_SET && set != second ->
          second instanceof Set<?> other
              && other.size() == 1
              && Identity.equal(other.iterator().next(), set.iterator().next());
      case Map<?, ?> map when map.getClass() == SINGLETON_MAP -> maps(map, second);
      default -> first.equals(second);
    };
  }

  private static boolean isSamePart(Object first, Object second) {
    return first == second || Hashes.equal(first, second);
  }

  private static boolean lists(List<?> first, List<?> second) {
    // Only these of the JDK's lists skip equals when they have one object twice.
    return elements(first.iterator(), second.iterator(), Sizes.isImmutableList(first));
  }

  private static boolean elements(Iterator<?> ours, Iterator<?> theirs, boolean skips) {
    while (ours.hasNext()) {
      if (!theirs.hasNext()) {
        return false;
      }
      Object own = ours.next();
      if (!(skips ? isSamePart(own, theirs.next()) : Identity.equal(own, theirs.next()))) {
        return false;
      }
    }
    return !theirs.hasNext();
  }

  /** The {@code equals} that the application's list would inherit. */
  public static boolean inheritedByList(List<?> first, Object second) {
    return Identity.isSurelySame(first, second)
        || (second instanceof List<?> other
            && elements(first.listIterator(), other.listIterator(), false));
  }

  /** The {@code remove} that the application's map would inherit. */
  public static boolean removePair(Map<?, ?> map, Object key, Object value) {
    boolean found = hasPair(map, key, value);
    if (found) {
      map.remove(key);
    }
    return found;
  }

  /** The {@code replace} that the application's map would inherit. */
  public static boolean replacePair(Map<Object, Object> map, Object key, Object old, Object value) {
    boolean found = hasPair(map, key, old);
    if (found) {
      map.put(key, value);
    }
    return found;
  }

  private static boolean hasPair(Map<?, ?> map, Object key, Object value) {
    Object held = map.get(key);
    return held == null ? value == null && map.containsKey(key) : Hashes.equal(held, value);
  }

  /** A map that refuses to be asked for one of the keys is not equal. */
  public static boolean maps(Map<?, ?> first, Object second) {
    if (first == second || !(second instanceof Map<?, ?> other) || other.size() != first.size()) {
      return first == second;
    }
    try {
      for (Map.Entry<?, ?> entry : first.entrySet()) {
        Object key = entry.getKey();
        Object value = entry.getValue();
        IdentitySearches.searched(other, key);
        if (!Identity.equal(value, other.get(key)) || (value == null && !other.containsKey(key))) {
          return false;
        }
      }
      return true;
    } catch (ClassCastException | NullPointerException refusedKey) {
      return false;
    }
  }

  @Replaces(Collections.class)
  public static int frequency(Collection<?> elements, Object wanted) {
    return Collections.frequency(elements, probe(wanted));
  }

  @Replaces(Collections.class)
  public static boolean replaceAll(List<Object> list, Object wanted, Object replacement) {
    return Collections.replaceAll(list, probe(wanted), replacement);
  }

  @Replaces(Collections.class)
  public static int indexOfSubList(List<?> list, List<?> part) {
    return Collections.indexOfSubList(list, probes(part));
  }

  @Replaces(Collections.class)
  public static int lastIndexOfSubList(List<?> list, List<?> part) {
    return Collections.lastIndexOfSubList(list, probes(part));
  }

  private static List<Object> probes(List<?> wanted) {
    return Arrays.stream(wanted.toArray()).map(Equality::probe).toList();
  }

  @Replaces(value = Arrays.class, name = "equals")
  public static boolean arrays(Object[] first, Object[] second) {
    return Arrays.equals(first, second, (one, other) -> isSamePart(one, other) ? 0 : 1);
  }

  @Replaces(value = Arrays.class, name = "equals")
  public static boolean ranges(
      Object[] first, int from, int to, Object[] second, int secondFrom, int secondTo) {
    return Arrays.equals(
        first, from, to, second, secondFrom, secondTo, (a, b) -> isSamePart(a, b) ? 0 : 1);
  }

  @Replaces(value = Arrays.class, name = "deepEquals")
  public static boolean deepArrays(Object[] first, Object[] second) {
    return Arrays.equals(first, second, (one, other) -> deepEquals(one, other) ? 0 : 1);
  }

  @Replaces(Objects.class)
  public static boolean deepEquals(Object first, Object second) {
    if (first instanceof Object[] own && second instanceof Object[] other) {
      return deepArrays(own, other);
    }
    return first != null && second != null && !first.getClass().isArray()
        ? isSamePart(first, second)
        : Objects.deepEquals(first, second);
  }
}
