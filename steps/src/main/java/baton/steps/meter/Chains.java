package baton.steps.meter;

import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.stream.BaseStream;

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

  /** The keys are the JDK's own objects, which are equal only to themselves. */
  private final Map<Object, Integer> lengths = new WeakHashMap<>();

  /** The newest link is mostly the next to be extended, and then never enters the table. */
  private Object newest;

  private int newestLength;

  Chains() {}

  /** Notes that using {@code whole} uses {@code part}. */
  public static void link(Object whole, Object part, Meter meter) {
    if (isOfTheJdk(whole) && HAS_FIELDS.get(whole.getClass())) {
      meter.noteChain(meter.chains.extend(whole, part));
    }
  }

  private int extend(Object whole, Object part) {
    int length = lengthOf(part) + 1;
    if (whole == newest) {
      newestLength = Math.max(newestLength, length);
      return newestLength;
    }
    // A stream can be extended only once, so nobody will ask about it again.
    if (newest != null && !(newest == part && part instanceof BaseStream)) {
      lengths.put(newest, newestLength);
    }
    newest = whole;
    newestLength = length;
    return length;
  }

  private int lengthOf(Object part) {
    if (!isOfTheJdk(part)) {
      return 0;
    }
    return part == newest ? newestLength : lengths.getOrDefault(part, 0);
  }

  public static boolean isOfTheJdk(Object value) {
    return value != null && value.getClass().getClassLoader() == null;
  }
}
