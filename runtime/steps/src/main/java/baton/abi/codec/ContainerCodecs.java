package baton.abi.codec;

import baton.steps.bytes.MalformedBytes;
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

/** The JDK's immutable holders of other values, which compiled code uses as they are. */
final class ContainerCodecs {
  /**
   * Precedes the header of a {@code subList}, which must read back as one, since it throws other
   * exceptions than a whole list. No list is long enough to have this header itself.
   */
  private static final int SUBLIST_HEADER = Integer.MAX_VALUE - 1;

  private ContainerCodecs() {}

  static void addTo(BuiltInCodecs codecs) {
    addLists(codecs);
    addOptionals(codecs);
    codecs.<Map.Entry<?, ?>>add(
        53, entryClass(Map.entry(0, 0)), ContainerCodecs::writeEntry, ContainerCodecs::readEntry);
    codecs.<Map.Entry<?, ?>>add(
        54,
        entryClass(new SimpleImmutableEntry<>(0, 0)),
        ContainerCodecs::writeEntry,
        in -> new SimpleImmutableEntry<>(in.readValue(), in.readValue()));
    codecs.<Object>add(
        55,
        Collections.singleton(0).getClass(),
        (out, set) -> out.writeValue(((Collection<?>) set).iterator().next()),
        in -> Collections.singleton(in.readValue()));
    codecs.<Object>add(
        56,
        Collections.singletonMap(0, 0).getClass(),
        (out, map) -> writeEntry(out, ((Map<?, ?>) map).entrySet().iterator().next()),
        in -> Collections.singletonMap(in.readValue(), in.readValue()));
  }

  private static void addLists(BuiltInCodecs codecs) {
    codecs.<Object>add(44, Sizes.SHORT_LIST, ContainerCodecs::writeList, ContainerCodecs::readList);
    codecs.alias(44, Sizes.LONG_LIST);
    codecs.alias(44, Sizes.SUBLIST);
    codecs.<Object>add(
        46,
        Collections.singletonList(0).getClass(),
        (out, list) -> out.writeValue(((List<?>) list).getFirst()),
        in -> Collections.singletonList(in.readValue()));
    codecs.<Object>add(
        47,
        Collections.nCopies(2, 0).getClass(),
        (out, value) -> {
          List<?> list = (List<?>) value;
          out.writeInt(list.size());
          out.writeValue(list.isEmpty() ? null : list.getFirst());
        },
        in -> Collections.nCopies(in.readInt(), in.readValue()));
  }

  private static void addOptionals(BuiltInCodecs codecs) {
    codecs.<Object>add(
        49,
        Optional.class,
        (out, optional) -> out.writeValue(((Optional<?>) optional).orElse(null)),
        in -> Optional.ofNullable(in.readValue()));
    codecs.<OptionalInt>add(
        50,
        OptionalInt.class,
        (out, optional) -> out.writeValue(optional.isPresent() ? optional.getAsInt() : null),
        in -> in.readValue() instanceof Integer n ? OptionalInt.of(n) : OptionalInt.empty());
    codecs.<OptionalLong>add(
        51,
        OptionalLong.class,
        (out, optional) -> out.writeValue(optional.isPresent() ? optional.getAsLong() : null),
        in -> in.readValue() instanceof Long n ? OptionalLong.of(n) : OptionalLong.empty());
    codecs.<OptionalDouble>add(
        52,
        OptionalDouble.class,
        (out, optional) -> out.writeValue(optional.isPresent() ? optional.getAsDouble() : null),
        in -> in.readValue() instanceof Double n ? OptionalDouble.of(n) : OptionalDouble.empty());
  }

  /** {@code Stream.toList} and {@code List.of} make one class, but only the first allows null. */
  private static boolean allowsNull(List<?> list) {
    if (list.getClass() == Sizes.SHORT_LIST) {
      return false;
    }
    try {
      // Copying gives back a strict list as it is, which spares the common case an exception.
      boolean isStrict =
          list.getClass() == Sizes.LONG_LIST
              && !list.isEmpty()
              && holdsNoNull(list)
              && List.copyOf(list) == list;
      return !isStrict && list != List.of() && list.indexOf(null) < list.size();
    } catch (NullPointerException refusedNull) {
      return false;
    }
  }

  private static boolean holdsNoNull(List<?> list) {
    for (int i = 0; i < list.size(); i++) {
      if (list.get(i) == null) {
        return false;
      }
    }
    return true;
  }

  private static void writeList(ValueWriter out, Object value) {
    List<?> list = (List<?>) value;
    if (list.getClass() == Sizes.SUBLIST) {
      out.bytes.writeUnsigned(SUBLIST_HEADER);
    }
    out.bytes.writeUnsigned(2L * list.size() + (allowsNull(list) ? 1 : 0));
    for (int i = 0; i < list.size(); i++) {
      out.writeValue(list.get(i));
    }
    out.requireWithinLimit();
  }

  private static List<?> readList(ValueReader in) {
    long remaining = in.bytes.remaining();
    int header = in.bytes.readBelow(Integer.MAX_VALUE);
    if (header == SUBLIST_HEADER) {
      List<?> whole = readElements(in, in.bytes.readBelow(2 * in.bytes.remaining()));
      return whole.subList(0, whole.size());
    } else if (header >= 2 * remaining) {
      throw new MalformedBytes("a list is longer than its bytes");
    }
    return readElements(in, header);
  }

  private static List<?> readElements(ValueReader in, int header) {
    if (header == 2) {
      return List.of(in.readValue());
    } else if (header == 4) {
      return List.of(in.readValue(), in.readValue());
    }
    Object[] elements = new Object[header / 2];
    for (int i = 0; i < elements.length; i++) {
      elements[i] = in.readValue();
    }
    return header % 2 == 0 ? List.of(elements) : Arrays.stream(elements).toList();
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
