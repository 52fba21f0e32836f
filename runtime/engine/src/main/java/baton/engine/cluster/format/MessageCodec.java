package baton.engine.cluster.format;

import baton.steps.bytes.MalformedBytes;
import baton.steps.bytes.Tag;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.io.IOException;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * A record as a message. A component that is zero or empty is left out, an absent field is read as
 * zero or empty, and an unknown field is skipped.
 */
final class MessageCodec implements ValueCodec {
  private enum Cardinality {
    SINGLE,
    OPTIONAL,
    REPEATED
  }

  /** {@code index} is the component's place among the constructor's parameters. */
  private record Slot(
      int index,
      int number,
      int since,
      Cardinality cardinality,
      ValueCodec codec,
      Method accessor) {
    void addTo(WireValue.Nested message, Object value) {
      switch (cardinality) {
        case SINGLE -> {
          WireValue encoded = codec.encode(value);
          if (!encoded.isDefault()) {
            message.add(number, since, encoded);
          }
        }
        case OPTIONAL ->
            ((Optional<?>) value).ifPresent(each -> message.add(number, since, codec.encode(each)));
        case REPEATED ->
            ((List<?>) value).forEach(each -> message.add(number, since, codec.encode(each)));
      }
    }

    /** Makes the component from what was read, which is null if the field was absent. */
    Object finish(Object read) {
      return switch (cardinality) {
        case SINGLE -> read == null ? codec.absent() : read;
        case OPTIONAL -> Optional.ofNullable(read);
        case REPEATED -> read == null ? List.of() : List.copyOf((List<?>) read);
      };
    }
  }

  private final Constructor<?> constructor;

  /** In the order of their numbers, so that the bytes do not depend on the declaration's. */
  private final Slot[] slots;

  private final Int2ObjectMap<Slot> byNumber = new Int2ObjectOpenHashMap<>();

  MessageCodec(Class<?> type) {
    RecordComponent[] components = type.getRecordComponents();
    slots = new Slot[components.length];
    for (int i = 0; i < components.length; i++) {
      Tag tag = components[i].getAnnotation(Tag.class);
      if (tag == null || tag.value() < 1 || byNumber.containsKey(tag.value())) {
        throw new IllegalArgumentException(
            type.getName()
                + "."
                + components[i].getName()
                + " needs a tag of its own, from one up");
      }
      slots[i] = slotOf(i, tag, components[i]);
      byNumber.put(tag.value(), slots[i]);
    }
    Arrays.sort(slots, Comparator.comparingInt(Slot::number));
    try {
      constructor =
          type.getDeclaredConstructor(
              Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new));
    } catch (NoSuchMethodException impossible) {
      throw new IllegalStateException(impossible);
    }
    constructor.setAccessible(true);
  }

  private static Slot slotOf(int index, Tag tag, RecordComponent component) {
    Type type = component.getGenericType();
    Cardinality cardinality = Cardinality.SINGLE;
    if (type instanceof ParameterizedType generic && !ValueCodecs.isPacked(generic)) {
      if (generic.getRawType() == List.class || generic.getRawType() == Optional.class) {
        cardinality =
            generic.getRawType() == List.class ? Cardinality.REPEATED : Cardinality.OPTIONAL;
        type = ValueCodecs.elementOf(generic);
      }
    }
    Method accessor = component.getAccessor();
    accessor.setAccessible(true);
    return new Slot(index, tag.value(), tag.since(), cardinality, ValueCodecs.of(type), accessor);
  }

  @Override
  public WireValue encode(Object value) {
    WireValue.Nested message = new WireValue.Nested();
    try {
      for (Slot slot : slots) {
        slot.addTo(message, slot.accessor.invoke(value));
      }
    } catch (ReflectiveOperationException impossible) {
      throw new IllegalStateException(impossible);
    }
    return message;
  }

  @Override
  @SuppressWarnings("unchecked") // A repeated field's place holds only the list that is made here.
  public Object decode(CodedInputStream in) throws IOException {
    Object[] values = new Object[slots.length];
    for (int tag; (tag = in.readTag()) != 0; ) {
      Slot slot = byNumber.get(WireFormat.getTagFieldNumber(tag));
      if (slot == null) {
        in.skipField(tag);
      } else if (slot.cardinality == Cardinality.REPEATED) {
        if (values[slot.index] == null) {
          values[slot.index] = new ArrayList<>();
        }
        ((List<Object>) values[slot.index]).add(slot.codec.readField(in, tag));
      } else {
        values[slot.index] = slot.codec.readField(in, tag);
      }
    }
    return construct(values);
  }

  @Override
  public Object absent() {
    return construct(new Object[slots.length]);
  }

  private Object construct(Object[] values) {
    for (Slot slot : slots) {
      values[slot.index] = slot.finish(values[slot.index]);
    }
    try {
      return constructor.newInstance(values);
    } catch (ReflectiveOperationException e) {
      throw new MalformedBytes("not a valid " + constructor.getName() + ": " + e.getCause());
    }
  }
}
