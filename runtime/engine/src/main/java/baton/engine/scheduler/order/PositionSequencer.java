package baton.engine.scheduler.order;

import static baton.engine.scheduler.common.Invariants.require;

import baton.engine.batch.Batch;
import baton.engine.batch.IdRules;
import baton.engine.scheduler.common.ActorContext;
import baton.engine.scheduler.common.SchedulerCounter;
import baton.engine.scheduler.common.SchedulerCounters;
import baton.engine.scheduler.wire.ActorCodec;
import baton.engine.scheduler.wire.ActorMessage;
import baton.engine.scheduler.wire.ActorOutbox;
import baton.engine.scheduler.wire.Envelope;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Gives each sealed batch consecutive positions and a time, and begins the epochs of snapshots. It
 * never sees a request. Which batches a manifest lists is for its caller to decide.
 *
 * <p>A request that keeps meeting later stamps may reserve a position ahead of all others, one
 * request at a time. Until it is reported, the others are placed below it and the time stands
 * still. So nothing that it fetches can have a later stamp, which is what makes every request end.
 */
public final class PositionSequencer {
  /**
   * Positions that have been given to the actor of that address. No report will come for void ones.
   */
  public record Range(Batch batch, long endPosition, int sealer) {
    public boolean isVoid() {
      return sealer == NOBODY;
    }
  }

  /** The caller must note the ranges before it sends the envelopes. */
  public record Output(List<Range> ranges, List<Envelope> envelopes) {}

  private record Sealed(int from, ActorMessage.Seal seal) {}

  private static final long NONE = -1;
  private static final int NOBODY = -1;
  private static final int MANIFESTS_FOR_A_COUNT = 16;
  private static final long MAX_EARNED_LEAD = 1 << 16;

  private final ActorContext context;
  private final ActorCodec codec;
  private final ActorOutbox outbox;
  private final SchedulerCounters counters = new SchedulerCounters();
  private final ArrayDeque<Sealed> ordinary = new ArrayDeque<>();
  private final ArrayDeque<Sealed> reserving = new ArrayDeque<>();
  private List<Range> ranges = new ArrayList<>();

  /** The next ordinary position, with the latest time and rules. */
  private Batch next;

  private long reservedPosition = NONE;
  private long orderedCount;
  private long countAtReservation;
  private long ranCount;
  private int epoch;

  /** Of this epoch. */
  private int slowBatchCount;

  // The actors that have sealed since they were last counted, and that count.
  private final BitSet sealers = new BitSet();
  private int sealerCount;
  private long manifestCount;

  public PositionSequencer(ActorContext context) {
    this.context = context;
    codec = new ActorCodec(context.types());
    outbox = new ActorOutbox(context.topology(), context.topology().sequencer());
    next = context.first();
  }

  public void receive(Envelope envelope) {
    for (ActorMessage message : codec.decode(envelope)) {
      ActorMessage.Seal seal = (ActorMessage.Seal) message;
      require(
          seal.count() > 0 && (seal.lead() == 0 || seal.count() == 1),
          "a reservation is for one request");
      (seal.lead() == 0 ? ordinary : reserving).add(new Sealed(envelope.from(), seal));
    }
  }

  /** Call it for each report, before that can be listed. */
  public void reported(long firstPosition, int answerCount) {
    ranCount += answerCount;
    if (firstPosition == reservedPosition) {
      passReservation();
      reservedPosition = NONE;
    }
  }

  /** Epochs must rise with positions, so none begins below a reserved position. */
  public boolean allowsCut() {
    return !isBelowReservation();
  }

  /** Begins an epoch, and returns its first position. The snapshot holds all before that. */
  public long cut() {
    require(allowsCut(), "a cut is above every position that was given out");
    epoch++;
    int markerCount = context.topology().slowHost(0);
    outbox.sendToEachShard(new ActorMessage.BarriersDue(epoch, markerCount + slowBatchCount));
    slowBatchCount = 0;
    for (int actor = 0; actor < markerCount; actor++) {
      outbox.send(actor, new ActorMessage.Cut(epoch));
    }
    return next.firstPosition();
  }

  /** Tells the shards and hosts that only these workers' hosts should be given work. */
  public void useHosts(List<Integer> workers) {
    for (int actor = 0; actor < context.topology().slowHost(0); actor++) {
      outbox.send(actor, new ActorMessage.UseHosts(workers));
    }
  }

  /** Says that a manifest is committed, with the batches that begin at those positions. */
  public void committed(long settledPosition, long[] batchPositions) {
    if (++manifestCount % MANIFESTS_FOR_A_COUNT == 0) {
      sealerCount = sealers.cardinality();
      sealers.clear();
    }
    outbox.sendToEveryActor(
        new ActorMessage.Committed(
            settledPosition, next.timeMillis(), ranCount, sealerCount, batchPositions));
  }

  /** Whether {@link #place} would place a batch. */
  public boolean hasSeals() {
    return !ordinary.isEmpty() || mayReserve();
  }

  /**
   * Places what has been sealed. The time and the horizon that it gives out never fall.
   *
   * @param clockPosition a manifest with positions beyond this one would wait for the clock
   */
  public void place(long timeMillis, IdRules idRules, long clockPosition) {
    if (hasSeals() && mayMoveTime()) {
      require(idRules.horizonMillis() >= next.idRules().horizonMillis(), "the horizon only rises");
      next = next.movedTo(next.firstPosition(), Math.max(next.timeMillis(), timeMillis), idRules);
    }
    while (!ordinary.isEmpty()) {
      Sealed sealed = ordinary.remove();
      if (isBelowReservation() && next.firstPosition() + sealed.seal.count() > reservedPosition) {
        counters.increment(SchedulerCounter.RESERVATIONS_OVERTAKEN);
        passReservation();
      }
      give(sealed, next.firstPosition());
      moveTo(next.firstPosition() + sealed.seal.count());
    }
    if (mayReserve()) {
      counters.increment(SchedulerCounter.RESERVATIONS);
      reservedPosition = next.firstPosition() + takeLead(reserving.getFirst().seal, clockPosition);
      give(reserving.remove(), reservedPosition);
    }
  }

  public Output take() {
    Output output = new Output(ranges, outbox.take());
    ranges = new ArrayList<>();
    return output;
  }

  public SchedulerCounters counters() {
    return counters;
  }

  /**
   * A busy cluster needs a long lead. But what a reservation skips is lost, and no position may
   * overtake the clock. So a lead takes at most half of the positions that the clock has left. If
   * the clock is behind, it skips about as many as requests use, so that every request still ends.
   */
  private long takeLead(ActorMessage.Seal seal, long clockPosition) {
    long usedCount = orderedCount - countAtReservation;
    countAtReservation = orderedCount;
    long spareCount = (clockPosition - next.firstPosition()) / 2;
    return Math.min(
        seal.lead() + Math.min(MAX_EARNED_LEAD, usedCount),
        Math.max(spareCount, context.tuning().firstLead() + usedCount));
  }

  private boolean mayReserve() {
    return !reserving.isEmpty() && reservedPosition == NONE;
  }

  /** Times must rise with positions, and a reserved position has its time already. */
  private boolean mayMoveTime() {
    return !isBelowReservation();
  }

  private boolean isBelowReservation() {
    return next.firstPosition() <= reservedPosition;
  }

  /** A request that is sent after the reserved one is answered must come after it. */
  private void passReservation() {
    if (next.firstPosition() < reservedPosition) {
      ranges.add(new Range(next, reservedPosition, NOBODY));
    }
    moveTo(Math.max(next.firstPosition(), reservedPosition + 1));
  }

  private void give(Sealed sealed, long position) {
    sealers.set(sealed.from);
    slowBatchCount += context.topology().isSlowHost(sealed.from) ? 1 : 0;
    Batch batch = next.movedTo(position, next.timeMillis(), next.idRules());
    ranges.add(new Range(batch, position + sealed.seal.count(), sealed.from));
    orderedCount += sealed.seal.count();
    outbox.send(
        sealed.from,
        new ActorMessage.Placed(
            sealed.seal.number(), position, batch.timeMillis(), batch.idRules(), epoch));
    for (ActorMessage.Seal.Reads reads : sealed.seal.reads()) {
      outbox.send(
          reads.host(),
          new ActorMessage.Show(sealed.from, sealed.seal.number(), position, reads.needs()));
    }
  }

  private void moveTo(long position) {
    next = next.movedTo(position, next.timeMillis(), next.idRules());
  }
}
