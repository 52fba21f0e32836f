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
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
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

  private ControlLogState() {}

  /** Blocks. */
  public static ControlLogState read(Log log) {
    return of(entriesFrom(log, 0));
  }

  /**
   * Blocks, and reads only what follows the cut of a snapshot that is known to be committed. That
   * is enough, since its record repeats all else that a leader needs. The log is trimmed only every
   * few seconds, which under load is tens of megabytes.
   */
  public static ControlLogState readSince(Log log, Snapshot committed) {
    List<Log.Entry> tail = entriesFrom(log, committed.streamOffsets().get(Streams.CONTROL));
    try {
      if (!tail.isEmpty()) {
        return of(tail);
      }
    } catch (LogUnavailable _) {
      // A log that has gone back lacks that snapshot, and only the whole says where it ends.
    }
    return read(log);
  }

  private static ControlLogState of(List<Log.Entry> logged) {
    ControlLogState logState = new ControlLogState();
    if (logged.isEmpty()) {
      return logState;
    }
    long start = logged.getFirst().offset();
    List<ControlRecord> records = logged.stream().map(ControlRecord::from).toList();
    logState.nextOffset = start == 0 ? 0 : logState.anchor(records, start);
    for (long end = start + records.size(); logState.nextOffset < end; logState.nextOffset++) {
      int index = (int) (logState.nextOffset - start);
      logState.follow(records.get(index), logged.get(index));
    }
    logState.checkWhole(start);
    return logState;
  }

  /**
   * Blocks, and reads only the last few records and what has been appended since. Returns this
   * state, changed, or a new one if the log no longer has those few.
   */
  public ControlLogState readOn(Log log) {
    int count = unsettled.size();
    long from = nextOffset - count;
    List<Log.Entry> logged = entriesFrom(log, from);
    if (logged.size() < count
        || (!logged.isEmpty() && logged.getFirst().offset() != from)
        || IntStream.range(0, count)
            .anyMatch(i -> !Arrays.equals(logged.get(i).bytes(), unsettled.get(i).bytes()))) {
      return read(log);
    }
    for (Log.Entry entry : logged.subList(count, logged.size())) {
      follow(ControlRecord.from(entry), entry);
      nextOffset++;
    }
    return this;
  }

  /** Blocks. A record that is missing between two others may have been committed. */
  static List<Log.Entry> entriesFrom(Log log, long offset) {
    List<Log.Entry> logged = log.readFrom(Streams.CONTROL, offset);
    for (int i = 1; i < logged.size(); i++) {
      long expected = logged.get(i - 1).offset() + 1;
      if (logged.get(i).offset() != expected) {
        throw new LogUnavailable("a read of the control log skipped offset " + expected);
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
        new Timeline.Epoch(gap.firstPosition(), gap.timeMillis(), secretRandom.getAsLong());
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
   * Finds where to start in a log whose beginning was trimmed: the earliest record that a later
   * append names as its predecessor, and which is therefore known to be committed.
   */
  private long anchor(List<ControlRecord> records, long start) {
    long offset =
        records.stream()
            .mapToLong(record -> record instanceof LeaderAppend append ? append.previous() : -1)
            .filter(previous -> previous >= start && previous < start + records.size())
            .min()
            .orElseThrow(ControlLogState::trimmedMeanwhile);
    switch (records.get((int) (offset - start))) {
      case Claim claim -> generation = claim.deposes();
      case LeaderAppend append -> {
        generation = append.generation();
        lastCommitted = append.previous();
      }
      case LeaderProbe _ -> throw new LogUnavailable("no link can follow offset " + offset);
    }
    return offset;
  }

  private void follow(ControlRecord record, Log.Entry entry) {
    long offset = entry.offset();
    unsettled.add(entry);
    switch (record) {
      case Claim claim when claim.deposes() == generation -> {
        generation = offset;
        leader = claim.claimant();
        committed(offset);
      }
      case LeaderAppend append
          when append.generation() == generation && append.previous() == lastCommitted -> {
        append.entries().forEach(this::take);
        unsettled.removeIf(earlier -> earlier.offset() <= append.previous());
        committed(offset);
      }
      case Claim _, LeaderAppend _ -> {}
      case LeaderProbe _ -> probedLeader = true;
    }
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

  private void checkWhole(long start) {
    if (snapshot == null || roster == null) {
      if (start > 0) {
        throw trimmedMeanwhile();
      }
      return;
    }
    long end = batches.isEmpty() ? snapshot.position() : batches.getLast().endPosition();
    // Until the first batch after a restore is committed, the settled position is where it begins.
    long settled = unsettledBatches.settledPosition();
    if (!isUnbroken(snapshot.position(), batches)
        || (end < settled && !timeline.skips(end, settled))) {
      throw trimmedMeanwhile();
    }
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

  private static LogUnavailable trimmedMeanwhile() {
    return new LogUnavailable("the control log lacks its last snapshot or a manifest after it");
  }
}
