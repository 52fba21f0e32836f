package baton.engine.async.owner;

import baton.engine.async.common.AsyncContext;
import baton.engine.async.common.UnsettledBytes;

/**
 * Bounds the bytes of one owner's objects that requests carry about. Nobody asks a host before
 * bringing it luggage, and all may bring theirs to the same one. So all owners together lend what
 * one host has room for, and a request leaves the rest for its host to fetch.
 */
final class LentBytes {

  /** An object this much smaller than a large one costs less than its request does. */
  private static final int UNCOUNTED_FRACTION = 128;

  private final long maxBytes;
  private final int uncountedBytes;
  private final UnsettledBytes peeks = new UnsettledBytes();
  private long bytes;

  LentBytes(AsyncContext context) {
    maxBytes = context.roomBytes() / context.topology().shardCount();
    uncountedBytes = context.tuning().largeBytes() / UNCOUNTED_FRACTION;
  }

  boolean hasRoomFor(Home home) {
    return bytes + peeks.total() <= maxBytes || bytesOf(home) == 0;
  }

  void lent(Home home) {
    bytes += bytesOf(home);
  }

  /** Call it before the home gets another value. */
  void ended(Home home) {
    bytes -= bytesOf(home);
  }

  /** A peek is never returned, so it counts until its position is settled. */
  void peeked(Home home, long position) {
    if (bytesOf(home) > 0) {
      peeks.add(position, bytesOf(home));
    }
  }

  void settled(long position) {
    peeks.settled(position);
  }

  private int bytesOf(Home home) {
    return home.sizeBytes() > uncountedBytes ? home.sizeBytes() : 0;
  }
}
