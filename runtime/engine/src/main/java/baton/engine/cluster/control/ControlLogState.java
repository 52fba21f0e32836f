package baton.engine.cluster.control;

import baton.engine.batch.Batch;
import baton.engine.cluster.control.ControlRecord.Claim;
import baton.engine.cluster.control.ControlRecord.LeaderAppend;
import baton.engine.cluster.control.ControlRecord.LeaderProbe;
import baton.engine.cluster.port.ClusterMember;
import baton.engine.cluster.port.ClusterVersion;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.port.LogUnavailable;
import baton.engine.cluster.port.Streams;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.SortedMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The cluster's durable state, as a fold over the control log: the current generation and its
 * leader, the last roster and snapshot, and the batches since. It applies the fencing rules of
 * {@link ControlRecord}, and ignores the records that they reject.
 */
public final class ControlLogState {
  public static final long NO_GENERATION = -1;

  /** A snapshot, and every batch after it. */
  public record Tail(Snapshot snapshot, List<LoggedBatch> batches) {}

  private final List<LoggedBatch> batches = new ArrayList<>();

  private UnsettledBatches unsettledBatches = new UnsettledBatches();

  /** The last snapshot between two batches, and the batches that later ones hold all of. */
  private Snapshot checkedSnapshot;

  private final List<LoggedBatch> sinceChecked = new ArrayList<>();

  /**
   * The last records that were read, back to one that a leader has named as committed. Their
   * appends may never have been acknowledged, and others may then take their place.
   */
  private final List<Log.Entry> unsettled = new ArrayList<>();

  private long generation = NO_GENERATION;
  private long lastCommitted = NO_GENERATION;
  private long nextOffset;
  private int version = ClusterVersion.FIRST;
  private boolean probedLeader;
  private ClusterMember leader;
  private Roster roster;
  private AgreedSettings agreedSettings = new AgreedSettings(List.of());
  private DeployedCode code;
  private Snapshot snapshot;
  private Quarantine quarantine = Quarantine.EMPTY;
  private Timeline timeline = Timeline.EMPTY;
  private UnfinishedBase unfinishedBase;
  private LastBlobs lastBlobs = LastBlobs.NONE;
  private LargestWorker largestWorker = LargestWorker.NONE;

  private OpenSpools openSpools = OpenSpools.NONE;

  private LandmarkIndex landmarks = new LandmarkIndex();
  private boolean isOutline;

  ControlLogState() {}

  /** One that tells the same, but cannot read on. */
  ControlLogState copy() {
    ControlLogState copy = new ControlLogState();
    copy.batches.addAll(batches);
    copy.unsettledBatches = unsettledBatches.copy();
    copy.checkedSnapshot = checkedSnapshot;
    copy.sinceChecked.addAll(sinceChecked);
    copy.generation = generation;
    copy.lastCommitted = lastCommitted;
    copy.nextOffset = nextOffset;
    copy.version = version;
    copy.probedLeader = probedLeader;
    copy.leader = leader;
    copy.roster = roster;
    copy.agreedSettings = agreedSettings;
    copy.code = code;
    copy.snapshot = snapshot;
    copy.quarantine = quarantine;
    copy.timeline = timeline;
    copy.unfinishedBase = unfinishedBase;
    copy.lastBlobs = lastBlobs;
    copy.largestWorker = largestWorker;
    copy.openSpools = openSpools;
    copy.landmarks = landmarks.copy();
    copy.isOutline = isOutline;
    return copy;
  }

  /** Blocks, and reads the whole stream. Workers use a {@link ControlReader}. */
  public static ControlLogState read(Log log) {
    ControlFold fold = new ControlFold(0);
    return fold.readOn(log, _ -> {}).orElseThrow(fold::failure);
  }

  /**
   * A state without batches, which cannot read on.
   *
   * @param last a record that is committed
   * @param landmarks the records that it names
   * @param head it and all later ones, by offset
   */
  static ControlLogState outlineOf(
      LeaderAppend last, List<ControlRecord> landmarks, SortedMap<Long, ControlRecord> head) {
    ControlLogState outline = new ControlLogState();
    outline.isOutline = true;
    for (ControlRecord landmark : landmarks) {
      switch (landmark) {
        case Claim claim -> outline.leader = claim.claimant();
        case LeaderAppend append -> append.entries().forEach(outline::take);
        case LeaderProbe _ -> throw new IllegalArgumentException("a probe is no landmark");
      }
    }
    outline.generation = last.generation();
    outline.lastCommitted = last.previous();
    head.forEach(outline::follow);
    return outline;
  }

  /**
   * Blocks, and reads only the last few records and what has been appended since. Returns this
   * state, changed, or a new one if the log no longer has those few.
   */
  public ControlLogState readOn(Log log) {
    return followSequel(log, _ -> {}) ? this : read(log);
  }

  /** Blocks. Returns whether the log still had the last few records. */
  boolean followSequel(Log log, Consumer<Log.Entry> observer) {
    Sequel sequel = new Sequel();
    log.visitFrom(Streams.CONTROL, sequel.expected, observer.andThen(sequel));
    return sequel.fits && sequel.known.isEmpty();
  }

  /** Follows new records, as long as the unsettled ones before them are unchanged. */
  private final class Sequel implements Consumer<Log.Entry> {
    final Queue<Log.Entry> known = new ArrayDeque<>(unsettled);
    long expected = nextOffset - known.size();
    boolean fits = true;

    @Override
    public void accept(Log.Entry entry) {
      fits &= entry.offset() == expected++;
      if (!known.isEmpty()) {
        fits &= Arrays.equals(entry.bytes(), known.remove().bytes());
      } else if (fits) {
        follow(entry);
      }
    }
  }

  /** Blocks. A record that is missing between two others may have been committed. */
  static List<Log.Entry> entriesFrom(Log log, long offset) {
    List<Log.Entry> logged = log.readFrom(Streams.CONTROL, offset);
    for (int i = 1; i < logged.size(); i++) {
      long expected = logged.get(i - 1).offset() + 1;
      if (logged.get(i).offset() != expected) {
        throw skipOf(expected);
      }
    }
    return logged;
  }

  public long generation() {
    return generation;
  }

  /** The {@link ClusterVersion}, which never goes down. */
  public int version() {
    return version;
  }

  /** Empty before the first claim. */
  public Optional<ClusterMember> leader() {
    return Optional.ofNullable(leader);
  }

  /** The offset of the last claim or append that is committed. */
  public long lastCommitted() {
    return lastCommitted;
  }

  /** Every position before it is committed, void, or skipped by a restore. */
  public long settledPosition() {
    return timeline.nextPosition(Math.max(snapshot.position(), unsettledBatches.settledPosition()));
  }

  /** How many batches are committed above the settled position. */
  int unsettledCount() {
    return unsettledBatches.count();
  }

  public long nextOffset() {
    return nextOffset;
  }

  /**
   * Whether the latest generation is that member's, and nothing has been committed in it since the
   * claim.
   */
  public boolean isFreshlyClaimedBy(ClusterMember member) {
    return member.equals(leader) && lastCommitted == generation;
  }

  public boolean hasUnansweredLeaderProbe() {
    return probedLeader;
  }

  /** Empty in a new cluster. */
  public Optional<Roster> roster() {
    return Optional.ofNullable(roster);
  }

  /** Those of the last roster. Each leader logs its own, and takes none from the last. */
  public AgreedSettings agreedSettings() {
    return agreedSettings;
  }

  /** Empty until a cluster has been founded or restored in the log. */
  public Optional<Snapshot> snapshot() {
    return Optional.ofNullable(snapshot);
  }

  /** Empty in an empty log. */
  public Optional<DeployedCode> code() {
    return Optional.ofNullable(code);
  }

  /** A restore logs its code first, and its snapshot last. */
  public boolean hasUnfinishedRestore() {
    return code != null && snapshot == null;
  }

  public Quarantine quarantine() {
    return quarantine;
  }

  public LargestWorker largestWorker() {
    return largestWorker;
  }

  public LastBlobs lastBlobs() {
    return lastBlobs;
  }

  /** Unless it is empty, manifests may have been acknowledged that this state lacks. */
  public OpenSpools openSpools() {
    return openSpools;
  }

  /** For the winner of a claim, which goes on with it. */
  LandmarkIndex landmarks() {
    requireBatches();
    return landmarks.copy();
  }

  private void requireBatches() {
    if (isOutline) {
      throw new IllegalStateException("an outline has no batches");
    }
  }

  /** Takes in the manifests that follow the control stream's last. Do not read on after that. */
  void adopt(List<SpooledManifest> spooled) {
    spooled.forEach(manifest -> manifest.entries().forEach(this::take));
  }

  public Timeline timeline() {
    return timeline;
  }

  public Optional<UnfinishedBase> unfinishedBase() {
    return Optional.ofNullable(unfinishedBase)
        .filter(base -> base.start().number() > snapshot.base().number());
  }

  /**
   * The settled batches after the snapshot, in order. If a replay cut the snapshot, it may already
   * hold the first calls of the first of them.
   */
  public List<LoggedBatch> batches() {
    requireBatches();
    return Collections.unmodifiableList(batches);
  }

  /**
   * What follows {@link #batches} if the last leader commits nothing more: the batches that are
   * committed above the settled position, and voids in the gaps. A living leader may yet fill
   * those.
   */
  public List<LoggedBatch> unsettledBatches() {
    return unsettledBatches.ifClosed();
  }

  /** Whether the snapshot holds every position that the log names. */
  public boolean isAllInSnapshot() {
    return batches.isEmpty() && unsettledBatches.closing().isEmpty();
  }

  /**
   * Voids the gaps that the last leader left, and returns the entries that say so. The winner of a
   * claim must commit them with its roster, and must not read on with this state.
   *
   * <p>The positions that this settles get an epoch of their own. If the log is an old copy, its
   * gaps were filled in the history that was lost, and a mark from there must not pass.
   */
  public List<ControlEntry> closeGaps(LongSupplier secretRandom) {
    if (!(unsettledBatches.closing().orElse(null) instanceof Manifest closing)) {
      return List.of();
    }
    Batch gap = closing.batchOf(closing.batches().getFirst());
    Timeline.Epoch epoch =
        new Timeline.Epoch(
            gap.firstPosition(),
            gap.timeMillis(),
            secretRandom.getAsLong(),
            version >= ClusterVersion.V0_4_0 ? unsettledCount() : 0);
    List<ControlEntry> entries = List.of(timeline.with(epoch), closing);
    entries.forEach(this::take);
    return entries;
  }

  /**
   * Empty unless a replay has cut the snapshot within a batch, and so may have stored what differs
   * from the first run. The log then still has all that follows an earlier snapshot.
   */
  public Optional<Tail> tailOfCheckedSnapshot() {
    List<LoggedBatch> all = Stream.concat(sinceChecked.stream(), batches.stream()).toList();
    return checkedSnapshot == null
            || !isSnapshotWithinABatch()
            || all.getFirst().batch().firstPosition() != checkedSnapshot.position()
            || !isUnbroken(checkedSnapshot.position(), all)
        ? Optional.empty()
        : Optional.of(new Tail(checkedSnapshot, all));
  }

  private boolean isSnapshotWithinABatch() {
    return !batches.isEmpty() && batches.getFirst().batch().firstPosition() < snapshot.position();
  }

  /**
   * Where to start in a log whose beginning was trimmed. The anchor is a record that a later append
   * names as its predecessor, and which is therefore known to be committed.
   */
  static ControlLogState before(Log.Entry anchor) {
    ControlLogState logState = new ControlLogState();
    switch (ControlRecord.from(anchor)) {
      case Claim claim -> logState.generation = claim.deposes();
      case LeaderAppend append -> {
        logState.generation = append.generation();
        logState.lastCommitted = append.previous();
      }
      case LeaderProbe _ ->
          throw new LogUnavailable("no link can follow offset " + anchor.offset());
    }
    return logState;
  }

  void follow(Log.Entry entry) {
    ControlRecord record = ControlRecord.from(entry);
    unsettled.add(entry);
    follow(entry.offset(), record);
  }

  private void follow(long offset, ControlRecord record) {
    switch (record) {
      case Claim claim when claim.deposes() == generation -> {
        generation = offset;
        leader = claim.claimant();
        landmarks.claimed(offset, claim);
        committed(offset);
      }
      case LeaderAppend append
          when append.generation() == generation && append.previous() == lastCommitted -> {
        append.entries().forEach(this::take);
        landmarks.committed(offset, append.previous(), append.entries());
        unsettled.removeIf(earlier -> earlier.offset() <= append.previous());
        committed(offset);
      }
      case Claim _, LeaderAppend _ -> {}
      case LeaderProbe _ -> probedLeader = true;
    }
    nextOffset = offset + 1;
  }

  private void committed(long offset) {
    lastCommitted = offset;
    probedLeader = false;
  }

  private void take(ControlEntry entry) {
    switch (entry) {
      case Manifest manifest -> batches.addAll(unsettledBatches.add(manifest));
      case LoggedBatch logged -> take(Manifest.of(logged));
      case AgreedSettings next -> agreedSettings = next;
      case Quarantine next -> quarantine = next;
      case LargestWorker next -> largestWorker = next;
      case LastBlobs next -> lastBlobs = next;
      case OpenSpools next -> openSpools = next;
      case Timeline next -> timeline = next;
      case UnfinishedBase next -> unfinishedBase = next;
      case Roster next -> {
        riseTo(next.version());
        roster = next;
        code = next.code();
        leader = next.member(0);
      }
      case Restored restored -> {
        riseTo(restored.version());
        code = restored.code();
        leader = null;
        if (snapshot == null) {
          batches.clear(); // Those of a restore that was interrupted.
          unsettledBatches = new UnsettledBatches();
        }
      }
      case Snapshot next -> {
        snapshot = next;
        Predicate<LoggedBatch> isHeld = logged -> logged.endPosition() <= next.position();
        batches.stream().filter(isHeld).forEach(sinceChecked::add);
        batches.removeIf(isHeld);
        if (!isSnapshotWithinABatch()) {
          checkedSnapshot = next;
          sinceChecked.clear();
        }
      }
    }
  }

  private void riseTo(int loggedVersion) {
    version = Math.max(version, loggedVersion);
    ClusterVersion.requireReadable(version);
  }

  boolean isWhole(long start) {
    if (snapshot == null || roster == null) {
      return start == 0;
    }
    long end = batches.isEmpty() ? snapshot.position() : batches.getLast().endPosition();
    // Until the first batch after a restore is committed, the settled position is where it begins.
    long settled = unsettledBatches.settledPosition();
    return isUnbroken(snapshot.position(), batches)
        && (end >= settled || timeline.skips(end, settled));
  }

  /** Whether the batches have every position from that one on, but for those that restores skip. */
  private boolean isUnbroken(long start, List<LoggedBatch> inOrder) {
    long position = start;
    for (LoggedBatch logged : inOrder) {
      long first = logged.batch().firstPosition();
      boolean follows = logged == inOrder.getFirst() ? first <= position : first == position;
      if (!follows && !(first > position && timeline.skips(position, first))) {
        return false;
      }
      position = logged.endPosition();
    }
    return true;
  }

  static LogUnavailable skipOf(long offset) {
    return new LogUnavailable("a read of the control log skipped offset " + offset);
  }
}
