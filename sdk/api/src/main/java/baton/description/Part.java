package baton.description;

import java.util.Collection;
import java.util.List;

/**
 * One level of a value. The parts of a map are its entries, and theirs a key and a value.
 *
 * @param type a scalar's, optional's, array's or object's class. The walker gives a container's
 *     only if that may behave unlike its kind, and a {@link Rebuilder.Source} the declared one
 * @param value a scalar, the comparator of a sorted container, or why a part is unknown. A source
 *     gives a container's declared class of elements or keys
 * @param names those of an object's fields, one for each part
 * @param <T> what stands for the levels beneath
 */
public record Part<T>(
    PartKind kind, Class<?> type, Object value, List<String> names, Collection<T> parts) {
  public static <T> Part<T> leaf(PartKind kind, Object value) {
    return new Part<>(kind, value == null ? null : value.getClass(), value, List.of(), List.of());
  }

  public static <T> Part<T> scalar(Object value) {
    return leaf(value == null ? PartKind.NULL : PartKind.SCALAR, value);
  }

  public static <T> Part<T> of(PartKind kind, Class<?> type, Object value, Collection<T> parts) {
    return new Part<>(kind, type, value, List.of(), parts);
  }
}
