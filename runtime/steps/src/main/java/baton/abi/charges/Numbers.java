package baton.abi.charges;

import static baton.abi.charges.LibrarySizes.times;

import baton.abi.meter.Meter;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;

/**
 * Charges for BigInteger and BigDecimal, by the decimal digits that an operation may need. Amounts
 * of money cost next to nothing, and 1e999999999 is refused before it is written out.
 */
public final class Numbers {
  private static final int FREE_DIGITS = 80;
  private static final int DIGITS_PER_WORD = 9;
  private static final double DIGITS_PER_BIT = 0.30103;

  /** Above this, the JDK multiplies in less than quadratic time. */
  private static final int SCHOOLBOOK_WORDS = 256;

  private Numbers() {}

  /** Adding, comparing and the like, which take one pass unless the scales must be aligned. */
  public static void linear(Object first, Object second, Meter meter) {
    if (first instanceof BigDecimal one && second instanceof BigDecimal other) {
      heavy(Math.abs((long) one.scale() - other.scale()), meter);
    }
    long digits = Math.max(significantDigits(first), significantDigits(second));
    if (digits > FREE_DIGITS) {
      meter.allocate(bytesOf(digits));
    }
  }

  public static void linear(Object number, Meter meter) {
    linear(number, number, meter);
  }

  /** One pass that makes nothing. */
  public static void read(Object number, Meter meter) {
    meter.spendTicks(words(number));
  }

  static long words(Object number) {
    return significantDigits(number) / DIGITS_PER_WORD;
  }

  /** Reading digits takes a pass over the number so far for each word. */
  public static void parsed(Object text, Meter meter) {
    if (text instanceof String || text instanceof char[]) {
      parsedDigits(LibrarySizes.count(text), meter);
    }
  }

  public static void parsedDigits(long digits, Meter meter) {
    meter.spendTicks(times(digits / DIGITS_PER_WORD, digits / DIGITS_PER_WORD));
  }

  /** A small number is tested in more rounds than a large one. */
  public static void primeTested(Object number, Meter meter) {
    long bits = number instanceof BigInteger integer ? integer.bitLength() : 0;
    meter.spendTicks(times(bits < 512 ? 32 : 8, ticksPerPrimeTest(bits)));
  }

  /** The candidates that pass the JDK's sieve grow in number with their length. */
  public static void primeOfBits(long bits, Meter meter) {
    meter.spendTicks(times(bits / 4 + 32, ticksPerPrimeTest(bits)));
  }

  public static void primeAbove(Object number, Meter meter) {
    primeOfBits(number instanceof BigInteger integer ? integer.bitLength() : 0, meter);
  }

  private static long ticksPerPrimeTest(long bits) {
    return times(bits / 4, times(bits / Integer.SIZE, bits / Integer.SIZE) + 64);
  }

  public static void product(Object first, Object second, Meter meter) {
    long one = significantDigits(first);
    long other = significantDigits(second);
    if (one + other > FREE_DIGITS) {
      meter.allocate(bytesOf(one + other));
      meter.spendTicks(ticksToMultiply(Math.max(one, other), Math.min(one, other)));
    }
  }

  /** Anything that may write the number out in full, or work to the precision of a context. */
  public static void expanded(Object number, Meter meter) {
    heavy(digits(number), meter);
  }

  public static void converted(Object number, Meter meter) {
    heavy(number instanceof String text ? text.length() : significantDigits(number), meter);
  }

  /** Algorithms that take a pass over the number for each of its words. */
  public static void quadratic(Object number, Meter meter) {
    long words = significantDigits(number) / DIGITS_PER_WORD;
    meter.spendTicks(times(times(words, words), Meter.TICKS_PER_TURN));
  }

  /** To round a decimal for a format, the JDK divides by ten to the power of its scale. */
  public static void rounded(Object arguments, Meter meter) {
    if (arguments instanceof Object[] all) {
      for (Object argument : all) {
        heavy(argument instanceof BigDecimal decimal ? decimal.scale() : 0, meter);
      }
    }
  }

  public static void places(long places, Meter meter) {
    heavy(Math.abs(places), meter);
  }

  public static void binaryPlaces(long bits, Meter meter) {
    Allocation.bytes(bits / Byte.SIZE - FREE_DIGITS, meter);
  }

  public static void binaryPlacesRight(long bits, Meter meter) {
    binaryPlaces(-bits, meter);
  }

  public static void power(Object base, long exponent, Meter meter) {
    BigInteger unscaled = base instanceof BigDecimal d ? d.unscaledValue() : (BigInteger) base;
    if (unscaled != null && unscaled.abs().bitLength() > 1) {
      long bits = times(unscaled.abs().subtract(BigInteger.ONE).bitLength(), exponent);
      heavy((long) (bits * DIGITS_PER_BIT), meter);
    }
  }

  public static void modularPower(Object exponent, Object modulus, Meter meter) {
    long words = digits(modulus) / DIGITS_PER_WORD + 1;
    meter.spendTicks(times(digits(exponent), times(words, words)));
  }

  /** The digits of the number written out in full, or that a context asks for. */
  static long digits(Object number) {
    long scale = number instanceof BigDecimal decimal ? Math.abs((long) decimal.scale()) : 0;
    return significantDigits(number) + scale;
  }

  private static long significantDigits(Object number) {
    return switch (number) {
      case BigInteger integer -> (long) (integer.bitLength() * DIGITS_PER_BIT) + 1;
      case BigDecimal decimal -> decimal.precision();
      case MathContext context -> context.getPrecision();
      case null, default -> 0;
    };
  }

  private static void heavy(long digits, Meter meter) {
    if (digits > FREE_DIGITS) {
      meter.allocate(bytesOf(digits));
      meter.spendTicks(ticksToMultiply(digits, digits));
    }
  }

  private static long ticksToMultiply(long moreDigits, long fewerDigits) {
    long words = fewerDigits / DIGITS_PER_WORD + 1;
    long passes = Math.min(words, (long) Math.sqrt((double) words * SCHOOLBOOK_WORDS));
    return times(moreDigits / DIGITS_PER_WORD + 1, passes);
  }

  private static long bytesOf(long digits) {
    return digits / DIGITS_PER_WORD * Integer.BYTES;
  }
}
