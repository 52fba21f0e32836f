package baton.engine.scheduler.owner;

import baton.engine.scheduler.common.ActorContext;
import baton.engine.scheduler.common.UnsettledBytes;

/**
 * Bounds the bytes of one owner's objects that requests carry about. Nobody asks a host before
 * bringing it luggage, and all may bring theirs to the same one. So all owners together lend what
 * one host has room for, and a request leaves the rest for its host to fetch. Stale values, replies
 * and continuations share a second such room.
 */
final class LentBytes {

  /** An object this much smaller than a large one costs less than its request does. */
  private static final int UNCOUNTED_FRACTION = 128;

  private final long maxBytes;
  private final int uncountedBytes;
  private final UnsettledBytes peeks = new UnsettledBytes();
  private final UnsettledBytes messages = new UnsettledBytes();
  private long bytes;
  private long settledPosition;

  LentBytes(ActorContext context) {
    maxBytes = context.roomBytes() / context.topology().shardCount();
    uncountedBytes = context.tuning().largeBytes() / UNCOUNTED_FRACTION;
  }

  /** {@code isWide} if the request carries so much already that even a small object counts. */
  boolean hasRoomFor(Home home, boolean isWide) {
    return bytes + peeks.total() <= maxBytes || bytesOf(home, isWide) == 0;
  }

  void lent(Home home, boolean isWide) {
    home.lentBytes = bytesOf(home, isWide);
    bytes += home.lentBytes;
  }

  void ended(Home home) {
    bytes -= home.lentBytes;
  }

  /** A peek is never returned, so it counts until its position is settled. */
  void peeked(Home home, long position, boolean isWide) {
    if (bytesOf(home, isWide) > 0) {
      peeks.add(Math.max(position, settledPosition), bytesOf(home, isWide));
    }
  }

  /** Returns whether there is room for a stale copy of the value, and if so takes that. */
  boolean takesRoomForStale(Home home) {
    return bytesOf(home, false) == 0 || takesRoomForMessage(home.sizeBytes(), settledPosition);
  }

  /**
   * Likewise for a message. It counts until the settled position has risen, and is past that one.
   */
  boolean takesRoomForMessage(int messageBytes, long position) {
    boolean hasRoom = messages.total() <= maxBytes;
    if (hasRoom) {
      messages.add(Math.max(position, settledPosition), messageBytes);
    }
    return hasRoom;
  }

  void settled(long position) {
    settledPosition = position;
    peeks.settled(position);
    messages.settled(position);
  }

  private int bytesOf(Home home, boolean isWide) {
    return (home.sizeBytes() > uncountedBytes ? home.sizeBytes() : 0)
        + (isWide ? ActorContext.BYTES_FOR_A_KEY : 0);
  }
}
