package baton.steps.calls;

import baton.Entity;
import baton.steps.bytes.SipHash;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Hashes arguments by their contents, since arrays, queues and plain classes have no {@code equals}
 * that does. Each object is read once, so the work is linear however deep they nest, and a later
 * change of it shows only to another instance of this class.
 */
final class Fingerprints {
  /** No JSON nests deeper, so this cuts off only what a constructor has built by itself. */
  private static final int MAX_DEPTH = 3_000;

  /**
   * {@code ordered} depends on every order, {@code hash} on that of sequences alone, and {@code
   * orderless} on none.
   */
  record Fingerprint(
      long ordered, long hash, long orderless, boolean takesAnyOrder, List<Fingerprint> parts) {
    private static final Fingerprint NONE = new Fingerprint(0, 0, 0, false, List.of());

    /** A set matches a list of its elements, as which it arrives if a collection is declared. */
    boolean matches(Fingerprint given) {
      if (ordered == given.ordered) {
        return true;
      } else if (orderless != given.orderless || parts.size() != given.parts.size()) {
        return false;
      }
      List<Fingerprint> own = takesAnyOrder ? sortedParts() : parts;
      List<Fingerprint> others = takesAnyOrder ? given.sortedParts() : given.parts;
      for (int i = 0; i < own.size(); i++) {
        if (!own.get(i).matches(others.get(i))) {
          return false;
        }
      }
      return true;
    }

    private List<Fingerprint> sortedParts() {
      return parts.stream()
          .sorted(
              Comparator.comparingLong(Fingerprint::orderless)
                  .thenComparingLong(Fingerprint::hash)
                  .thenComparingLong(Fingerprint::ordered))
          .toList();
    }
  }

  private final Map<Object, Fingerprint> known = new IdentityHashMap<>();
  private final Set<Object> givenObjects;
  private int depth;

  /** For what a call gives. */
  Fingerprints() {
    givenObjects = Collections.emptySet();
  }

  /** For what is made of that. */
  Fingerprints(Fingerprints asGiven) {
    givenObjects = asGiven.known.keySet();
  }

  Fingerprint of(Object value) throws IllegalAccessException {
    if (value == null || depth == MAX_DEPTH) {
      return Fingerprint.NONE;
    } else if (known.putIfAbsent(value, Fingerprint.NONE) instanceof Fingerprint earlier) {
      return earlier; // This also ends a cycle.
    }
    depth++;
    Fingerprint fingerprint =
        switch (value) {
          case Set<?> set -> ofParts(set, set);
          case Map<?, ?> map ->
              ofParts(map.entrySet().stream().map(Fingerprints::pairOf).toList(), map);
          default ->
              textOf(value) instanceof String text ? ofText(text) : ofParts(partsOf(value), value);
        };
    depth--;
    known.put(value, fingerprint);
    return fingerprint;
  }

  private Fingerprint ofParts(Collection<?> values, Object whole) throws IllegalAccessException {
    boolean isSet = whole instanceof Set || whole instanceof Map;
    SipHash ordered = new SipHash(0, 2);
    List<Fingerprint> parts = new ArrayList<>();
    SipHash sequence = new SipHash(0, 2);
    long sum = values.size();
    long orderlessSum = sum;
    for (Object value : values) {
      Fingerprint part = of(value);
      parts.add(part);
      ordered.absorb(part.ordered);
      sequence.absorb(part.hash);
      sum += part.hash;
      orderlessSum += part.orderless;
    }
    long hash = isSet ? new SipHash(0, 1).finish(sum) : sequence.finish(parts.size());
    return new Fingerprint(
        ordered.finish(parts.size()),
        hash,
        new SipHash(0, 1).finish(orderlessSum),
        isSet && !mustKeepOrder(whole),
        parts);
  }

  /**
   * A linked set or map must keep the given order if each of its keys is the call's own object. Any
   * other key may be a default from a hash table, which had another order in the client.
   */
  private boolean mustKeepOrder(Object setOrMap) {
    return KeyOrders.isLinked(setOrMap)
        && KeyOrders.keysOf(setOrMap).stream()
            .allMatch(key -> givenObjects.contains(key) && !mayBeShared(key));
  }

  /** Whether a default may be the very object that the call has given, as a small box is. */
  private static boolean mayBeShared(Object key) {
    return switch (JsonKind.of(key.getClass(), false)) {
      case STRING, UUID, COLLECTION, OTHER -> false;
      default -> true;
    };
  }

  private static Fingerprint ofText(String text) {
    SipHash characters = new SipHash(0, 0);
    text.chars().forEach(characters::absorb);
    long hash = characters.finish(text.length());
    return new Fingerprint(hash, hash, hash, false, List.of());
  }

  private static List<?> pairOf(Map.Entry<?, ?> entry) {
    return Arrays.asList(entry.getKey(), entry.getValue());
  }

  /** Null unless its JSON is a scalar. No method of the application's is called. */
  private static String textOf(Object value) {
    return switch (value) {
      case Enum<?> constant -> constant.name();
      case Entity entity -> entity.getClass().getName() + "/" + entity.key();
      case Optional<?> _ -> null;
      default ->
          switch (JsonKind.of(value.getClass(), false)) {
            case ARRAY, COLLECTION, MAP, OTHER -> null;
            default -> value.toString();
          };
    };
  }

  /** A lock or a formatter of the JDK's has none, as it has none in JSON. */
  private static List<?> partsOf(Object value) throws IllegalAccessException {
    if (value instanceof Optional<?> optional) {
      return optional.stream().toList();
    } else if (Conversions.elementsOf(value) instanceof List<?> elements) {
      return elements;
    }
    List<Object> parts = new ArrayList<>(List.of(value.getClass().getName()));
    for (Class<?> type = value.getClass();
        type.getClassLoader() != null;
        type = type.getSuperclass()) {
      for (Field field : type.getDeclaredFields()) {
        if (!field.isSynthetic()
            && !HiddenMembers.isLockId(field.getName())
            && (field.getModifiers() & (Modifier.STATIC | Modifier.TRANSIENT)) == 0
            && field.trySetAccessible()) {
          parts.add(field.get(value));
        }
      }
    }
    return parts;
  }
}
