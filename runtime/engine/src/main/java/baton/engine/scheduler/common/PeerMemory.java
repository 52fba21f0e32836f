package baton.engine.scheduler.common;

import java.util.OptionalInt;

/**
 * How the memory of the other workers compares with this one's.
 *
 * @param largerHost a slow host with clearly more, if there is one
 * @param lacksLargestWorker whether a worker with clearly more than any member is away
 * @param smallerHeapBytes the smallest member's heap if it is clearly below this one's, or else
 *     {@link #NONE_SMALLER}
 */
public record PeerMemory(
    OptionalInt largerHost, boolean lacksLargestWorker, long smallerHeapBytes) {
  public static final long NONE_SMALLER = Long.MAX_VALUE;
  public static final PeerMemory EQUAL = new PeerMemory(OptionalInt.empty(), false, NONE_SMALLER);

  public static PeerMemory below(int largerHost) {
    return new PeerMemory(OptionalInt.of(largerHost), false, NONE_SMALLER);
  }

  /**
   * How much one request may have asked for and not got. An owner sends all of that at once, and
   * closes a connection on which a quarter of its heap is unsent. A host fetches for a few at once.
   */
  public long maxAwaitedBytes() {
    return smallerHeapBytes / 32;
  }

  /** How much one request may change at one owner, which holds that until a snapshot. */
  public long maxWrittenBytes() {
    return smallerHeapBytes / 16 * 9;
  }
}
