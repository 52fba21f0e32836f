package baton.steps.calls;

import baton.Entity;
import baton.steps.bytes.SipHash;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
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

  /** {@code hash} depends on the order of sequences, and {@code orderless} on no order. */
  record Fingerprint(long hash, long orderless, boolean isSet, List<Fingerprint> parts) {
    private static final Fingerprint NONE = new Fingerprint(0, 0, false, List.of());

    /** A set matches a list of its elements, as which it arrives if a collection is declared. */
    boolean matches(Fingerprint given) {
      if (hash == given.hash) {
        return true;
      } else if (orderless != given.orderless || parts.size() != given.parts.size()) {
        return false;
      }
      List<Fingerprint> own = isSet ? sortedParts() : parts;
      List<Fingerprint> others = isSet ? given.sortedParts() : given.parts;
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
              Comparator.comparingLong(Fingerprint::orderless).thenComparingLong(Fingerprint::hash))
          .toList();
    }
  }

  private final Map<Object, Fingerprint> known = new IdentityHashMap<>();
  private int depth;

  Fingerprint of(Object value) throws IllegalAccessException {
    if (value == null || depth == MAX_DEPTH) {
      return Fingerprint.NONE;
    } else if (known.putIfAbsent(value, Fingerprint.NONE) instanceof Fingerprint earlier) {
      return earlier; // This also ends a cycle.
    }
    depth++;
    Fingerprint fingerprint =
        switch (value) {
          case Set<?> set -> ofParts(set, true);
          case Map<?, ?> map ->
              ofParts(map.entrySet().stream().map(Fingerprints::pairOf).toList(), true);
          default ->
              textOf(value) instanceof String text ? ofText(text) : ofParts(partsOf(value), false);
        };
    depth--;
    known.put(value, fingerprint);
    return fingerprint;
  }

  private Fingerprint ofParts(Collection<?> values, boolean isSet) throws IllegalAccessException {
    List<Fingerprint> parts = new ArrayList<>();
    SipHash sequence = new SipHash(0, 2);
    long sum = values.size();
    long orderlessSum = sum;
    for (Object value : values) {
      Fingerprint part = of(value);
      parts.add(part);
      sequence.absorb(part.hash);
      sum += part.hash;
      orderlessSum += part.orderless;
    }
    long hash = isSet ? new SipHash(0, 1).finish(sum) : sequence.finish(parts.size());
    return new Fingerprint(hash, new SipHash(0, 1).finish(orderlessSum), isSet, parts);
  }

  private static Fingerprint ofText(String text) {
    SipHash characters = new SipHash(0, 0);
    text.chars().forEach(characters::absorb);
    long hash = characters.finish(text.length());
    return new Fingerprint(hash, hash, false, List.of());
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
