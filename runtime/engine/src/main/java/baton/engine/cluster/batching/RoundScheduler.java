package baton.engine.cluster.batching;

import baton.engine.batch.Batch;
import baton.engine.cluster.control.ControlLogState;
import baton.engine.cluster.control.ControlLogWriter;
import baton.engine.cluster.control.StreamOffsets;
import baton.engine.cluster.layout.BroadcastTree;
import baton.engine.cluster.port.CrashMarkers;
import baton.engine.cluster.port.Job;
import baton.engine.cluster.port.Platform;
import baton.engine.cluster.scheduling.Ordering;
import baton.engine.cluster.scheduling.Ready;
import baton.engine.cluster.scheduling.Scheduler;
import baton.engine.cluster.scheduling.SchedulerContext;
import baton.engine.cluster.scheduling.SchedulerMetrics;
import baton.engine.cluster.scheduling.SchedulerProgress;
import baton.engine.cluster.settings.Settings;
import baton.engine.cluster.support.ClusterClock;
import baton.engine.cluster.wire.MemberChannel;
import baton.engine.cluster.wire.Message;
import baton.engine.run.CrashMarker;
import baton.engine.run.RehearsalLane;
import baton.engine.run.SpareThreads;
import baton.engine.run.VisitFailure;
import baton.engine.schedule.BatchResult;
import baton.engine.schedule.BatchScheduler;
import baton.engine.schedule.metrics.SchedulerCounter;
import baton.engine.schedule.metrics.SchedulerCounters;
import baton.steps.program.Program;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The scheduler in which all workers run one batch at a time, in rounds. This class connects its
 * parts to each other and to the generation.
 */
public final class RoundScheduler implements Scheduler {
  // The kinds of packet. Those of rounds are large and many, so they are not wrapped again.
  private static final int ROUND = 0;
  private static final int BATCH_MESSAGE = 1;

  /** How many times {@code maxUncutBytes} a replay lets the changes in memory grow to. */
  private static final int FULL_FACTOR = 4;

  private static final List<String> COUNTER_NAMES =
      Stream.of(SchedulerCounter.values())
          .map(counter -> counter.name().toLowerCase(Locale.ROOT))
          .toList();

  private final SchedulerContext context;
  private final Settings settings;
  private final Platform platform;
  private final MemberChannel channel;
  private final Consumer<Ready> ready;
  private final BatchChannel batches = new Batches();
  private final InputAppender appender;
  private final BatchQueue batchQueue;

  /** Null until this worker is restored. */
  private BatchScheduler scheduler;

  /** Null on every worker but the leader. */
  private Sequencer sequencer;

  private long replayStuckAt;
  private boolean isServing;
  private boolean isClosed;

  public RoundScheduler(SchedulerContext context) {
    this.context = context;
    settings = context.settings();
    platform = context.ports().platform();
    channel = context.channel();
    ready = context.ready();
    appender = new InputAppender(context, batches);
    batchQueue =
        new BatchQueue(
            settings.tuning().budgetBytes(),
            context.clock(),
            context.telemetry(),
            platform,
            context.ports().log(),
            context.jobs(),
            channel,
            batches,
            context.admission(),
            appender,
            ready);
  }

  @Override
  public void restored(Program program) {
    scheduler =
        new BatchScheduler(
            settings.tuning(),
            program,
            channel.roster().placement(),
            channel.self(),
            context.ports().disk(),
            context.snapshot().fingerprintKey(),
            new Callbacks());
  }

  @Override
  public void start() {
    batchQueue.go(scheduler);
  }

  @Override
  public void submit() {
    batchQueue.wantIfNeeded();
  }

  @Override
  public void receive(int from, Message.Packet packet) {
    if (packet.kind() == ROUND) {
      scheduler.receive(packet.bytes());
    } else {
      handle(BatchMessage.CODEC.decode(packet.bytes()));
    }
  }

  @Override
  public void tick() {
    appender.tick();
  }

  @Override
  public void stored() {
    scheduler.stored();
  }

  @Override
  public void allowHeavyRequests(boolean allowed) {
    scheduler.allowHeavyRequests(allowed);
  }

  @Override
  public SchedulerProgress progress() {
    return new SchedulerProgress(
        batchQueue.settledPosition(),
        batchQueue.settledTimeMillis(),
        batchQueue.durablePosition(),
        isServing ? scheduler.timeMillis() : 0,
        replayStuckAt);
  }

  @Override
  public SchedulerMetrics metrics() {
    SchedulerCounters counters = scheduler == null ? new SchedulerCounters() : scheduler.counters();
    Map<String, Long> totals = new HashMap<>();
    if (scheduler != null) {
      for (SchedulerCounter counter : SchedulerCounter.values()) {
        totals.put(COUNTER_NAMES.get(counter.ordinal()), counters.get(counter));
      }
    }
    return new SchedulerMetrics(
        totals,
        Map.of(
            "continuations_in_flight",
            counters.continuationsInFlight(),
            "most_attempts",
            (long) counters.mostAttempts(),
            "longest_deferral_millis",
            counters.longestDeferralNanos() / 1_000_000),
        counters.hottestKeys(),
        Map.copyOf(counters.deferralsByWorkflow()));
  }

  @Override
  public Ordering lead(
      ControlLogWriter controlLog,
      StreamOffsets streamOffsets,
      ControlLogState logState,
      ClusterClock clusterClock) {
    sequencer = new Sequencer(context, batches, controlLog, streamOffsets, logState, clusterClock);
    return sequencer;
  }

  @Override
  public void close() {
    isClosed = true;
    if (scheduler != null) {
      scheduler.discard();
    }
  }

  private void handle(BatchMessage message) {
    if (message instanceof BatchMessage.Broadcast) {
      Message.Packet packet = packetOf(message);
      channel.children().forEach(child -> channel.send(child, packet));
    }
    switch (message) {
      case BatchMessage.BatchWanted(long afterNumber) -> batchQueue.want(afterNumber);
      case BatchMessage.OpenBatch open -> {
        ready.accept(new Ready.Time(open.timeMillis()));
        batchQueue.open(open);
      }
      case BatchMessage.InputPart inputPart -> appender.collect(inputPart);
      case BatchMessage.Logged logged -> batches.sendUp(logged);
      case BatchMessage.Durable(long position) -> batchQueue.durable(position);
      case BatchMessage.Replay replay -> batchQueue.replay(replay);
      case BatchMessage.StartServing(Batch first) -> batchQueue.between(() -> serve(first));
      case BatchMessage.CutSnapshot(long number) ->
          batchQueue.cut(() -> ready.accept(new Ready.Cut(number, scheduler.cut())));
    }
  }

  private void handleAsLeader(BatchMessage message) {
    switch (message) {
      case BatchMessage.BatchWanted(long afterNumber) -> sequencer.wanted(afterNumber);
      case BatchMessage.Logged logged -> sequencer.logged(logged);
      default -> throw new IllegalStateException("not for the leader: " + message);
    }
  }

  private void serve(Batch first) {
    scheduler.serve(first, context.admission().maxSubBatchSize());
    isServing = true;
    ready.accept(new Ready.Serving(first.firstPosition(), scheduler.pending()));
  }

  private static Message.Packet packetOf(BatchMessage message) {
    return new Message.Packet(BATCH_MESSAGE, BatchMessage.CODEC.encode(message));
  }

  private Job jobOf(Supplier<Runnable> work) {
    return () -> unlessClosed(work.get());
  }

  private void defer(Runnable event) {
    context.deferred().add(unlessClosed(event));
  }

  private Runnable unlessClosed(Runnable event) {
    return () -> {
      if (!isClosed) {
        event.run();
      }
    };
  }

  private final class Batches implements BatchChannel {
    @Override
    public void send(int worker, BatchMessage message) {
      if (worker == channel.self()) {
        defer(() -> handle(message));
      } else {
        channel.send(worker, packetOf(message));
      }
    }

    @Override
    public void sendUp(BatchMessage message) {
      if (channel.self() == BroadcastTree.LEADER) {
        defer(() -> handleAsLeader(message));
      } else {
        send(channel.tree().parentOf(channel.self()), message);
      }
    }
  }

  private final class Callbacks implements BatchScheduler.Callbacks {
    @Override
    public void send(int worker, byte[] packet) {
      channel.send(worker, new Message.Packet(ROUND, packet));
    }

    @Override
    public void closing() {
      if (sequencer != null) {
        sequencer.closing();
      }
    }

    @Override
    public void planned(Batch batch, byte[] logPart) {
      batchQueue.planned(batch, logPart);
    }

    @Override
    public boolean servesOthers() {
      return channel.tree().appenderOf(channel.self()) == channel.self();
    }

    @Override
    public void roundEnded() {
      replayStuckAt = context.clock().now() + settings.membership().stuckMillis();
      if (sequencer != null) {
        batchQueue.roundEnded();
      }
    }

    @Override
    public void after(long nanos, Runnable event) {
      context.jobs().after(nanos, event);
    }

    @Override
    public long monotonicNanos() {
      return context.clock().monotonicNanos();
    }

    @Override
    public int spareThreadCount() {
      return platform.spareThreadCount();
    }

    @Override
    public void runAll(int taskCount, SpareThreads.Task task) {
      platform.runAll(taskCount, task);
    }

    @Override
    public boolean needsSnapshot() {
      return scheduler.uncutBytes() > settings.snapshots().maxUncutBytes();
    }

    @Override
    public boolean isFullOfChanges() {
      return scheduler.unstoredBytes() / FULL_FACTOR > settings.snapshots().maxUncutBytes();
    }

    @Override
    public void run(RehearsalLane lane, Supplier<Runnable> work) {
      platform.rehearse(lane, jobOf(work));
    }

    @Override
    public void runForReplay(Supplier<Runnable> work) {
      platform.replay(jobOf(work));
    }

    @Override
    public CrashMarker marker() {
      return platform.markers().noteOf(CrashMarkers.WORKER_THREAD, channel.roster().generation());
    }

    @Override
    public CrashMarker marker(RehearsalLane lane) {
      return platform.markers().noteOf(CrashMarkers.threadOf(lane), channel.roster().generation());
    }

    @Override
    public void failed(VisitFailure failure) {
      ready.accept(new Ready.Failed(failure));
    }

    @Override
    public void settled(BatchResult batchResult) {
      if (sequencer != null) {
        sequencer.settled(batchResult);
        ready.accept(new Ready.Ran());
      }
      batchQueue.settled(batchResult);
      defer(batchQueue::advance);
    }
  }
}
