package baton.engine.scheduler.host;

import static baton.engine.scheduler.common.Invariants.require;

import baton.engine.scheduler.common.ActorContext;
import baton.engine.scheduler.common.BatchSources;
import baton.engine.scheduler.common.SchedulerCounter;
import baton.engine.scheduler.common.SchedulerCounters;
import baton.engine.scheduler.common.SchedulerTuning;
import baton.engine.scheduler.common.SealPace;
import baton.engine.scheduler.wire.ActorMessage;
import baton.engine.scheduler.wire.ActorOutbox;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.List;

/**
 * Asks the sequencer for a host's positions, and keeps what it answers in the order in which the
 * host must take it.
 */
final class Sealer {
  /** A batch that has its positions, a position at another host, or else the start of an epoch. */
  record Turn(HostBatch batch, ActorMessage.Show show, int epoch) {}

  /** Enough to keep the thread busy while the next batches get their positions. */
  private static final int MAX_UNRUN_BATCHES = 16;

  private final HostParts parts;
  private final ActorContext context;
  private final SchedulerTuning tuning;
  private final SchedulerCounters counters;
  private final ActorOutbox outbox;
  private final RunQueue ready;
  private final ReplyRoom replies;
  private final RemoteReads remoteReads;
  private final Cohorts cohorts;

  private final SealPace sealPace;
  private final Long2ObjectOpenHashMap<HostBatch> unplaced = new Long2ObjectOpenHashMap<>();
  private final ArrayDeque<Turn> turns = new ArrayDeque<>();
  private int unrunCount;
  private long sealCount;
  private long nextSealNanos = Long.MIN_VALUE;

  Sealer(HostParts parts) {
    this.parts = parts;
    context = parts.context;
    tuning = parts.tuning;
    counters = parts.counters;
    outbox = parts.outbox;
    ready = parts.ready;
    replies = parts.replies;
    remoteReads = parts.remoteReads;
    cohorts = parts.cohorts;
    sealPace = new SealPace(tuning);
  }

  /** The number that the next seal will have. */
  long nextNumber() {
    return sealCount;
  }

  void heard(ActorMessage.Committed committed) {
    sealPace.heard(committed);
  }

  /** Returns when to try again. */
  long sealCohort() {
    if (!replies.hasRoom()) {
      return ActorContext.NEVER;
    } else if (parts.nowNanos >= cohorts.dueNanos()) {
      seal(cohorts.open(), 0);
    }
    return cohorts.dueNanos();
  }

  /** Returns when to try again. */
  long sealQueued() {
    int maxSize = tuning.maxBatchSize();
    while (ready.unsealedCount() > 0 && unrunCount < MAX_UNRUN_BATCHES && replies.hasRoom()) {
      if (ready.unsealedCount() < maxSize && parts.nowNanos < nextSealNanos) {
        return nextSealNanos;
      }
      HostBatch batch = new HostBatch(Math.min(ready.unsealedCount(), maxSize));
      ready.sealed(batch);
      unrunCount++;
      nextSealNanos = parts.nowNanos + sealPace.nanosAfter(batch.size);
      seal(batch, 0);
    }
    return ActorContext.NEVER;
  }

  void seal(HostBatch batch, long lead) {
    counters.increment(SchedulerCounter.HOST_BATCHES);
    batch.number = sealCount;
    batch.sealedNanos = parts.nowNanos;
    List<ActorMessage.Seal.Reads> reads = remoteReads.sealing(batch.member, sealCount);
    unplaced.put(sealCount, batch);
    outbox.send(
        context.topology().sequencer(),
        new ActorMessage.Seal(sealCount++, batch.size, lead, reads));
  }

  void place(ActorMessage.Placed placed) {
    HostBatch batch = unplaced.remove(placed.number());
    require(batch != null, "a batch is placed once");
    batch.batch = context.batchOf(placed);
    batch.epoch = placed.epoch();
    batch.placedNanos = parts.nowNanos;
    batch.sources = new BatchSources(placed.firstPosition());
    turns.add(new Turn(batch, null, placed.epoch()));
  }

  void addCut(int epoch) {
    turns.add(new Turn(null, null, epoch));
  }

  void addShow(ActorMessage.Show show) {
    turns.add(new Turn(null, show, 0));
  }

  /** Returns null if there is none. */
  Turn takeTurn() {
    return turns.poll();
  }

  boolean hasTurn() {
    return !turns.isEmpty();
  }

  /** Whether a full batch waits behind as many as may be sealed. */
  boolean hasBacklog() {
    return unrunCount >= MAX_UNRUN_BATCHES && ready.unsealedCount() >= tuning.maxBatchSize();
  }

  boolean awaitsPositions() {
    return !unplaced.isEmpty();
  }

  /** A batch that {@link #sealQueued} made has run. */
  void ranQueued(HostBatch batch) {
    ready.closed(batch);
    unrunCount--;
  }
}
