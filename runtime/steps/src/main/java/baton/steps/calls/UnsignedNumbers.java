package baton.steps.calls;

import baton.abi.Unsigned;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Array;
import java.math.BigInteger;
import java.util.stream.IntStream;

/** Converts between the bits in which the JVM holds an {@link Unsigned} number, and its value. */
public final class UnsignedNumbers {
  /** A reply has this detail where its number would not fit the JVM's type. */
  public static final String DETAIL = "unsigned";

  private UnsignedNumbers() {}

  /** Takes a field or a workflow, and {@link Unsigned#VALUE} or the index of a parameter. */
  public static boolean isMarked(AnnotatedElement member, int place) {
    return member.getAnnotation(Unsigned.class) instanceof Unsigned mark
        && IntStream.of(mark.value()).anyMatch(each -> each == place);
  }

  /** Whether that number, or any of that array, has another value than the JVM takes it for. */
  public static boolean hasTopBit(Object bits) {
    return bits instanceof Number number
        ? number.longValue() < 0
        : bits != null
            && IntStream.range(0, Array.getLength(bits)).anyMatch(i -> Array.getLong(bits, i) < 0);
  }

  public static BigInteger valueOf(Number bits) {
    return switch (bits) {
      case Byte small -> BigInteger.valueOf(Byte.toUnsignedLong(small));
      case Short medium -> BigInteger.valueOf(Short.toUnsignedLong(medium));
      case Integer large -> BigInteger.valueOf(Integer.toUnsignedLong(large));
      default -> new BigInteger(Long.toUnsignedString(bits.longValue()));
    };
  }

  public static BigInteger maxOf(Class<?> primitive) {
    return valueOf(lowBitsOf(BigInteger.ONE.negate(), primitive));
  }

  /**
   * An exact call may give the bits as a negative number, since the Java client sees only those.
   *
   * @throws IllegalArgumentException if the number is out of range
   */
  public static Number bitsOf(BigInteger value, Class<?> primitive, boolean isExact) {
    Number bits = lowBitsOf(value, primitive);
    if (value.equals(valueOf(bits))
        || (isExact && value.equals(BigInteger.valueOf(bits.longValue())))) {
      return bits;
    }
    throw new IllegalArgumentException(
        "an unsigned argument must be from 0 to " + maxOf(primitive));
  }

  private static Number lowBitsOf(BigInteger value, Class<?> primitive) {
    if (primitive == byte.class) {
      return value.byteValue();
    } else if (primitive == short.class) {
      return value.shortValue();
    } else if (primitive == int.class) {
      return value.intValue();
    }
    return value.longValue();
  }
}
