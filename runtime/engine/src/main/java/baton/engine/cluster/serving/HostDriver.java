package baton.engine.cluster.serving;

import baton.engine.cluster.port.Platform;
import baton.engine.run.CrashMarker;
import baton.engine.run.HostKind;
import baton.engine.run.KeptWork;
import baton.engine.run.VisitFailure;
import baton.engine.scheduler.common.ActorContext;
import baton.engine.scheduler.common.SchedulerCounters;
import baton.engine.scheduler.host.Contention;
import baton.engine.scheduler.host.HostEncoder;
import baton.engine.scheduler.wire.Envelope;
import baton.engine.scheduler.wire.Topology;
import baton.engine.waits.StageTimes;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * The worker's end of a {@link HostPipeline}. It gathers a host's envelopes, hands them over in
 * deliveries, and passes on what comes back. Only the worker's thread may call it.
 *
 * <p>A quiet host does all the work for a delivery on its own thread, which takes one wake-up. The
 * busiest host bounds the whole cluster, so other threads relieve a busy one.
 */
final class HostDriver implements HostPipeline.Listener {
  private static final int MAX_WAITING_COMMITS = 256;
  private static final int MAX_RELIEVED_DELIVERIES = 16;

  /** Is told on the worker's thread what the host has produced. */
  interface Results {
    void encoded(HostEncoder.Output output);

    void failed(VisitFailure failure);

    /** The host's thread cannot keep up. It says so once in each period while that lasts. */
    void hasBacklog();
  }

  private final Platform platform;
  private final long minPipelinedBytes;
  private final Results results;
  private final HostPipeline pipeline;
  private final HostLoad load;
  private final StageTimes times = new StageTimes();
  private final int sequencer;
  private final boolean isSlow;

  private final List<Envelope> inbox = new ArrayList<>();
  private List<Envelope> urgent = new ArrayList<>();

  /** The words of manifests. They go with the next delivery, since they are seldom worth one. */
  private final List<Envelope> commits = new ArrayList<>();

  private boolean awaitsCommit;
  private boolean hasTurn = true;
  private long wakeAtNanos = ActorContext.NEVER;
  private long inboxBytes;
  private long untoldNanos;
  private double fullness;
  private long nextBacklogNanos = Long.MIN_VALUE;

  /** Those that no turn of the host has reported yet. */
  private int deliveryCount;

  private boolean isRelieved;

  HostDriver(
      ActorContext context,
      int address,
      Platform platform,
      HostKind kind,
      CrashMarker marker,
      long minPipelinedBytes,
      Results results) {
    this.minPipelinedBytes = minPipelinedBytes;
    this.platform = platform;
    this.results = results;
    sequencer = context.topology().sequencer();
    isSlow = context.topology().isSlowHost(address);
    load = new HostLoad(platform.monotonicNanos());
    pipeline = new HostPipeline(context, address, platform, kind, marker, this);
  }

  void receive(Envelope envelope) {
    if (envelope.to() == Topology.EVERY_ACTOR) {
      commits.add(envelope);
    } else if (envelope.from() == sequencer) {
      urgent.add(envelope);
    } else if (envelope.isHurried()) {
      Overtaking.add(envelope, inbox, urgent);
    } else {
      inbox.add(envelope);
      inboxBytes += envelope.bytes().length();
    }
  }

  /**
   * Lets one more delivery take all that has come. Others take only what is hurried or from the
   * sequencer.
   */
  void beginTurn() {
    hasTurn = true;
  }

  /** Makes a delivery if one is due, and returns when to be called again at the latest. */
  long advance(long nowNanos, boolean allowsHeavy) {
    boolean takesAll = hasTurn && !inbox.isEmpty();
    boolean isDue =
        takesAll
            || !urgent.isEmpty()
            || commits.size() > (awaitsCommit ? 0 : MAX_WAITING_COMMITS)
            || (deliveryCount == 0 && wakeAtNanos <= nowNanos);
    if (isDue && deliveryCount < (isRelieved ? MAX_RELIEVED_DELIVERIES : 1)) {
      List<Envelope> envelopes = takeUrgent();
      if (takesAll) {
        // The decoder has state, so it changes threads only while it has no delivery.
        isRelieved = deliveryCount > 0 || (!isSlow && needsRelief(nowNanos));
        envelopes.addAll(inbox);
        inbox.clear();
        inboxBytes = 0;
        hasTurn = false;
      }
      deliveryCount++;
      pipeline.deliver(new HostPipeline.Delivery(envelopes, nowNanos, allowsHeavy, isRelieved));
    }
    return deliveryCount > 0 ? ActorContext.NEVER : wakeAtNanos;
  }

  /**
   * The share of its thread's time in the period that has just ended, or of its memory if that is
   * greater. A run that is longer than a period counts in the next ones.
   */
  double takeLoad(long periodNanos) {
    long workedNanos = Math.min(untoldNanos, periodNanos);
    untoldNanos -= workedNanos;
    return Math.max((double) workedNanos / periodNanos, Math.min(1, fullness));
  }

  /** While the host works, they may lag a little. */
  SchedulerCounters counters() {
    return pipeline.counters();
  }

  void addCountersTo(Map<String, Long> totals) {
    counters().addTo(totals);
    times.addTo(totals);
  }

  Contention.Report contention() {
    return pipeline.contention();
  }

  /** See {@link HostPipeline#handOver}. */
  void handOver(Consumer<Optional<KeptWork>> done) {
    pipeline.handOver(done);
  }

  void close() {
    pipeline.close();
  }

  @Override
  public void sealed(List<Envelope> seals) {
    results.encoded(new HostEncoder.Output(seals, List.of()));
  }

  @Override
  public void turnEnded(HostPipeline.Turn turn, HostEncoder.Output output) {
    long nowNanos = platform.monotonicNanos();
    deliveryCount -= turn.deliveryCount();
    wakeAtNanos = turn.wakeAtNanos();
    awaitsCommit = turn.awaitsCommit();
    load.worked(turn.workedNanos());
    untoldNanos += turn.workedNanos();
    fullness = turn.fullness();
    turn.closed().forEach(batch -> batch.noteWaitsIn(times, nowNanos));
    results.encoded(output);
    if (turn.hasBacklog() && load.isBusy(nowNanos) && nowNanos >= nextBacklogNanos) {
      nextBacklogNanos = nowNanos + Prices.BACKLOG_PERIOD_NANOS;
      results.hasBacklog();
    }
  }

  @Override
  public void failed(VisitFailure failure) {
    results.failed(failure);
  }

  private boolean needsRelief(long nowNanos) {
    return load.isBusy(nowNanos) || inboxBytes >= minPipelinedBytes;
  }

  private List<Envelope> takeUrgent() {
    List<Envelope> envelopes = urgent;
    urgent = new ArrayList<>();
    envelopes.addAll(commits);
    commits.clear();
    return envelopes;
  }
}
