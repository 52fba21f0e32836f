package baton.engine.cluster.batching;

import baton.engine.batch.Batch;
import baton.engine.cluster.control.Chain;
import baton.engine.cluster.control.History;
import baton.engine.cluster.control.Manifest;
import baton.engine.cluster.control.Marks;
import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.format.Filing;
import baton.engine.cluster.layout.Tree;
import baton.engine.cluster.port.Delay;
import baton.engine.cluster.port.Notice;
import baton.engine.cluster.support.Environment;
import baton.engine.cluster.support.Jobs;
import baton.engine.cluster.wire.Channel;
import baton.engine.cluster.wire.Message.Durable;
import baton.engine.cluster.wire.Message.Logged;
import baton.engine.cluster.wire.Message.Offer;
import baton.engine.cluster.wire.Message.Open;
import baton.engine.cluster.wire.Message.Seal;
import baton.engine.schedule.Settlement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The leader's part in batches: when to seal, the facts of each batch, and its manifest. */
public final class Sequencer {
  private static final int REQUESTS_FOR_A_GAP_MILLI = 100;

  /** Beyond this part of a full batch, rounds cost little, and chance ties more into one huddle. */
  private static final int REPLAY_BATCH_DIVISOR = 2;

  /**
   * A generation starts with small batches. After a stall, clients that hear nothing for the whole
   * of a full one give up and send again, and all of that work is then done twice.
   */
  private static final int FIRST_BATCH_DIVISOR = 8;

  /** A batch whose pieces are on their way to the log. */
  private static final class Unlogged {
    final Open open;
    final long openedNanos;
    final List<Filing> pieces = new ArrayList<>();
    int missingCount;
    long loggedNanos;

    Unlogged(Open open, long openedNanos) {
      this.open = open;
      this.openedNanos = openedNanos;
      missingCount = open.grantCount();
    }
  }

  private final Environment environment;
  private final Jobs jobs;
  private final Channel channel;
  private final Chain chain;
  private final Marks marks;
  private final ReplayPlan replay;
  private final int fullBatchCount;
  private final SizeLadder sizes;
  private final TreeMap<Long, Unlogged> unlogged = new TreeMap<>();

  /** By settled position, the sum of all digests up to there. */
  private final TreeMap<Long, Long> digests = new TreeMap<>();

  // Positions, from the furthest ahead. Settling and becoming durable may come in either order.
  private long opened;
  private long closing;
  private long settled;
  private long durable;
  private long snapshotted;

  private long timeMillis;
  private int mostInBatch;
  private int undurableCount;
  private long sealNumber;
  private long wantedAfterSeal = -1;
  private long sealedNanos;
  private boolean sealing;
  private boolean leavingGap;
  private boolean allowed;
  private boolean needsCut;

  public Sequencer(
      Environment environment,
      Jobs jobs,
      Channel channel,
      Chain chain,
      Marks marks,
      Snapshot snapshot,
      History history) {
    this.environment = environment;
    this.jobs = jobs;
    this.channel = channel;
    this.chain = chain;
    this.marks = marks;
    replay = new ReplayPlan(history);
    fullBatchCount = Quotas.of(environment.settings, channel.roster().size()).batchCount();
    sizes = new SizeLadder(fullBatchCount);
    mostInBatch = Math.ceilDiv(fullBatchCount, FIRST_BATCH_DIVISOR);
    opened = closing = settled = snapshotted = snapshot.position();
    digests.put(settled, snapshot.digest());
    timeMillis = snapshot.timeMillis();
    for (Manifest manifest : history.manifests()) {
      opened = manifest.endPosition();
      timeMillis = manifest.span().timeMillis();
      manifest.pieces().forEach(marks::note);
    }
    durable = opened;
    replay
        .batches(Math.ceilDiv(fullBatchCount, REPLAY_BATCH_DIVISOR))
        .forEach(batch -> channel.send(Tree.LEADER, batch));
    if (opened > snapshotted) {
      environment.count("positions_replayed", opened - snapshotted);
      environment.notice(Notice.REPLAYING, "positions %d to %d".formatted(snapshotted, opened));
    }
  }

  public long openedPosition() {
    return opened;
  }

  public long settledPosition() {
    return settled;
  }

  public long durablePosition() {
    return durable;
  }

  /** Of everything up to the settled position. */
  public long digest() {
    return digests.get(settled);
  }

  public long timeMillis() {
    return timeMillis;
  }

  /** Whether a counted snapshot holds everything, and no batch will come unless it is allowed. */
  public boolean isDrained() {
    return !allowed && !sealing && snapshotted == opened;
  }

  public void allowBatches(boolean allow) {
    allowed = allow;
    sealIfDue();
  }

  public void wanted(long afterSeal) {
    wantedAfterSeal = Math.max(wantedAfterSeal, afterSeal);
    sealIfDue();
  }

  /** The batch that ends there is nearly done, so the next can be formed meanwhile. */
  public void closing(long endPosition) {
    closing = Math.max(closing, endPosition);
    sealIfDue();
  }

  public void settled(Settlement settlement, long runNanos) {
    long endPosition = settlement.batch().endPosition();
    sizes.learn((int) (endPosition - settled), settlement.effort(), runNanos);
    digests.put(endPosition, digest() + settlement.digest());
    settled = endPosition;
    replay.check(settled, digest());
    closing(endPosition);
  }

  public void snapshotted(long position) {
    snapshotted = position;
    sealIfDue();
  }

  /** Whether batches have stopped, or soon will, until a cut is ordered. */
  public boolean needsCut() {
    return needsCut || 2 * (opened - snapshotted) >= environment.settings.maxUnsnapshotted;
  }

  public void cutOrdered() {
    needsCut = false;
    sealIfDue();
  }

  public void offered(Offer offer) {
    int count = offer.count();
    needsCut = offer.needsCut() && count > 0;
    sealing = false;
    int taken = Math.min(count, Math.min(mostInBatch, sizes.limit()));
    if (taken > 0) {
      open(taken);
      mostInBatch = (int) Math.min(fullBatchCount, 2L * mostInBatch);
    }
    if (taken < count) {
      wantedAfterSeal = sealNumber;
    }
    sealIfDue();
  }

  /** Manifests are recorded in the order of their batches. */
  public void logged(Logged logged, Runnable becameDurable) {
    Unlogged batch = unlogged.get(logged.batchStart());
    batch.pieces.add(logged.pieces());
    batch.missingCount -= logged.count();
    marks.note(logged.pieces());
    while (!unlogged.isEmpty() && unlogged.firstEntry().getValue().missingCount == 0) {
      Unlogged whole = unlogged.pollFirstEntry().getValue();
      whole.loggedNanos = environment.effects.monotonicNanos();
      Open open = whole.open;
      // A later batch may have settled too, but it may yet be lost, and others take its positions.
      Map.Entry<Long, Long> known = digests.floorEntry(open.endPosition());
      digests.headMap(known.getKey()).clear();
      Manifest manifest =
          new Manifest(
              open.span(),
              open.endPosition(),
              open.limits(),
              whole.pieces,
              known.getKey(),
              known.getValue());
      chain.record(
          List.of(manifest),
          () -> {
            counted(whole);
            becameDurable.run();
          });
    }
  }

  private void sealIfDue() {
    if (allowed
        && !sealing
        && !needsCut
        && wantedAfterSeal >= sealNumber
        && closing == opened
        && settled >= replay.checkedPosition()
        && undurableCount < environment.settings.maxUndurableBatches
        && !leavingGap
        && opened - snapshotted < environment.settings.maxUnsnapshotted) {
      sealing = true;
      sealedNanos = environment.effects.monotonicNanos();
      channel.send(Tree.LEADER, new Seal(++sealNumber));
    }
  }

  /** A lone request with nothing before it is likely from a client that waits for each reply. */
  private void leaveGap(int count, long sinceSealNanos) {
    int wantedMillis = channel.roster().size() + count / REQUESTS_FOR_A_GAP_MILLI;
    long gapMillis = Math.min(environment.settings.batchGapMillis, wantedMillis);
    long restNanos = 1_000_000 * gapMillis - sinceSealNanos;
    if (restNanos > 0 && (count > 1 || undurableCount > 1)) {
      leavingGap = true;
      jobs.after(
          restNanos,
          () -> {
            leavingGap = false;
            sealIfDue();
          });
    }
  }

  private void open(int count) {
    timeMillis = Math.max(timeMillis, environment.effects.wallMillis());
    Batch.Span span =
        new Batch.Span(
            opened,
            timeMillis,
            environment.effects.secretRandom(),
            environment.effects.secretRandom());
    Open open = new Open(span, opened + count, environment.settings.limits, opened, count, count);
    long nanos = environment.effects.monotonicNanos();
    unlogged.put(opened, new Unlogged(open, nanos));
    opened += count;
    undurableCount++;
    environment.count("batches_opened", 1);
    environment.count("positions_opened", count);
    environment.count("seal_nanos", nanos - sealedNanos);
    environment.took(Delay.SEAL, (nanos - sealedNanos) / 1_000_000, () -> count + " requests");
    leaveGap(count, nanos - sealedNanos);
    channel.send(Tree.LEADER, open);
  }

  private void counted(Unlogged batch) {
    durable = batch.open.endPosition();
    undurableCount--;
    long nanos = environment.effects.monotonicNanos();
    environment.count("log_nanos", nanos - batch.openedNanos);
    environment.took(
        Delay.DURABILITY,
        (nanos - batch.openedNanos) / 1_000_000,
        () -> (nanos - batch.loggedNanos) / 1_000_000 + " ms of it for the manifest");
    channel.send(Tree.LEADER, new Durable(durable));
    sealIfDue();
  }
}
