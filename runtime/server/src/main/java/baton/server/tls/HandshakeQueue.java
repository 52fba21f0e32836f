package baton.server.tls;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Limits TLS handshakes to half of one network thread's time, against denial of service. A step of
 * one costs the server a millisecond or more, and costs nothing for a client that replays a
 * recorded ClientHello. Steps that must wait take turns by their client's address, so a flood
 * delays only those who share its address.
 */
final class HandshakeQueue {
  /** One connection's next step. */
  interface Step {
    void run();

    void refuse();
  }

  interface Timer {
    void schedule(Runnable task, long delayNanos);
  }

  /** A few seconds of work, so the last still ends before its handshake times out. */
  static final int MAX_WAITING = 1_024;

  /** After a quiet time, this much work is done without waiting. */
  static final long BURST_NANOS = 20_000_000;

  private final LongSupplier clock;
  private final Timer timer;

  /** The address whose turn is next comes first. No queue is empty. */
  private final LinkedHashMap<Object, ArrayDeque<Step>> waiting = new LinkedHashMap<>();

  private int waitingCount;
  private boolean isScheduled;

  /** When the thread will have had as much time for other work as it has spent on handshakes. */
  private long paidAtNanos;

  HandshakeQueue(LongSupplier clock, Timer timer) {
    this.clock = clock;
    this.timer = timer;
    paidAtNanos = clock.getAsLong();
  }

  boolean mayRunNow() {
    return waitingCount == 0 && restNanos() <= 0;
  }

  /** Runs work that {@link #mayRunNow} has allowed. */
  void runTimed(Runnable work) {
    long start = clock.getAsLong();
    work.run();
    paidAtNanos = start + Math.max(0, paidAtNanos - start) + 2 * (clock.getAsLong() - start);
  }

  /**
   * A handshake that has begun goes before its address's others, or under overload each would wait
   * once for every step. A full queue refuses the last step of the address that has most.
   */
  void add(Object address, Step step, boolean hasBegun) {
    ArrayDeque<Step> steps = waiting.computeIfAbsent(address, _ -> new ArrayDeque<>());
    if (hasBegun) {
      steps.addFirst(step);
    } else {
      steps.addLast(step);
    }
    if (++waitingCount > MAX_WAITING) {
      var longest =
          Collections.max(waiting.entrySet(), Comparator.comparingInt(it -> it.getValue().size()));
      Step refused = longest.getValue().getLast();
      remove(longest.getKey(), refused);
      refused.refuse();
    }
    scheduleIfNeeded();
  }

  /** Does nothing if the step is not waiting. */
  void remove(Object address, Step step) {
    ArrayDeque<Step> steps = waiting.get(address);
    if (steps != null && steps.removeLastOccurrence(step)) {
      waitingCount--;
      if (steps.isEmpty()) {
        waiting.remove(address);
      }
    }
  }

  private void runNext() {
    isScheduled = false;
    Map.Entry<Object, ArrayDeque<Step>> next = waiting.pollFirstEntry();
    if (next != null) {
      Step step = next.getValue().remove();
      waitingCount--;
      if (!next.getValue().isEmpty()) {
        waiting.put(next.getKey(), next.getValue());
      }
      runTimed(step::run);
    }
    scheduleIfNeeded();
  }

  private void scheduleIfNeeded() {
    if (waitingCount > 0 && !isScheduled) {
      isScheduled = true;
      timer.schedule(this::runNext, Math.max(0, restNanos()));
    }
  }

  private long restNanos() {
    return paidAtNanos - clock.getAsLong() - 2 * BURST_NANOS;
  }
}
