package baton.engine.scheduler.origin;

import static baton.engine.scheduler.common.Invariants.require;

import baton.engine.batch.ClientRequest;
import baton.engine.batch.RequestAnswer;
import baton.engine.batch.SubmissionReply;
import baton.engine.scheduler.common.SchedulerCounter;
import baton.engine.scheduler.common.SchedulerCounters;
import baton.engine.scheduler.wire.ActorMessage;
import baton.engine.waits.HostWait;
import baton.engine.waits.RequestTimes;
import baton.engine.waits.WaitStage;
import baton.steps.RequestLog;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongRBTreeSet;
import java.util.ArrayList;
import java.util.List;

/**
 * Keeps each answer until the manifest of its own batch is committed. That goes for reads, stored
 * replies and refusals too. Otherwise a generation that has been deposed could serve stale ones.
 */
final class HeldAnswers {
  private record Held(
      ClientRequest client,
      SubmissionReply reply,
      RequestLog log,
      long admittedNanos,
      long sinceNanos,
      HostWait hostWait) {
    int bytes() {
      return reply == null ? 0 : reply.body().length;
    }

    RequestAnswer answerAt(long nowNanos) {
      RequestTimes times = new RequestTimes(admittedNanos, sinceNanos, nowNanos, hostWait);
      return new RequestAnswer(client, reply == null ? null : reply.withTimes(times));
    }
  }

  private final SchedulerCounters counters;
  private final Long2ObjectOpenHashMap<List<Held>> byBatchPosition = new Long2ObjectOpenHashMap<>();

  /** A result may arrive after the word of its commit. */
  private final LongRBTreeSet committedAboveSettled = new LongRBTreeSet();

  private List<RequestAnswer> answers = new ArrayList<>();
  private List<RequestLog> logs = new ArrayList<>();
  private long settledPosition;
  private int count;
  private long bytes;
  private long nowNanos;

  HeldAnswers(long firstPosition, SchedulerCounters counters) {
    settledPosition = firstPosition;
    this.counters = counters;
  }

  void setClock(long monotonicNanos) {
    nowNanos = monotonicNanos;
  }

  long settledPosition() {
    return settledPosition;
  }

  /** A snapshot at or above this position holds every batch that is known to be committed. */
  long positionAfterCommitted() {
    return committedAboveSettled.isEmpty() ? settledPosition : committedAboveSettled.lastLong() + 1;
  }

  int unsettledCount() {
    return committedAboveSettled.size();
  }

  int count() {
    return count;
  }

  long bytes() {
    return bytes;
  }

  void add(long batchPosition, OpenRequest request, SubmissionReply reply, RequestLog log) {
    Held held =
        new Held(request.client, reply, log, request.admittedNanos, nowNanos, request.hostWait);
    count++;
    bytes += held.bytes();
    if (isCommitted(batchPosition)) {
      release(batchPosition, held);
    } else {
      byBatchPosition.computeIfAbsent(batchPosition, _ -> new ArrayList<>()).add(held);
    }
  }

  /** Tells its client to retry. That says nothing of the state, so it waits for no manifest. */
  void handBack(OpenRequest request) {
    answers.add(new RequestAnswer(request.client, null));
  }

  boolean hasAnswers() {
    return !answers.isEmpty();
  }

  void committed(ActorMessage.Committed committed) {
    require(committed.settledPosition() >= settledPosition, "the settled position only rises");
    settledPosition = committed.settledPosition();
    for (long batchPosition : committed.batchPositions()) {
      committedAboveSettled.add(batchPosition);
      if (byBatchPosition.remove(batchPosition) instanceof List<Held> released) {
        released.forEach(held -> release(batchPosition, held));
      }
    }
    while (!committedAboveSettled.isEmpty()
        && committedAboveSettled.firstLong() < settledPosition) {
      committedAboveSettled.remove(committedAboveSettled.firstLong());
    }
  }

  List<RequestAnswer> takeAnswers() {
    List<RequestAnswer> taken = answers;
    answers = new ArrayList<>();
    return taken;
  }

  List<RequestLog> takeLogs() {
    List<RequestLog> taken = logs;
    logs = new ArrayList<>();
    return taken;
  }

  /** A batch in which anything has run is never void within its generation. */
  private boolean isCommitted(long batchPosition) {
    return batchPosition < settledPosition || committedAboveSettled.contains(batchPosition);
  }

  private void release(long batchPosition, Held held) {
    counters.incrementIf(batchPosition >= settledPosition, SchedulerCounter.ANSWERS_OUT_OF_ORDER);
    counters.times().add(WaitStage.COMMIT, nowNanos - held.sinceNanos, 1);
    count--;
    bytes -= held.bytes();
    answers.add(held.answerAt(nowNanos));
    if (!held.log.lines().isEmpty()) {
      logs.add(held.log);
    }
  }
}
