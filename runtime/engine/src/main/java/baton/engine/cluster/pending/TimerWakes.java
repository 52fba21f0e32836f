package baton.engine.cluster.pending;

import baton.engine.batch.SubmissionReply;
import baton.engine.cluster.support.Periodic;
import baton.engine.cluster.support.Telemetry;
import baton.engine.cluster.support.WorkerClock;
import baton.engine.pending.PendingIndex;
import baton.engine.pending.TimeIndex;
import baton.engine.state.Partitions;
import baton.engine.state.StateKey;
import baton.steps.PendingSummary;
import baton.steps.calls.InternalCall;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.Consumer;

/**
 * Submits a wake for each timer that is due. A cursor in each partition moves along the index with
 * the time, so the heap holds only the wakes that are under way or waiting to be retried.
 *
 * <p>Only so many wakes may be under way, and no class of entity may take all of those, or one with
 * very slow wakes would starve the others. The cursor skips what such a class cannot submit, and
 * that class scans again from there when it has room.
 */
final class TimerWakes {
  /**
   * A class's failed wakes beyond this many are forgotten, and found again after the longest
   * backoff.
   */
  private static final int MAX_REMEMBERED_FAILURES = 1 << 16;

  private static final int MAX_ENTRIES_IN_A_TICK = 1 << 14;
  private static final long LATE_MILLIS = 1_000;

  /** A class may have this many times as many wakes under way as there is room left for. */
  private static final int SHARE_OF_ROOM_LEFT = 3;

  /**
   * A class may have this many under way, and more only as its wakes end. Each that runs away is
   * first tried on the threads that all requests share, so thousands would stall everybody.
   */
  static final int FIRST_WINDOW = 128;

  private static final int WINDOW_FOR_AN_ENDED_WAKE = 8;
  private static final long HALF_LIFE_MILLIS = 1_000;

  /** As {@link InternalCallSubmitter#submit}. */
  interface CallSink {
    void submit(InternalCall call, long nowMillis, Consumer<SubmissionReply> callback);
  }

  private static final class Attempt {
    final StateKey name;
    final long dueMillis;
    boolean isSubmitted;
    int failures;
    long retryAt;
    String lastError;

    Attempt(StateKey name, long dueMillis) {
      this.name = name;
      this.dueMillis = dueMillis;
    }
  }

  /** The wakes of one class. */
  private static final class WakeQueue {
    final PriorityQueue<Attempt> retries =
        new PriorityQueue<>(Comparator.comparingLong(attempt -> attempt.retryAt));
    int submittedCount;

    /** The wakes that have ended lately. It halves with each half-life. */
    int endedCount;

    /** By partition, the lowest rank that it had no room for. Null until that first happens. */
    long[] passedOver;

    int nextPlace;
  }

  private final WorkerClock clock;
  private final Telemetry telemetry;
  private final PendingIndex index;
  private final CallSink submitter;
  private final int[] owned;
  private final int maxSubmitted;
  private final Periodic halving;

  /**
   * By partition: every entry of a lower rank has an attempt, or is left to its queue or a sweep.
   */
  private final long[] cursors = new long[Partitions.COUNT];

  private final Map<StateKey, Attempt> attempts = new HashMap<>();
  private final Map<String, WakeQueue> queues = new LinkedHashMap<>();
  private int submittedCount;
  private int nextPlace;
  private int entriesLeft;
  private long sweepAt = WorkerClock.NEVER;

  TimerWakes(
      WorkerClock clock,
      Telemetry telemetry,
      PendingIndex index,
      CallSink submitter,
      int[] owned,
      int maxSubmitted) {
    this.clock = clock;
    this.telemetry = telemetry;
    this.index = index;
    this.submitter = submitter;
    this.owned = owned;
    this.maxSubmitted = maxSubmitted;
    halving = new Periodic(clock);
  }

  void timerSet(StateKey name, long dueMillis) {
    int partition = index.partitionOf(name);
    cursors[partition] = Math.min(cursors[partition], TimeIndex.rankOf(name, dueMillis));
  }

  void tick(long nowMillis) {
    if (clock.now() >= sweepAt) {
      sweepAt = WorkerClock.NEVER;
      Arrays.fill(cursors, 0);
    }
    if (halving.isDue(HALF_LIFE_MILLIS)) {
      queues.values().forEach(queue -> queue.endedCount /= 2);
    }
    queues.forEach(
        (typeName, queue) -> {
          retryWhatIsDue(queue, nowMillis);
          if (queue.passedOver != null) {
            catchUp(typeName, queue, nowMillis);
          }
        });
    entriesLeft = MAX_ENTRIES_IN_A_TICK;
    long toRank = TimeIndex.lastRankAt(nowMillis);
    TimeIndex.Visitor visitor = (name, dueMillis) -> found(name, dueMillis, nowMillis);
    // Partitions take turns a page at a time, until all are up to date or there is no room.
    for (int idle = 0; idle < owned.length && submittedCount < maxSubmitted && entriesLeft > 0; ) {
      int partition = owned[nextPlace];
      nextPlace = (nextPlace + 1) % owned.length;
      if (cursors[partition] <= toRank) {
        cursors[partition] = index.timers().scan(partition, cursors[partition], toRank, visitor);
      }
      idle = cursors[partition] <= toRank ? 0 : idle + 1;
    }
  }

  OverdueWork describe(StateKey name, long dueMillis) {
    Attempt attempt = attempts.get(name);
    return attempt == null || attempt.dueMillis != dueMillis
        ? new OverdueWork(name.toString(), null, null, dueMillis, 0, null)
        : new OverdueWork(
            name.toString(), null, null, dueMillis, attempt.failures, attempt.lastError);
  }

  /**
   * Retries take no more than half of the room, so wakes that always fail cannot keep others out.
   */
  private void retryWhatIsDue(WakeQueue queue, long nowMillis) {
    for (int left = Math.ceilDiv(roomFor(queue), 2);
        left > 0 && !queue.retries.isEmpty() && queue.retries.peek().retryAt <= clock.now();
        left--) {
      retry(queue.retries.remove(), nowMillis);
    }
  }

  private void catchUp(String typeName, WakeQueue queue, long nowMillis) {
    entriesLeft = MAX_ENTRIES_IN_A_TICK;
    long toRank = TimeIndex.lastRankAt(nowMillis);
    TimeIndex.Visitor visitor =
        (name, dueMillis) -> {
          if (name.typeName().equals(typeName)) {
            found(name, dueMillis, nowMillis);
          } else {
            entriesLeft--;
          }
        };
    for (int idle = 0; idle < owned.length && roomFor(queue) > 0 && entriesLeft > 0; ) {
      int partition = owned[queue.nextPlace];
      queue.nextPlace = (queue.nextPlace + 1) % owned.length;
      long fromRank = queue.passedOver[partition];
      if (fromRank <= toRank) {
        queue.passedOver[partition] = TimeIndex.END; // The visitor lowers it if the room runs out.
        long next = index.timers().scan(partition, fromRank, toRank, visitor);
        if (next < cursors[partition]) {
          queue.passedOver[partition] = Math.min(queue.passedOver[partition], next);
        }
      }
      idle = queue.passedOver[partition] <= toRank ? 0 : idle + 1;
    }
  }

  private void found(StateKey name, long dueMillis, long nowMillis) {
    entriesLeft--;
    Attempt known = attempts.get(name);
    if (known != null && (known.isSubmitted || known.dueMillis == dueMillis)) {
      return;
    }
    WakeQueue queue = queueOf(name);
    if (roomFor(queue) > 0) {
      Attempt attempt = new Attempt(name, dueMillis);
      attempts.put(name, attempt);
      submit(attempt, nowMillis);
      return;
    }
    if (queue.passedOver == null) {
      queue.passedOver = new long[Partitions.COUNT];
      Arrays.fill(queue.passedOver, TimeIndex.END);
    }
    int partition = index.partitionOf(name);
    queue.passedOver[partition] =
        Math.min(queue.passedOver[partition], TimeIndex.rankOf(name, dueMillis));
  }

  /** Each wake that it submits also takes one from the room that is left. */
  private int roomFor(WakeQueue queue) {
    int share =
        Math.ceilDiv(
            SHARE_OF_ROOM_LEFT * (maxSubmitted - submittedCount) - queue.submittedCount,
            SHARE_OF_ROOM_LEFT + 1);
    int window = FIRST_WINDOW + WINDOW_FOR_AN_ENDED_WAKE * queue.endedCount;
    return Math.min(share, window - queue.submittedCount);
  }

  private WakeQueue queueOf(StateKey name) {
    return queues.computeIfAbsent(name.typeName(), _ -> new WakeQueue());
  }

  private void retry(Attempt attempt, long nowMillis) {
    if (attempts.get(attempt.name) != attempt) {
      return; // A later setting of the timer has taken its place.
    }
    if (dueMillisOf(attempt.name) == attempt.dueMillis) {
      submit(attempt, nowMillis);
    } else {
      forget(attempt);
    }
  }

  private void submit(Attempt attempt, long nowMillis) {
    attempt.isSubmitted = true;
    submittedCount++;
    queueOf(attempt.name).submittedCount++;
    submitter.submit(
        new InternalCall.Wake(attempt.name.typeName(), attempt.name.key()),
        nowMillis,
        reply -> answered(attempt, reply));
  }

  private void answered(Attempt attempt, SubmissionReply reply) {
    attempt.isSubmitted = false;
    submittedCount--;
    WakeQueue queue = queueOf(attempt.name);
    queue.submittedCount--;
    queue.endedCount++;
    if (reply != null && reply.isGap()) {
      telemetry.count("wakes_not_due", 1);
      forget(attempt);
    } else if (reply != null && reply.status() == SubmissionReply.Status.COMMITTED) {
      telemetry.count("wakes_committed", 1);
      telemetry.count("wakes_late", reply.timeMillis() - attempt.dueMillis > LATE_MILLIS ? 1 : 0);
      forget(attempt);
    } else {
      telemetry.count("wakes_failed", 1);
      failed(attempt, Backoff.errorOf(reply));
    }
  }

  private void failed(Attempt attempt, String error) {
    PriorityQueue<Attempt> retries = queueOf(attempt.name).retries;
    if (dueMillisOf(attempt.name) != attempt.dueMillis) {
      forget(attempt);
    } else if (retries.size() >= MAX_REMEMBERED_FAILURES) {
      attempts.remove(attempt.name);
      sweepAt = Math.min(sweepAt, clock.now() + Backoff.LONGEST_MILLIS);
    } else {
      attempt.lastError = error;
      attempt.retryAt = clock.now() + Backoff.millisAfter(++attempt.failures);
      retries.add(attempt);
    }
  }

  /** The cursor may have passed over the entity's timer while it had this attempt. */
  private void forget(Attempt attempt) {
    attempts.remove(attempt.name);
    long dueMillis = dueMillisOf(attempt.name);
    if (dueMillis != PendingSummary.NONE) {
      timerSet(attempt.name, dueMillis);
    }
  }

  private long dueMillisOf(StateKey name) {
    return PendingSummary.in(index.read(name)).dueMillis();
  }
}
