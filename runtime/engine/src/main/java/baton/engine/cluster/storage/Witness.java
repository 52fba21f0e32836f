package baton.engine.cluster.storage;

import baton.engine.cluster.control.AcknowledgedState;
import baton.engine.cluster.control.Acknowledgment;
import baton.engine.cluster.control.ControlLogState;
import baton.engine.cluster.control.ControlReader;
import baton.engine.cluster.control.DeployedCode;
import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.control.Timeline;
import baton.engine.cluster.format.Blobs;
import baton.engine.cluster.port.BucketUnavailable;
import baton.engine.cluster.port.Disk;
import baton.engine.cluster.port.FatalException;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.port.LogUnavailable;
import baton.engine.cluster.port.LostRecords;
import baton.engine.cluster.port.Streams;
import baton.engine.state.Change;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedSet;
import java.util.function.Supplier;

/**
 * Checks the log against a worker's disk. The disk is only a cache while the log is whole. If the
 * log is empty, has gone back or tells another history, the disk may be the last copy of what was
 * acknowledged, so the worker stops before it claims or erases anything.
 *
 * <p>Jobs call it, several at once, and every method blocks unless it says otherwise.
 */
public final class Witness {
  private static final byte[] STAMP_KEY = {(byte) 0xFF, (byte) 0xFF, 'h'};

  /** Holds the cluster's ID from when its log is seen to have lost records until they are back. */
  private static final byte[] LOSS_KEY = {(byte) 0xFF, (byte) 0xFF, 'l'};

  private static final byte[] DEPLOY_KEY = {(byte) 0xFF, (byte) 0xFF, 'd'};

  private static final String LOST_DEPLOY =
      "the log has gone back, and lacks a deploy that this worker ran";

  private static final String LOST_REQUESTS =
      "the log has gone back, and lacks requests that were acknowledged after it";

  private static final String OTHER_SNAPSHOT =
      "the log has gone back, and now has another snapshot of that number";

  private static final String ADVICE =
      " The disk may have the only copy of acknowledged requests, so it is kept. Check the log's"
          + " address, topic and folders, or fill a new log with `baton restore`. To give up this"
          + " disk's data instead, delete the folder `store` in the worker's data folder, and any"
          + " `store-set-aside-*`.";

  /**
   * Why the log cannot be that of some state.
   *
   * @param isInTime whether the others should be told. Once another history has been acknowledged,
   *     to stop that would save nothing.
   */
  private record Objection(HeldState lacked, String reason, boolean isInTime) {
    FatalException toException() {
      return new FatalException(
          "This worker's disk holds snapshot %d, but %s.%s"
              .formatted(lacked.number(), reason, ADVICE));
    }
  }

  /** A comparison that needed more than the outline, as when the last note is only in spools. */
  private record CloserLook(
      long generation,
      long lastCommitted,
      Optional<HeldState> held,
      Optional<Acknowledgment> note) {
    static CloserLook at(
        ControlLogState logState, Optional<HeldState> held, Optional<Acknowledgment> note) {
      return new CloserLook(logState.generation(), logState.lastCommitted(), held, note);
    }
  }

  private final Log log;
  private final Disk disk;
  private final AcknowledgmentNotes notes;
  private final SeenLoss seenLoss;

  /** Not this object's own lock, which is held while the disk writes. */
  private final Object deployLock = new Object();

  /** The latest that this process has heard of, or null. */
  private volatile DeployStamp deploy;

  /** What the disk says of that, or null until this process has written or compared it. */
  private volatile DeployStamp keptDeploy;

  /** The cluster whose log has passed a check in this process. */
  private volatile OptionalLong acceptedId = OptionalLong.empty();

  /** Whether the last look at the objections found one. */
  private volatile boolean isObjectedTo;

  /** Null until one has passed. It is not repeated until something more is committed. */
  private volatile CloserLook lastPassed;

  /**
   * Null unless the disk has been accepted by its epoch alone, since the bucket was down. The log
   * then has all of its requests, but perhaps under another snapshot's number.
   */
  private volatile SnapshotStamp uncompared;

  Witness(Log log, Disk disk) {
    this.log = log;
    this.disk = disk;
    notes = new AcknowledgmentNotes(disk);
    seenLoss = new SeenLoss(log, disk, notes);
  }

  /** Whether that disk holds some cluster's state, which an empty log would lack. */
  public static boolean holdsState(Disk disk) {
    return held(disk).isPresent() || disk.acknowledgment().isPresent();
  }

  /**
   * Call it before a store is emptied. Throws {@link FatalException} if the log lacks anything that
   * the store holds, and {@link LogUnavailable} until all that would replace it has been read back.
   */
  public static void requireReplaceable(Disk disk, Log log, ReadBack readBack, String worker) {
    Witness witness = new Witness(log, disk);
    ControlLogState logState = AcknowledgedState.read(log).whole();
    Optional<Objection> objection =
        witness.objection(held(disk), witness.lastDeploy(), witness.notes.latest(), logState);
    if (objection.isPresent()) {
      throw witness.raise(objection.get(), logState, worker);
    } else if (logState.snapshot().isPresent()) {
      new StreamEndsCheck(log, logState).run();
      readBack.requireWhole(logState.snapshot().get());
    }
  }

  /**
   * Reads the control log's outline. Throws {@link FatalException} if the log lacks what the disk
   * holds or what this worker saw it lose, and else {@link LogUnavailable} until it holds a
   * cluster. Only a worker that is about to object reads the whole stream.
   */
  public ControlLogState readLog(ControlReader reader, String worker) {
    Optional<HeldState> held = held(disk); // First, since the disk goes on following the log.
    Optional<DeployStamp> known = lastDeploy();
    Optional<Acknowledgment> acknowledged = notes.latest();
    Supplier<ControlLogState> outlines =
        () -> unlessLossWasSeen(reader.outline(Optional.empty()), worker);
    ControlLogState outline = outlines.get();
    if (objection(held, known, acknowledged, outline).isEmpty()
        || CloserLook.at(outline, held, acknowledged).equals(lastPassed)) {
      return accepted(outline, worker);
    }
    log.confirmEnd(Streams.CONTROL); // That read may only have been stale.
    AcknowledgedState state = AcknowledgedState.after(outlines.get(), log, outlines);
    if (objection(held, known, acknowledged, state.whole()).isPresent()) {
      state = AcknowledgedState.after(unlessLossWasSeen(ControlLogState.read(log), worker), log);
      Optional<Objection> objection = objection(held, known, acknowledged, state.whole());
      if (objection.isPresent()) {
        throw raise(objection.get(), state.whole(), worker);
      }
    }
    lastPassed = CloserLook.at(state.copied(), held, acknowledged);
    return accepted(state.copied(), worker);
  }

  /** Notes the objection, tells the others even if that fails, and returns what to stop with. */
  private FatalException raise(Objection objection, ControlLogState logState, String worker) {
    HeldState lacked = objection.lacked();
    if (logState.snapshot().orElse(null) instanceof Snapshot latest
        && latest.clusterId() == lacked.clusterId()) {
      try {
        notes.sync();
        if (!objection.reason().equals(LOST_REQUESTS)) {
          disk.writeLasting(new Change(LOSS_KEY, bytesOf(lacked.clusterId())));
        }
      } finally {
        if (objection.isInTime()) {
          Objections.to(latest, log).raise(worker);
        }
      }
    }
    return objection.toException();
  }

  private ControlLogState unlessLossWasSeen(ControlLogState logState, String worker) {
    Optional<LostRecords> lost =
        logState.snapshot().flatMap(latest -> seenLoss.standingIn(latest.clusterId(), worker));
    if (lost.isPresent()) {
      throw new FatalException(
          lost.get().describe() + " This worker saw that before it last stopped." + ADVICE);
    }
    return logState;
  }

  /** Does not block. Whether it knows of any acknowledgment in that log's cluster. */
  public boolean hasNoteOf(ControlLogState logState) {
    long clusterId = logState.snapshot().orElseThrow().clusterId();
    return notes.latest().filter(note -> note.clusterId() == clusterId).isPresent();
  }

  AcknowledgmentNotes notes() {
    return notes;
  }

  /** Does not block. Call it with the code of each generation. */
  void heardOf(long clusterId, DeployedCode code) {
    DeployStamp heard = DeployStamp.of(clusterId, code);
    synchronized (deployLock) {
      if (deploy == null || deploy.number() <= heard.number()) {
        deploy = heard;
      }
    }
  }

  /**
   * Does not block. A new cluster's disk holds nothing until its first stamp, which keeps this too.
   */
  boolean hasUnkeptDeploy() {
    return keptDeploy != null && !keptDeploy.equals(deploy);
  }

  synchronized void keepDeploy() {
    DeployStamp latest = deploy;
    if (latest != null && !lastDeploy().equals(Optional.of(latest))) {
      disk.writeLasting(new Change(DEPLOY_KEY, DeployStamp.CODEC.encode(latest)));
    }
    keptDeploy = latest;
  }

  private Optional<DeployStamp> lastDeploy() {
    return Optional.ofNullable(disk.read(DEPLOY_KEY)).map(DeployStamp.CODEC::decode);
  }

  private ControlLogState accepted(ControlLogState logState, String worker) {
    if (logState.hasUnfinishedRestore()) {
      throw new LogUnavailable(
          "a restore into the log has not ended. If it was stopped, run it again");
    } else if (logState.snapshot().isEmpty()) {
      throw new LogUnavailable(Log.IS_EMPTY);
    } else if (acceptedId.isEmpty() || isObjectedTo) {
      requireNoObjection(logState, worker);
    }
    long clusterId = logState.snapshot().get().clusterId();
    if (acceptedId.isEmpty()) {
      log.onLoss(lost -> seenLoss.keep(clusterId, lost, worker));
    }
    acceptedId = OptionalLong.of(clusterId);
    heardOf(clusterId, logState.code().orElseThrow());
    return logState;
  }

  /** Not if only 0.2.0 has used this disk, since a note could outrank input that the log lost. */
  private boolean mayObjectTo(
      ControlLogState logState, HeldState lacked, Optional<DeployStamp> known) {
    boolean hasMovedOn =
        logState.snapshot().orElseThrow().number() >= lacked.number()
            || lacked.stamps().stream()
                .anyMatch(stamp -> hasEpochAfter(stamp.timeMillis(), logState));
    return !hasMovedOn && known.isPresent();
  }

  private static boolean hasEpochAfter(long timeMillis, ControlLogState logState) {
    List<Timeline.Epoch> epochs = logState.timeline().epochs();
    return !epochs.isEmpty() && timeMillis < epochs.getLast().firstTimeMillis();
  }

  /**
   * Call it before the disk is emptied for that cluster, whose log {@link #readLog} has accepted.
   * Nothing tells a restore that replaces a cluster from a copy for staging, so another cluster's
   * state is kept. Returns where.
   */
  Optional<String> setAsideUnlessOf(long clusterId) {
    boolean hasOnlyAStamp = DiskMetadata.readFrom(disk).isEmpty();
    return held(disk)
        .filter(held -> held.clusterId() != clusterId)
        .filter(held -> !hasOnlyAStamp || disk.noteOfSetAside(held.clusterId()).isEmpty())
        .map(held -> disk.setAside(held.clusterId(), HeldState.CODEC.encode(held)));
  }

  /**
   * Does not block, and returns what a job must run before a generation that was not planned. That
   * throws {@link FatalException} if the log lacks what this worker knows to be acknowledged, and
   * else as {@link #requireNoObjection} does.
   */
  public Runnable checkBeforeLeading(ControlLogState logState, String worker) {
    Optional<Acknowledgment> acknowledged = notes.latest();
    return () -> {
      if (acknowledged.filter(each -> AcknowledgmentNotes.lacks(logState, each)).orElse(null)
          instanceof Acknowledgment lacked) {
        Snapshot latest = logState.snapshot().orElseThrow();
        notes.sync();
        Objections.to(latest, log).raise(worker);
        throw new FatalException(
            "Requests were acknowledged up to position %d, but the log ends at snapshot %d and position %d without some of them.%s"
                .formatted(
                    lacked.endPosition(), latest.number(), logState.settledPosition(), ADVICE));
      }
      requireNoObjection(logState, worker);
    };
  }

  /**
   * Throws {@link LogUnavailable} while another worker objects, or {@link FatalException} if one
   * has seen a loss in a log that this process had accepted. An objection of this one is withdrawn,
   * since it has given up its disk's state.
   */
  private void requireNoObjection(ControlLogState logState, String worker) {
    Snapshot latest = logState.snapshot().orElseThrow();
    Objections objections = Objections.to(latest, log);
    SortedSet<String> objectors = objections.read();
    if (objectors.remove(worker)) {
      objections.withdraw(worker);
    }
    SortedSet<String> witnesses = seenLoss.witnessesIn(latest, worker);
    isObjectedTo = !objectors.isEmpty() || !witnesses.isEmpty();
    if (!witnesses.isEmpty()) {
      // A process that has used this log may know of claims that only this copy has. If it waited,
      // it would take the return of the right one for another loss. A new one appends nothing.
      String why = SeenLoss.describe(witnesses);
      throw acceptedId.isPresent() ? new FatalException(why) : new LogUnavailable(why);
    }
    if (!objectors.isEmpty()) {
      throw new LogUnavailable(
          ("the log has gone back, but the disks of %s hold later state. Bring the log back, or fill one with"
                  + " `baton restore`. To give that state up, start each of them without its folder `store`")
              .formatted(objectors));
    }
  }

  /**
   * Call it before writing any change up to that snapshot. Watermarks cannot serve, since they
   * follow the data: a crash may leave changes of a snapshot that none of them names.
   */
  synchronized void stamp(Snapshot snapshot) {
    keepDeploy();
    if (stampOf(disk, snapshot.clusterId())
        .filter(old -> old.number() >= snapshot.number())
        .isEmpty()) {
      disk.writeLasting(
          new Change(STAMP_KEY, SnapshotStamp.CODEC.encode(SnapshotStamp.of(snapshot))));
    }
  }

  /** Empty if the disk has no state. One that was emptied for damage has only its stamp. */
  private static Optional<HeldState> held(Disk disk) {
    return DiskMetadata.readFrom(disk)
        .map(metadata -> heldBy(disk, metadata))
        .or(() -> lastStamp(disk).map(HeldState::of))
        .filter(held -> held.number() > 0);
  }

  private static HeldState heldBy(Disk disk, DiskMetadata metadata) {
    long watermark = new PartitionWatermarks(metadata).highest();
    return stampOf(disk, metadata.clusterId())
        .filter(stamp -> stamp.number() >= watermark)
        .map(HeldState::of)
        .orElse(new HeldState(metadata.clusterId(), watermark, List.of()));
  }

  private static Optional<SnapshotStamp> stampOf(Disk disk, long clusterId) {
    return lastStamp(disk).filter(stamp -> stamp.clusterId() == clusterId);
  }

  private static Optional<SnapshotStamp> lastStamp(Disk disk) {
    return Optional.ofNullable(disk.read(STAMP_KEY)).map(SnapshotStamp.CODEC::decode);
  }

  private Optional<Objection> objection(
      Optional<HeldState> held,
      Optional<DeployStamp> known,
      Optional<Acknowledgment> acknowledged,
      ControlLogState logState) {
    // A new cluster acknowledges requests before its first snapshot.
    Optional<HeldState> state =
        held.or(() -> acknowledged.map(first -> new HeldState(first.clusterId(), 0, List.of())));
    if (logState.snapshot().isEmpty()) {
      return state.map(lacked -> new Objection(lacked, "the log is empty", false));
    }
    Optional<Objection> objection = objectionOfState(held, known, logState);
    if (objection.isEmpty()
        && acknowledged.filter(each -> AcknowledgmentNotes.lacks(logState, each)).orElse(null)
            instanceof Acknowledgment lacked) {
      HeldState before = new HeldState(lacked.clusterId(), state.orElseThrow().number(), List.of());
      return Optional.of(
          new Objection(before, LOST_REQUESTS, !hasEpochAfter(lacked.timeMillis(), logState)));
    }
    return objection;
  }

  private Optional<Objection> objectionOfState(
      Optional<HeldState> held, Optional<DeployStamp> known, ControlLogState logState) {
    Snapshot latest = logState.snapshot().get();
    List<HeldState> judged = new ArrayList<>();
    held.filter(state -> state.clusterId() == latest.clusterId()).ifPresent(judged::add);
    // Only at first, since another job then takes the disk over for this cluster.
    if (judged.isEmpty() && !acceptedId.equals(OptionalLong.of(latest.clusterId()))) {
      // Back at a log that it has served, a worker also answers for what it had set aside of that.
      disk.noteOfSetAside(latest.clusterId()).map(HeldState.CODEC::decode).ifPresent(judged::add);
      held.ifPresent(judged::add);
    }
    boolean lacksDeploy =
        known
            .filter(stamp -> stamp.clusterId() == latest.clusterId())
            .filter(stamp -> !stamp.isIn(logState.code().orElseThrow()))
            .isPresent();
    return judged.stream()
        .flatMap(
            state ->
                whyNotOf(state, latest, logState.timeline())
                    .or(() -> Optional.of(LOST_DEPLOY).filter(_ -> lacksDeploy))
                    .map(
                        reason -> new Objection(state, reason, mayObjectTo(logState, state, known)))
                    .stream())
        .findFirst();
  }

  private Optional<String> whyNotOf(HeldState held, Snapshot latest, Timeline timeline) {
    if (latest.clusterId() != held.clusterId()) {
      if (isRestoredLater(held, latest)) {
        return Optional.of(
            (latest.isOfRestoredCluster()
                    ? "the log is of an earlier restore than the disk"
                    : "the log is from before the restore that the disk belongs to")
                + ". If the disk's restore was only for staging, delete `store` and keep its copies");
      }
      return isRestoredFrom(held, latest)
          ? Optional.empty()
          : Optional.of("the log is that of another cluster");
    }
    if (latest.number() < held.number()) {
      return Optional.of("the log has gone back to snapshot " + latest.number());
    }
    boolean hasSeenLoss = Arrays.equals(disk.read(LOSS_KEY), bytesOf(held.clusterId()));
    if (held.stamps().isEmpty() || held.number() < latest.spare().number()) {
      // There is no snapshot to compare, as is usual for a worker that was away for long.
      if (hasSeenLoss) {
        return Optional.of("the log had gone back at an earlier start, and has moved on since");
      }
      return held.stamps().stream().allMatch(stamp -> mayBeIn(stamp, latest, timeline))
          ? Optional.empty()
          : Optional.of("the log has gone back, and has moved on since");
    }
    SnapshotStamp stamp = held.stamps().getFirst();
    try {
      if (!stamp.equals(uncompared) && !isInHistory(stamp, held.number(), latest)) {
        return Optional.of(OTHER_SNAPSHOT);
      }
    } catch (BucketUnavailable failure) {
      if (hasSeenLoss || !isOfKnownEpoch(stamp, latest, timeline)) {
        throw failure;
      }
      uncompared = stamp;
    }
    if (hasSeenLoss) {
      disk.writeLasting(new Change(LOSS_KEY, null));
    }
    return Optional.empty();
  }

  private static boolean isOfKnownEpoch(SnapshotStamp stamp, Snapshot latest, Timeline timeline) {
    return stamp.epochId() != 0
        && timeline.epochBefore(stamp.position()).isPresent()
        && mayBeIn(stamp, latest, timeline);
  }

  /**
   * Does not block. Whether nothing may be built on the disk's partitions before {@link #compare}.
   */
  boolean isUncompared() {
    return uncompared != null;
  }

  /** Does not block. Call it once the disk holds nothing of the time before this process. */
  void forgetUncompared() {
    uncompared = null;
  }

  /** Makes up for a comparison that the bucket has failed. It needs the bucket too. */
  void compare(Snapshot latest) {
    SnapshotStamp stamp = uncompared;
    if (stamp != null
        && stamp.number() >= latest.spare().number()
        && !isInHistory(stamp, stamp.number(), latest)) {
      throw new Objection(HeldState.of(stamp), OTHER_SNAPSHOT, false).toException();
    }
    uncompared = null;
  }

  /** A log that was put back gives the lost positions out again, in another epoch. */
  private static boolean mayBeIn(SnapshotStamp stamp, Snapshot latest, Timeline timeline) {
    return stamp.position() <= latest.position()
        && timeline.epochBefore(stamp.position()).stream()
            .allMatch(
                epoch ->
                    stamp.epochId() == 0
                        ? epoch.firstTimeMillis() <= stamp.timeMillis()
                        : epoch.id() == stamp.epochId());
  }

  /** By a restore, the operator may have chosen to give up whatever came after the backup. */
  private static boolean isRestoredFrom(HeldState held, Snapshot latest) {
    return latest.isOfRestoredCluster() && sharesKey(held, latest);
  }

  private static boolean sharesKey(HeldState held, Snapshot latest) {
    return held.stamps().stream()
        .allMatch(stamp -> stamp.fingerprintKey() == latest.fingerprintKey());
  }

  /** It is the latest restore that the operator has chosen, and that may have served since. */
  private static boolean isRestoredLater(HeldState held, Snapshot latest) {
    return sharesKey(held, latest)
        && Snapshot.restoreMicros(held.clusterId(), latest.fingerprintKey())
            > Snapshot.restoreMicros(latest.clusterId(), latest.fingerprintKey());
  }

  private boolean isInHistory(SnapshotStamp stamp, long number, Snapshot latest) {
    return number >= latest.spare().lastNumber()
        ? SnapshotStamp.of(snapshotAt(number, latest)).equals(stamp)
        : StateIndexes.indexChecksumOf(log, number, latest.spare())
            .equals(Optional.of(stamp.indexChecksum()));
  }

  /** Each delta's index names the snapshot before it. */
  private Snapshot snapshotAt(long number, Snapshot latest) {
    Snapshot found = latest;
    while (found.number() > number) {
      int steps = (int) Math.min(found.number() - number, found.recentIndexes().size());
      byte[] index = Blobs.read(log, found.recentIndexes().get(steps - 1));
      found = SnapshotIndex.CODEC.decode(index).previous();
    }
    return found;
  }

  private static byte[] bytesOf(long number) {
    return ByteBuffer.allocate(Long.BYTES).putLong(number).array();
  }
}
