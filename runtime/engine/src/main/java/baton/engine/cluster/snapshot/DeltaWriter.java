package baton.engine.cluster.snapshot;

import baton.engine.cluster.control.KindSet;
import baton.engine.cluster.control.PartitionAssignment;
import baton.engine.cluster.control.Roster;
import baton.engine.cluster.port.ClusterVersion;
import baton.engine.cluster.port.Disk;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.port.Platform;
import baton.engine.cluster.port.Streams;
import baton.engine.cluster.serving.Scheduler;
import baton.engine.cluster.settings.Settings;
import baton.engine.cluster.snapshot.GainedCopies.Copy;
import baton.engine.cluster.storage.Chunk;
import baton.engine.cluster.storage.HeldDelta;
import baton.engine.cluster.storage.LocalSnapshotStore;
import baton.engine.cluster.storage.PackedDelta;
import baton.engine.cluster.storage.SnapshotPart;
import baton.engine.cluster.storage.StreamedDelta;
import baton.engine.cluster.support.Jobs;
import baton.engine.cluster.support.Telemetry;
import baton.engine.cluster.support.WorkerClock;
import baton.engine.cluster.wire.MemberChannel;
import baton.engine.cluster.wire.Message.Gain;
import baton.engine.cluster.wire.Message.Report;
import baton.engine.cluster.wire.Message.Task;
import baton.engine.cluster.wire.PeerMessage;
import baton.engine.state.Change;
import baton.engine.state.Overlay;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;

/**
 * Writes this worker's part of each snapshot: the changes since the last one (a delta). It appends
 * them to the log, and sends a copy straight to each standby. A standby that read the log instead
 * would fetch every other standby's changes along with its own.
 */
public final class DeltaWriter {
  /** A larger copy would hold up pings and hops, so that standby is left to read the log. */
  private static final int MAX_COPY_BYTES = 16 << 20;

  /** What the log is taken to accept without delaying manifests. */
  private static final int LOG_BYTES_PER_MILLI = 50_000;

  /**
   * The most that one worker's turn delays the next. Deltas that reach the log together delay
   * manifests, but a few workers with huge deltas should not wait long for each other.
   */
  private static final int LONGEST_TURN_MILLIS = 30;

  /** Turns that end this soon do not hold up even the earliest next snapshot. */
  private static final int SHORTEST_SPREADS_IN_A_PERIOD = 7;

  /** A delta of over one part in so many of the heap is not also held in its compressed form. */
  private static final int HEAP_PARTS_FOR_STREAMING = 4;

  /** A delta that waits for its turn at the log. */
  private record Turn(long dueMillis, long number, List<Chunk> chunks) {}

  private record Packed(
      PackedDelta delta,
      List<Chunk> chunks,
      KindSet storedKinds,
      Map<String, List<byte[]>> copiesByAddress) {}

  private final long snapshotPeriodMillis;
  private final WorkerClock clock;
  private final Telemetry telemetry;
  private final Platform platform;
  private final Log log;
  private final Disk disk;
  private final Jobs jobs;
  private final MemberChannel channel;
  private final LocalSnapshotStore localStore;
  private final ReportAggregator reports;
  private final long generation;
  private final boolean sendsKinds;
  private final BitSet owned;
  private final int[] standbys;
  private final Map<Integer, BitSet> partitionsByStandby = new TreeMap<>();
  private final Scheduler scheduler;
  private GainedCopies gained;
  private long cutNumber;
  private long cutMillis;
  private long millisBetweenCuts;
  private long storedNumber;
  private Turn turn;
  private Report unsent;
  private boolean isHurried;

  public DeltaWriter(
      long snapshotPeriodMillis,
      WorkerClock clock,
      Telemetry telemetry,
      Platform platform,
      Log log,
      Disk disk,
      Jobs jobs,
      MemberChannel channel,
      LocalSnapshotStore localStore,
      ReportAggregator reports,
      Scheduler scheduler) {
    this.snapshotPeriodMillis = snapshotPeriodMillis;
    this.clock = clock;
    this.telemetry = telemetry;
    this.platform = platform;
    this.log = log;
    this.disk = disk;
    this.jobs = jobs;
    this.channel = channel;
    this.localStore = localStore;
    this.reports = reports;
    this.scheduler = scheduler;
    cutMillis = clock.realMillis();
    generation = channel.roster().generation();
    sendsKinds = channel.roster().version() >= ClusterVersion.V0_4_0;
    owned = channel.roster().assignments().get(channel.self()).owned();
    gained = new GainedCopies(List.of(), owned);
    standbys = channel.roster().holders(PartitionAssignment::standby);
    for (int worker = 0; worker < channel.roster().size(); worker++) {
      BitSet kept = channel.roster().assignments().get(worker).standby();
      if (kept.intersects(owned)) {
        partitionsByStandby.put(worker, (BitSet) kept.clone());
        partitionsByStandby.get(worker).and(owned);
      }
    }
    if (partitionsByStandby.isEmpty()) {
      partitionsByStandby.put(Roster.NOBODY, owned);
    }
  }

  /** {@code storedKinds} are all that this worker has encoded so far. */
  public void cut(long number, List<Change> changes, KindSet storedKinds) {
    if (cutNumber == 0) {
      storedNumber = number - 1;
    }
    cutNumber = number;
    millisBetweenCuts = clock.realMillis() - cutMillis;
    cutMillis = clock.realMillis();
    if (Overlay.bytesOf(changes) > platform.heapBytes() / HEAP_PARTS_FOR_STREAMING) {
      stream(number, new StreamedDelta(changes, disk.hashSeed(), standbys), storedKinds);
      return;
    }
    GainedCopies copies = gained;
    jobs.insist(_ -> pack(number, changes, storedKinds, copies), packed -> send(number, packed));
  }

  public void copyTo(List<Gain> gains) {
    gained = new GainedCopies(gains, owned);
  }

  /** From now on, each delta is appended as soon as it is packed. */
  public void hurry() {
    isHurried = true;
    tick();
  }

  public void tick() {
    if (turn != null && (isHurried || clock.realMillis() >= turn.dueMillis())) {
      List<Chunk> chunks = turn.chunks();
      append(turn.number(), stream -> Chunk.appendAll(log, stream, chunks));
      turn = null;
    }
  }

  /** Whether a delta is in the log, and its report waits only for this worker's disk. */
  public boolean awaitsDisk() {
    return unsent != null;
  }

  /**
   * Frees the changes that the disk now has. A delta is reported only once the disk has the one
   * before, so that memory holds the changes of two snapshots at most.
   */
  public void diskProgressed() {
    long watermark = localStore.lowestWatermark(owned);
    for (; storedNumber < Math.min(watermark, cutNumber); storedNumber++) {
      scheduler.stored(storedNumber + 1);
    }
    if (unsent != null && watermark >= unsent.number() - 1) {
      reports.add(channel.self(), unsent);
      unsent = null;
    }
  }

  /** Its standbys get no copy, and read it from the log. */
  private void stream(long number, StreamedDelta delta, KindSet storedKinds) {
    localStore.hold(new HeldDelta(generation, number, owned, List.of(), storedKinds, null, delta));
    append(number, stream -> delta.appendTo(log, stream));
  }

  private void send(long number, Packed packed) {
    packed
        .copiesByAddress()
        .forEach(
            (address, peerMessages) ->
                peerMessages.forEach(peerMessage -> platform.send(address, peerMessage)));
    List<Chunk> chunks = packed.chunks();
    localStore.hold(
        new HeldDelta(
            generation,
            number,
            owned,
            chunks.stream().map(Chunk::bytes).toList(),
            packed.storedKinds(),
            packed.delta(),
            null));
    long bytes = bytesOf(chunks);
    telemetry.count("delta_bytes", bytes);
    turn = new Turn(clock.realMillis() + waitMillis(bytes), number, chunks);
    tick();
  }

  /**
   * The workers append one after another, but all within a third of the time between two cuts. The
   * next cut waits for the last of them, and a failover replays all since a cut.
   */
  private long waitMillis(long bytes) {
    int workerCount = channel.roster().size();
    long allMillis =
        Math.min(
            workerCount
                * Math.min(bytes, LONGEST_TURN_MILLIS * LOG_BYTES_PER_MILLI)
                / LOG_BYTES_PER_MILLI,
            Math.clamp(
                millisBetweenCuts / 3,
                snapshotPeriodMillis / SHORTEST_SPREADS_IN_A_PERIOD,
                snapshotPeriodMillis * 2 / 3));
    return allMillis * channel.self() / workerCount - Settings.TICK_MILLIS;
  }

  private void append(long number, IntFunction<List<SnapshotPart>> toStream) {
    int choice = channel.self();
    int version = channel.roster().version();
    jobs.insist(
        failures -> toStream.apply(Streams.delta(choice + failures, version)),
        parts -> {
          unsent = new Report(Task.DELTA, number, parts, disk.lastingBytes(owned));
          diskProgressed();
        });
  }

  /** Runs in a job. */
  private Packed pack(long number, List<Change> changes, KindSet storedKinds, GainedCopies copies) {
    PackedDelta delta = new PackedDelta(changes, disk.hashSeed(), standbys);
    Packed packed = new Packed(delta, new ArrayList<>(), storedKinds, new TreeMap<>());
    partitionsByStandby.forEach(
        (standby, partitions) -> {
          List<Chunk> chunks = delta.chunksOf(standby);
          packed.chunks().addAll(chunks);
          if (standby != Roster.NOBODY) {
            addCopy(number, new Copy(channel.roster().member(standby), partitions, chunks), packed);
          }
        });
    if (bytesOf(packed.chunks()) <= MAX_COPY_BYTES) {
      copies.pack(changes, disk.hashSeed()).forEach(copy -> addCopy(number, copy, packed));
    }
    return packed;
  }

  private void addCopy(long number, Copy copy, Packed packed) {
    if (bytesOf(copy.chunks()) <= MAX_COPY_BYTES) {
      List<byte[]> bytes = copy.chunks().stream().map(Chunk::bytes).toList();
      packed
          .copiesByAddress()
          .computeIfAbsent(copy.member().address(), _ -> new ArrayList<>())
          .add(
              PeerMessage.CODEC.encode(
                  new PeerMessage.StandbyDelta(
                      generation,
                      number,
                      copy.partitions(),
                      bytes,
                      sendsKinds ? packed.storedKinds() : KindSet.EMPTY)));
    }
  }

  private static long bytesOf(List<Chunk> chunks) {
    return chunks.stream().mapToLong(chunk -> chunk.bytes().length).sum();
  }
}
