package baton.steps.codec;

import java.util.AbstractMap.SimpleImmutableEntry;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.stream.Stream;

/** The JDK's immutable holders of other values, which compiled code uses as they are. */
final class Containers {
  private Containers() {}

  static void addTo(BuiltIns kinds) {
    addLists(kinds);
    addOptionals(kinds);
    kinds.<Map.Entry<?, ?>>add(
        53, entryClass(Map.entry(0, 0)), Containers::writeEntry, Containers::readEntry);
    kinds.<Map.Entry<?, ?>>add(
        54,
        entryClass(new SimpleImmutableEntry<>(0, 0)),
        Containers::writeEntry,
        in -> new SimpleImmutableEntry<>(in.readValue(), in.readValue()));
    kinds.<Object>add(
        55,
        Collections.singleton(0).getClass(),
        (out, set) -> out.writeValue(((Collection<?>) set).iterator().next()),
        in -> Collections.singleton(in.readValue()));
    kinds.<Object>add(
        56,
        Collections.singletonMap(0, 0).getClass(),
        (out, map) -> writeEntry(out, ((Map<?, ?>) map).entrySet().iterator().next()),
        in -> Collections.singletonMap(in.readValue(), in.readValue()));
  }

  private static void addLists(BuiltIns kinds) {
    kinds.<Object>add(44, List.of(0).getClass(), Containers::writeList, Containers::readStrict);
    kinds.<Object>add(
        45,
        List.of().getClass(),
        (out, list) -> {
          out.bytes.writeBoolean(allowsNull((List<?>) list));
          writeList(out, list);
        },
        in -> in.readBoolean() ? Stream.of(readElements(in)).toList() : readStrict(in));
    kinds.alias(45, List.of(0, 1).subList(0, 1).getClass());
    kinds.<Object>add(
        46,
        Collections.singletonList(0).getClass(),
        (out, list) -> out.writeValue(((List<?>) list).getFirst()),
        in -> Collections.singletonList(in.readValue()));
    kinds.<Object>add(
        47,
        Collections.nCopies(2, 0).getClass(),
        (out, value) -> {
          List<?> list = (List<?>) value;
          out.writeInt(list.size());
          out.writeValue(list.isEmpty() ? null : list.getFirst());
        },
        in -> Collections.nCopies(in.readInt(), in.readValue()));
  }

  private static void addOptionals(BuiltIns kinds) {
    kinds.<Object>add(
        49,
        Optional.class,
        (out, optional) -> out.writeValue(((Optional<?>) optional).orElse(null)),
        in -> Optional.ofNullable(in.readValue()));
    kinds.<OptionalInt>add(
        50,
        OptionalInt.class,
        (out, optional) -> out.writeValue(optional.isPresent() ? optional.getAsInt() : null),
        in -> in.readValue() instanceof Integer n ? OptionalInt.of(n) : OptionalInt.empty());
    kinds.<OptionalLong>add(
        51,
        OptionalLong.class,
        (out, optional) -> out.writeValue(optional.isPresent() ? optional.getAsLong() : null),
        in -> in.readValue() instanceof Long n ? OptionalLong.of(n) : OptionalLong.empty());
    kinds.<OptionalDouble>add(
        52,
        OptionalDouble.class,
        (out, optional) -> out.writeValue(optional.isPresent() ? optional.getAsDouble() : null),
        in -> in.readValue() instanceof Double n ? OptionalDouble.of(n) : OptionalDouble.empty());
  }

  /** {@code Stream.toList} and {@code List.of} make one class, but only the first allows null. */
  private static boolean allowsNull(List<?> list) {
    for (int i = 0; i < list.size(); i++) {
      if (list.get(i) == null) {
        return true;
      }
    }
    if (!list.isEmpty() && List.copyOf(list) == list) {
      return false;
    }
    // Only a strict empty list is this one. A strict sublist passes for lenient, and so
    // answers a search for null rather than throwing.
    return !list.isEmpty() || list != List.of();
  }

  private static void writeList(ValueWriter out, Object value) {
    List<?> list = (List<?>) value;
    out.bytes.writeUnsigned(list.size());
    for (int i = 0; i < list.size(); i++) {
      out.writeValue(list.get(i));
    }
    out.requireWithinLimit();
  }

  private static Object[] readElements(ValueReader in) {
    Object[] elements = new Object[in.bytes.readCount()];
    Arrays.setAll(elements, _ -> in.readValue());
    return elements;
  }

  private static Object readStrict(ValueReader in) {
    return List.of(readElements(in));
  }

  private static void writeEntry(ValueWriter out, Map.Entry<?, ?> entry) {
    out.writeValue(entry.getKey());
    out.writeValue(entry.getValue());
  }

  private static Map.Entry<?, ?> readEntry(ValueReader in) {
    return Map.entry(in.readValue(), in.readValue());
  }

  @SuppressWarnings("unchecked")
  private static Class<? extends Map.Entry<?, ?>> entryClass(Map.Entry<?, ?> example) {
    return (Class<? extends Map.Entry<?, ?>>) example.getClass();
  }
}
