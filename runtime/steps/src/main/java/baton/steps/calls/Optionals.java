package baton.steps.calls;

import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.OptionalLong;

/** {@link Optional} and its three kinds for numbers, which share no supertype. */
final class Optionals {
  private Optionals() {}

  static Class<?> numberIn(Class<?> type) {
    return type == OptionalInt.class
        ? Integer.class
        : type == OptionalLong.class ? Long.class : Double.class;
  }

  /** Empty if the value is null. */
  static Object of(Class<?> type, Object value) {
    if (type == OptionalInt.class) {
      return value == null ? OptionalInt.empty() : OptionalInt.of((Integer) value);
    } else if (type == OptionalLong.class) {
      return value == null ? OptionalLong.empty() : OptionalLong.of((Long) value);
    } else if (type == OptionalDouble.class) {
      return value == null ? OptionalDouble.empty() : OptionalDouble.of((Double) value);
    }
    return Optional.ofNullable(value);
  }

  /** Null if it is empty. */
  static Object valueIn(Object optional) {
    return switch (optional) {
      case OptionalInt number -> number.isEmpty() ? null : number.getAsInt();
      case OptionalLong number -> number.isEmpty() ? null : number.getAsLong();
      case OptionalDouble number -> number.isEmpty() ? null : number.getAsDouble();
      default -> ((Optional<?>) optional).orElse(null);
    };
  }
}
