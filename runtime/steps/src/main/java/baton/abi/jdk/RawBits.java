package baton.abi.jdk;

import baton.abi.Replaces;
import baton.abi.values.Context;

/**
 * Replaces the methods that would expose the bits of a NaN. Those depend on the processor and the
 * JIT, and are not kept in stored state.
 */
public final class RawBits {
  private RawBits() {}

  @Replaces(Double.class)
  public static long doubleToRawLongBits(double value) {
    return Double.doubleToRawLongBits(requireNumber(value));
  }

  @Replaces(Float.class)
  public static int floatToRawIntBits(float value) {
    return Float.floatToRawIntBits((float) requireNumber(value));
  }

  @Replaces(Float.class)
  public static short floatToFloat16(float value) {
    return Float.floatToFloat16((float) requireNumber(value));
  }

  private static double requireNumber(double value) {
    if (Double.isNaN(value)) {
      throw Context.current()
          .meter
          .unsupported(
              "the raw bits of a NaN differ between workers. Use doubleToLongBits or floatToIntBits");
    }
    return value;
  }
}
