package baton.engine.scheduler.origin;

import baton.engine.scheduler.common.ActorContext;
import baton.engine.scheduler.common.UncommittedBytes;
import baton.engine.scheduler.wire.ActorMessage;
import java.util.ArrayDeque;

/**
 * A heuristic: lets only so many of one workflow's requests set out as there is memory for, going
 * by the keys and replies of those before them. More would find no room on their way, and end up at
 * a slow host, where each key costs several times as much. Its gain is in journal page 266.
 */
final class WorkflowRoom {
  private static final int MEAN_OF_THE_LAST = 16;

  /** The rest is for other workflows, and for requests that are wider than usual. */
  private static final int ROOM_PERCENT = 75;

  /** So many set out before the first has shown what they take. */
  private static final int FIRST_COUNT = 16;

  private final long maxBytes;

  /** The origin's window bounds them. */
  private final ArrayDeque<OpenRequest> waiting = new ArrayDeque<>(0);

  private final RunningMean keyBytes = new RunningMean(MEAN_OF_THE_LAST);
  private final RunningMean replyBytes = new RunningMean(MEAN_OF_THE_LAST);
  private long expectedBytes;
  private long underWayBytes;
  private final UncommittedBytes uncommitted = new UncommittedBytes();

  WorkflowRoom(long roomBytes) {
    maxBytes = roomBytes * ROOM_PERCENT / 100;
    expectedBytes = maxBytes / FIRST_COUNT;
  }

  /** Returns whether the request may set out now. Otherwise {@link #next} will return it. */
  boolean admits(OpenRequest request) {
    if (!waiting.isEmpty() || !hasRoom()) {
      waiting.add(request);
      return false;
    }
    reserve(request);
    return true;
  }

  boolean hasUncommitted() {
    return uncommitted.total() > 0;
  }

  /** Returns a request that may set out now, or null. */
  OpenRequest next() {
    return waiting.isEmpty() || !hasRoom() ? null : reserve(waiting.remove());
  }

  /** Owners go on counting what a request that stood has read, so it keeps its room for now. */
  void stood(OpenRequest request, long batchPosition, int keyCount) {
    foundKeys(keyCount);
    if (request.reservedBytes > 0) {
      uncommitted.add(batchPosition, request.reservedBytes);
    }
  }

  void committed(ActorMessage.Committed committed) {
    uncommitted.committed(committed);
  }

  /** The request has run, or waits where it takes no room. */
  void release(OpenRequest request) {
    underWayBytes -= request.reservedBytes;
    request.reservedBytes = 0;
    expectedBytes = (long) (keyBytes.value() + replyBytes.value());
  }

  void foundKeys(int count) {
    keyBytes.add(
        (double) ActorContext.BYTES_FOR_A_KEY
            * Math.max(0, count - ActorContext.MAX_UNCOUNTED_KEYS));
  }

  void replied(int bytes) {
    replyBytes.add(Math.max(0, bytes - ActorContext.MIN_COUNTED_MESSAGE_BYTES));
  }

  private boolean hasRoom() {
    long bytes = underWayBytes + uncommitted.total();
    return bytes == 0 || expectedBytes == 0 || bytes + expectedBytes <= maxBytes;
  }

  private OpenRequest reserve(OpenRequest request) {
    request.reservedBytes = expectedBytes;
    underWayBytes += expectedBytes;
    return request;
  }
}
