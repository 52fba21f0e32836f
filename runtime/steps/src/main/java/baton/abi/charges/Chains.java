package baton.abi.charges;

import baton.abi.jar.Loading;
import baton.abi.meter.ChainLengths;
import baton.abi.meter.Meter;
import java.io.BufferedReader;
import java.io.FilterInputStream;
import java.io.FilterOutputStream;
import java.lang.reflect.Modifier;
import java.util.Arrays;

/**
 * Counts the links in chains that the JDK builds: stages of a stream, and functions, collectors and
 * iterators made from others. Using a chain takes a frame for each link, so a long one would
 * overflow the stack at a point that depends on the JIT. No such chain can be stored or sent, so
 * the runner that saw it made is the only one that needs its length.
 */
public final class Chains {
  /** An object with no fields holds no other, and may be one that all transactions share. */
  private static final ClassValue<Boolean> HAS_FIELDS =
      new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
          return Arrays.stream(type.getDeclaredFields())
                  .anyMatch(field -> !Modifier.isStatic(field.getModifiers()))
              || (type.getSuperclass() != null && get(type.getSuperclass()));
        }
      };

  private Chains() {}

  /** Notes that using {@code whole} uses {@code part}. */
  public static void link(Object whole, Object part, Meter meter) {
    if (isOfTheJdk(whole) && HAS_FIELDS.get(whole.getClass())) {
      ChainLengths.Extent extent = meter.chains.extend(whole, part);
      meter.noteChain(extent.length());
      meter.noteChainSize(extent.size());
    }
  }

  /**
   * Called before a stream or a reader is wrapped around another. Each wrapper adds a frame to
   * every read, so a request may not wrap one that is itself a wrapper.
   */
  public static void wrapped(Object part, Meter meter) {
    boolean isWrapper =
        part instanceof FilterInputStream
            || part instanceof FilterOutputStream
            || part instanceof BufferedReader;
    if (isWrapper && !Loading.isUnderWay()) {
      throw meter.unsupported("a stream is wrapped around another of its kind");
    }
  }

  public static boolean isOfTheJdk(Object value) {
    return value != null && value.getClass().getClassLoader() == null;
  }
}
