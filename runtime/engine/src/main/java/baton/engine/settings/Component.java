package baton.engine.settings;

import baton.steps.Help;
import baton.steps.Range;
import java.lang.reflect.Method;
import java.util.List;
import java.util.stream.Stream;

/**
 * One component of a record of settings: a setting, or a group of further ones.
 *
 * @param range null unless it is a number
 * @param help null unless it is for operators
 */
record Component(
    String name, Class<?> type, Range range, Help help, boolean isAgreed, Method accessor) {
  private static final ClassValue<List<Component>> OF_RECORD =
      new ClassValue<>() {
        @Override
        protected List<Component> computeValue(Class<?> type) {
          return Stream.of(type.getRecordComponents())
              .map(
                  part ->
                      new Component(
                          part.getName(),
                          part.getType(),
                          part.getAnnotation(Range.class),
                          part.getAnnotation(Help.class),
                          part.isAnnotationPresent(Agreed.class),
                          part.getAccessor()))
              .toList();
        }
      };

  Component {
    if ((type == int.class || type == long.class) && range == null) {
      throw new IllegalStateException(name + " needs a @Range");
    }
  }

  static List<Component> of(Class<? extends Record> type) {
    return OF_RECORD.get(type);
  }

  Object valueIn(Record settings) {
    try {
      return accessor.invoke(settings);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
  }

  /** {@code heapBytes} is the largest value of a setting whose range ends at {@link Range#HEAP}. */
  boolean allows(long value, long heapBytes) {
    return range.min() <= value && value <= (range.max() == Range.HEAP ? heapBytes : range.max());
  }

  /** The start of a sentence for the operator. */
  String refusal(Object value, long heapBytes) {
    String allowed;
    if (range == null) {
      allowed = "true or false";
    } else if (range.max() != Range.HEAP) {
      allowed = "a whole number from %d to %d".formatted(range.min(), range.max());
    } else if (heapBytes == Long.MAX_VALUE) {
      allowed = "a whole number from %d to the size of the heap".formatted(range.min());
    } else {
      allowed =
          "a whole number from %d to %d, the size of the heap".formatted(range.min(), heapBytes);
    }
    return "%s cannot be %s; it must be %s".formatted(name, value, allowed);
  }
}
