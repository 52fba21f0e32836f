package baton.engine.cluster.pending;

import baton.abi.EntityType;
import baton.engine.cluster.admission.AdmissionQueue;
import baton.engine.cluster.pending.OverdueSearch.Entry;
import baton.engine.cluster.port.Platform;
import baton.engine.cluster.scheduling.Ready;
import baton.engine.cluster.serving.Scheduler;
import baton.engine.cluster.support.DeferredEvents;
import baton.engine.cluster.support.LeaderClock;
import baton.engine.cluster.support.Telemetry;
import baton.engine.cluster.support.WorkerClock;
import baton.engine.pending.PendingIndex;
import baton.engine.pending.TimeIndex;
import baton.engine.state.StateKey;
import baton.steps.program.Program;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * Fires the timers and delivers the effects of one worker's entities, from when a generation starts
 * to serve until it ends.
 */
public final class PendingDispatcher implements PendingIndex.Observer {
  /** Wakes, or answers to one class of effect, that wait for their batches. */
  private static final int MAX_AT_ONCE = 1 << 14;

  private static final int MAX_OPEN_SEARCHES = 16;

  private record OpenSearch(OverdueSearch search, Consumer<List<OverdueWork>> answer) {}

  private final Scheduler scheduler;
  private final PendingIndex pending;
  private final LeaderClock leaderClock;
  private final long firstPosition;
  private final int[] owned;
  private final InternalCallSubmitter submitter;
  private final TimerWakes wakes;
  private final EffectDeliveries deliveries;
  private final Queue<OpenSearch> searches = new ArrayDeque<>();

  private PendingDispatcher(
      int maxEffectsInFlight,
      WorkerClock clock,
      Telemetry telemetry,
      DeferredEvents deferred,
      Platform platform,
      AdmissionQueue admission,
      LeaderClock leaderClock,
      EffectPermits permits,
      AskedWaits askedWaits,
      Scheduler scheduler,
      long fingerprintKey,
      Program program,
      BitSet partitions,
      Ready.Serving start) {
    this.scheduler = scheduler;
    pending = start.pending();
    this.leaderClock = leaderClock;
    firstPosition = start.firstPosition();
    owned = partitions.stream().toArray();
    submitter =
        new InternalCallSubmitter(
            deferred, platform, admission, program.catalogue(), fingerprintKey);
    int maxAtOnce = Math.min(MAX_AT_ONCE, admission.maxInternalCount());
    wakes = new TimerWakes(clock, telemetry, pending, submitter::submit, owned, maxAtOnce);
    deliveries =
        new EffectDeliveries(
            maxEffectsInFlight,
            clock,
            telemetry,
            platform,
            pending,
            submitter,
            permits,
            askedWaits,
            program,
            owned,
            maxAtOnce,
            firstPosition,
            this::nowMillis);
  }

  /** Empty if the program has neither timers nor effects, or may run no new call. */
  public static Optional<PendingDispatcher> start(
      int maxEffectsInFlight,
      WorkerClock clock,
      Telemetry telemetry,
      DeferredEvents deferred,
      Platform platform,
      AdmissionQueue admission,
      LeaderClock leaderClock,
      EffectPermits permits,
      AskedWaits askedWaits,
      Scheduler scheduler,
      long fingerprintKey,
      Program program,
      BitSet partitions,
      Ready.Serving start) {
    if (program.isOutdated() || program.entityTypes().stream().noneMatch(EntityType::hasPending)) {
      return Optional.empty();
    }
    PendingDispatcher dispatcher =
        new PendingDispatcher(
            maxEffectsInFlight,
            clock,
            telemetry,
            deferred,
            platform,
            admission,
            leaderClock,
            permits,
            askedWaits,
            scheduler,
            fingerprintKey,
            program,
            partitions,
            start);
    start.pending().observe(dispatcher);
    return Optional.of(dispatcher);
  }

  @Override
  public void timerSet(StateKey name, long dueMillis) {
    wakes.timerSet(name, dueMillis);
  }

  @Override
  public void sent(StateKey name, long position) {
    deliveries.sent(name, position);
  }

  @Override
  public void senderChanged(StateKey name) {
    deliveries.changed(name);
  }

  /**
   * @param notedPosition an effect leaves no sooner than a reply would, which is once this worker's
   *     disk could show the loss of its transaction
   */
  public void tick(long notedPosition) {
    if (searches.peek() instanceof OpenSearch first && first.search.step()) {
      searches.remove().answer.accept(first.search.oldest());
    }
    if (!leaderClock.isKnown()) {
      return; // The last batch may be so old that a request ID with its date has expired.
    }
    wakes.tick(nowMillis());
    if (notedPosition >= firstPosition) {
      long committed = Math.max(firstPosition, scheduler.progress().committedPosition());
      deliveries.tick(Math.min(committed, notedPosition));
    }
  }

  /** Queues what has been gathered since the last call. */
  public void flush() {
    submitter.flush();
    deliveries.flush();
  }

  public void granted(String effectName, int count) {
    deliveries.granted(effectName, count);
  }

  /** One for each class of effect that this worker has met in this generation. */
  public List<EffectBacklog> backlogs() {
    return deliveries.backlogs();
  }

  public void close() {
    submitter.close();
    deliveries.close();
  }

  /**
   * Finds this worker's oldest timers that are past their time and effects that have no answer. A
   * long search goes on at each tick. It gives no answer if too many are open, or if the generation
   * ends first.
   */
  public void findOldest(int limit, Consumer<List<OverdueWork>> answer) {
    List<OverdueWork> timers =
        oldestIn(pending.timers(), nowMillis(), limit).stream()
            .map(entry -> wakes.describe(entry.name(), entry.timeMillis()))
            .toList();
    OverdueSearch search =
        new OverdueSearch(
            limit,
            timers,
            oldestIn(pending.senders(), Long.MAX_VALUE, limit),
            deliveries::describe);
    if (search.step()) {
      answer.accept(search.oldest());
    } else if (searches.size() < MAX_OPEN_SEARCHES) {
      searches.add(new OpenSearch(search, answer));
    }
  }

  private Collection<Entry> oldestIn(TimeIndex index, long untilMillis, int limit) {
    PriorityQueue<Entry> newestFirst =
        new PriorityQueue<>(Comparator.comparingLong(Entry::timeMillis).reversed());
    long toRank = TimeIndex.lastRankAt(untilMillis);
    for (int partition : owned) {
      for (long rank = 0; rank <= toRank; ) {
        rank =
            index.scan(
                partition,
                rank,
                toRank,
                (name, millis) -> newestFirst.add(new Entry(name, millis)));
        while (newestFirst.size() > limit) {
          newestFirst.remove();
          toRank = TimeIndex.lastRankAt(newestFirst.element().timeMillis() - 1);
        }
      }
    }
    return newestFirst;
  }

  /**
   * The earliest time that the next batch can have, as far as this worker knows. Its own wall clock
   * plays no part, and neither does the time since the last batch: the log's time stands still
   * while the leader's clock is behind it, and either would have early wakes submitted all that
   * while.
   */
  private long nowMillis() {
    return Math.max(scheduler.progress().earliestTimeMillis(), leaderClock.millis());
  }
}
