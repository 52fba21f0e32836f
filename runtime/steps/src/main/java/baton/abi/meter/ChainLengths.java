package baton.abi.meter;

import java.util.Map;
import java.util.WeakHashMap;
import java.util.stream.BaseStream;

/**
 * Remembers how long each of the JDK's chains is: a stream with its stages, or a function that was
 * composed from others. The JDK's objects have no field for that, so it is kept beside them.
 */
public final class ChainLengths {
  /**
   * @param length the longest path through a chain, which is how deep the stack gets when it is
   *     used
   * @param size how many of its functions one use may run
   */
  public record Extent(int length, int size) {}

  private static final Extent NONE = new Extent(0, 0);

  /** The keys are the JDK's own objects, which are equal only to themselves. */
  private final Map<Object, Extent> extents = new WeakHashMap<>();

  /**
   * The chain that was last extended. It is usually the next to be extended too, and then never has
   * to enter the table.
   */
  private Object newest;

  private Extent newestExtent;

  ChainLengths() {}

  /** Notes that using {@code whole} uses {@code part}, and returns the new extent of the whole. */
  public Extent extend(Object whole, Object part) {
    Extent added = extentOf(part);
    Extent before = whole == newest ? newestExtent : NONE;
    // A stream can be extended only once, so nobody will ask about it again.
    if (whole != newest && newest != null && !(newest == part && part instanceof BaseStream)) {
      extents.put(newest, newestExtent);
    }
    // An element passes through only one of the streams that were joined.
    int size =
        part instanceof BaseStream
            ? Math.max(before.size, added.size + 1)
            : Math.max(before.size, 1) + added.size;
    newest = whole;
    newestExtent = new Extent(Math.max(before.length, added.length + 1), size);
    return newestExtent;
  }

  private Extent extentOf(Object part) {
    if (part == null || part.getClass().getClassLoader() != null) {
      return NONE;
    }
    return part == newest ? newestExtent : extents.getOrDefault(part, NONE);
  }
}
