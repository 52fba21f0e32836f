package baton.steps.calls;

import baton.Entity;
import baton.steps.bytes.SipHash;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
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

  private final Map<Object, Long> known = new IdentityHashMap<>();
  private int depth;

  long of(Object value) throws IllegalAccessException {
    if (value == null || depth == MAX_DEPTH) {
      return 0;
    } else if (known.putIfAbsent(value, 0L) instanceof Long earlier) { // The zero ends a cycle.
      return earlier;
    }
    depth++;
    long fingerprint =
        switch (value) {
          case Set<?> set -> ofSet(set);
          case Map<?, ?> map -> ofSet(map.entrySet().stream().map(Fingerprints::pairOf).toList());
          default ->
              textOf(value) instanceof String text ? ofText(text) : ofSequence(partsOf(value));
        };
    depth--;
    known.put(value, fingerprint);
    return fingerprint;
  }

  /** The same in any order. */
  long ofSet(Collection<?> elements) throws IllegalAccessException {
    long sum = elements.size();
    for (Object element : elements) {
      sum += of(element);
    }
    return new SipHash(0, 1).finish(sum);
  }

  private long ofSequence(List<?> parts) throws IllegalAccessException {
    SipHash hash = new SipHash(0, 2);
    for (Object part : parts) {
      hash.absorb(of(part));
    }
    return hash.finish(parts.size());
  }

  private static long ofText(String text) {
    SipHash hash = new SipHash(0, 0);
    text.chars().forEach(hash::absorb);
    return hash.finish(text.length());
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
