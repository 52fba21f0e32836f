package baton.engine.cluster.batching;

import baton.engine.batch.Batch;
import baton.engine.batch.IdRules;
import baton.engine.batch.ReplayInput;
import baton.engine.batch.RequestAnswer;
import baton.engine.cluster.admission.AdmissionQueue;
import baton.engine.cluster.format.Payload;
import baton.engine.cluster.port.DelayKind;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.port.Platform;
import baton.engine.cluster.scheduling.Ready;
import baton.engine.cluster.support.Jobs;
import baton.engine.cluster.support.Telemetry;
import baton.engine.cluster.support.WorkerClock;
import baton.engine.cluster.wire.MemberChannel;
import baton.engine.replay.InputReader;
import baton.engine.schedule.BatchResult;
import baton.engine.schedule.BatchScheduler;
import baton.steps.RequestLog;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Feeds the scheduler one batch at a time, in the order that the leader sent them, and holds each
 * batch's replies until it is durable.
 *
 * <p>A worker chooses its sub-batch only when the batch begins. So the sub-batch has the requests
 * that the last batch deferred, and those that have arrived since the leader opened it.
 */
final class BatchQueue {
  private static final int REPLAYS_READ_AHEAD = 4;

  /** No further replay is read while this much is held, since a few workers may read for many. */
  private static final int BYTES_READ_AHEAD = 4 << 20;

  private sealed interface Item {}

  /** Something to do between two batches. */
  private sealed interface Chore extends Item {
    Runnable action();
  }

  private record BetweenBatches(Runnable action) implements Chore {}

  private record Cut(Runnable action) implements Chore {}

  private record NewBatch(long timeMillis, IdRules idRules) implements Item {}

  private static final class LoggedBatches implements Item {
    final BatchMessage.Replay replay;
    long position;
    boolean isReadStarted;

    /** Null until this worker has read its share. */
    ReplayInput input;

    LoggedBatches(BatchMessage.Replay replay) {
      this.replay = replay;
      position = replay.firstPosition();
    }
  }

  private record Answers(
      long endPosition, List<RequestAnswer> answers, List<RequestLog> logs, long settledNanos) {}

  private final long budgetBytes;
  private final WorkerClock clock;
  private final Telemetry telemetry;
  private final Platform platform;
  private final Log log;
  private final Jobs jobs;
  private final MemberChannel channel;
  private final BatchChannel batches;
  private final AdmissionQueue admission;
  private final InputAppender appender;
  private final Consumer<Ready> ready;
  private final ArrayDeque<Item> items = new ArrayDeque<>();
  private final ArrayDeque<Answers> undurable = new ArrayDeque<>();
  private BatchScheduler scheduler;
  private Item running;
  private long runningSinceNanos;
  private RoundTimes roundTimes;
  private long settledPosition;
  private long settledTimeMillis;
  private long durablePosition;
  private long openedNumber;
  private long wantedAfterNumber = -1;
  private int unbegunCount;

  /** Whether a replay has stopped until the leader orders a snapshot. */
  private boolean awaitsCut;

  BatchQueue(
      long budgetBytes,
      WorkerClock clock,
      Telemetry telemetry,
      Platform platform,
      Log log,
      Jobs jobs,
      MemberChannel channel,
      BatchChannel batches,
      AdmissionQueue admission,
      InputAppender appender,
      Consumer<Ready> ready) {
    this.budgetBytes = budgetBytes;
    this.clock = clock;
    this.telemetry = telemetry;
    this.platform = platform;
    this.log = log;
    this.jobs = jobs;
    this.channel = channel;
    this.batches = batches;
    this.admission = admission;
    this.appender = appender;
    this.ready = ready;
  }

  /** Starts running batches, once this worker is restored. Until then they only queue. */
  void go(BatchScheduler restored) {
    scheduler = restored;
    advance();
  }

  void open(BatchMessage.OpenBatch open) {
    openedNumber = open.number();
    unbegunCount++;
    items.add(new NewBatch(open.timeMillis(), open.idRules()));
    advance();
  }

  void replay(BatchMessage.Replay replay) {
    openedNumber++;
    items.add(new LoggedBatches(replay));
    advance();
  }

  void between(Runnable action) {
    items.add(new BetweenBatches(action));
    advance();
  }

  /** Like {@link #between}, but it goes first if a replay has stopped for it. */
  void cut(Runnable action) {
    items.add(new Cut(action));
    advance();
  }

  /** Asks for another batch if this worker has something that none of those opened will take. */
  void wantIfNeeded() {
    if (scheduler != null
        && unbegunCount == 0
        && (admission.queuedCount() > 0 || scheduler.needsBatch())) {
      want(openedNumber);
    }
  }

  /**
   * Asks the leader for a batch, on behalf of this worker or one below it in the tree. Only the
   * first such request after each batch is passed up.
   */
  void want(long afterNumber) {
    if (afterNumber > wantedAfterNumber) {
      wantedAfterNumber = afterNumber;
      batches.sendUp(new BatchMessage.BatchWanted(afterNumber));
    }
  }

  /** Every transaction before this position is committed. It may be zero early in a generation. */
  long durablePosition() {
    return durablePosition;
  }

  /**
   * The end of the last batch that has run, durable or not. Zero until one has in this generation.
   */
  long settledPosition() {
    return settledPosition;
  }

  /** Zero until a batch of this generation has settled. */
  long settledTimeMillis() {
    return settledTimeMillis;
  }

  /** Times the rounds, so that a slow batch can be reported. Only the leader calls it. */
  void roundEnded() {
    roundTimes.ended(clock.realMillis());
  }

  void planned(Batch batch, byte[] logPart) {
    appender.contribute(batch.firstPosition(), false, logPart);
  }

  /** Call {@link #advance} once the scheduler has returned. */
  void settled(BatchResult batchResult) {
    long nanos = clock.monotonicNanos();
    telemetry.count(
        running instanceof NewBatch ? "run_nanos" : "replay_nanos", nanos - runningSinceNanos);
    long count =
        batchResult.endPosition()
            - batchResult.batch().firstPosition()
            - batchResult.totals().skippedPositions();
    if (!roundTimes.isEmpty()) {
      telemetry.took(
          DelayKind.RUN,
          (nanos - runningSinceNanos) / 1_000_000,
          () -> count + " requests in " + roundTimes);
    }
    if (running instanceof NewBatch) {
      telemetry.count("requests_ordered", count);
      appender.contribute(batchResult.batch().firstPosition(), true, batchResult.logPart());
      admission.requeue(batchResult.returned());
      platform.ran(batchResult.answers());
    }
    if (!batchResult.answers().isEmpty() || !batchResult.requestLogs().isEmpty()) {
      undurable.add(
          new Answers(
              batchResult.endPosition(), batchResult.answers(), batchResult.requestLogs(), nanos));
    }
    settledPosition = batchResult.endPosition();
    settledTimeMillis = batchResult.batch().timeMillis();
    if (running instanceof LoggedBatches logged) {
      awaitsCut = batchResult.totals().needsSnapshot();
      logged.position = settledPosition;
      if (settledPosition < logged.replay.endPosition()) {
        items.addFirst(logged);
        if (settledPosition >= logged.input.endPosition()) {
          logged.input = null;
          logged.isReadStarted = false;
        }
      }
    }
    running = null;
    durable(durablePosition);
  }

  void durable(long position) {
    durablePosition = position;
    while (!undurable.isEmpty() && undurable.getFirst().endPosition() <= position) {
      Answers answers = undurable.remove();
      telemetry.count("sub_batches_answered", 1);
      telemetry.count("durability_wait_nanos", clock.monotonicNanos() - answers.settledNanos());
      ready.accept(new Ready.Answered(answers.answers(), answers.logs()));
    }
  }

  /** Begins at most one batch, so that other events get their turn. */
  void advance() {
    readAhead();
    if (scheduler == null || running != null) {
      return;
    }
    if (awaitsCut) {
      Optional<Item> cut = items.stream().filter(Cut.class::isInstance).findFirst();
      if (cut.isEmpty()) {
        return;
      }
      awaitsCut = false;
      items.remove(cut.get());
      items.addFirst(cut.get());
    }
    while (items.peek() instanceof Chore chore) {
      items.remove();
      chore.action().run();
    }
    if (items.peek() instanceof NewBatch(long timeMillis, IdRules idRules)) {
      begin();
      unbegunCount--;
      scheduler.begin(timeMillis, idRules, admission::take);
    } else if (items.peek() instanceof LoggedBatches logged && logged.input != null) {
      begin();
      readAhead();
      scheduler.replay(
          logged.replay.batches(), logged.position, logged.replay.endPosition(), logged.input);
    }
  }

  private void begin() {
    running = items.remove();
    runningSinceNanos = clock.monotonicNanos();
    roundTimes = new RoundTimes(clock.realMillis());
  }

  private void readAhead() {
    int seen = 0;
    long bytes = running instanceof LoggedBatches logged ? bytesToRead(logged) : 0;
    for (Item item : items) {
      if (seen++ == REPLAYS_READ_AHEAD || bytes > BYTES_READ_AHEAD) {
        break;
      }
      if (item instanceof LoggedBatches logged) {
        bytes += bytesToRead(logged);
        if (!logged.isReadStarted) {
          read(logged);
        }
      }
    }
  }

  /** About this worker's share. */
  private long bytesToRead(LoggedBatches logged) {
    return logged.replay.parts().stream().mapToLong(InputReader::bytesInTheLog).sum()
        / channel.roster().size();
  }

  /**
   * Reads this worker's share of the logged batches. The shares rotate, so that small batches are
   * not all read by one worker.
   */
  private void read(LoggedBatches logged) {
    logged.isReadStarted = true;
    List<Payload> all = logged.replay.parts();
    long workers = channel.roster().size();
    long place = Math.floorMod(channel.self() + logged.replay.endPosition(), workers);
    List<Payload> own =
        all.subList(
            (int) (all.size() * place / workers), (int) (all.size() * (place + 1) / workers));
    long firstPosition = logged.position;
    long endPosition = logged.replay.endPosition();
    if (own.isEmpty()) {
      logged.input = new ReplayInput(firstPosition, endPosition, budgetBytes);
      return;
    }
    jobs.insist(
        _ -> InputReader.read(log, own, firstPosition, endPosition, budgetBytes),
        input -> {
          logged.input = input;
          advance();
        });
  }
}
