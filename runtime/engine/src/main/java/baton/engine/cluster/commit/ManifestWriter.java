package baton.engine.cluster.commit;

import baton.engine.batch.Batch;
import baton.engine.batch.IdRules;
import baton.engine.batch.WriteDigest;
import baton.engine.cluster.control.ControlEntry;
import baton.engine.cluster.control.ControlLogState;
import baton.engine.cluster.control.ControlLogWriter;
import baton.engine.cluster.control.LoggedBatch;
import baton.engine.cluster.control.Manifest;
import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.control.StreamOffsets;
import baton.engine.cluster.control.Timeline;
import baton.engine.cluster.control.UnsettledBatches;
import baton.engine.cluster.format.BlobRef;
import baton.engine.cluster.format.Payload;
import baton.engine.cluster.port.ClusterVersion;
import baton.engine.cluster.scheduling.SchedulerContext;
import baton.steps.release.CompilerRelease;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Records the manifests of a {@link CommitQueue} in the control log, for one generation. It also
 * keeps what a snapshot needs to know of them.
 *
 * <p>One manifest is in flight at a time, which would bound the cluster's rate. So the input that
 * would overflow the next one is appended beside it. The gain is in journal page 257.
 */
public final class ManifestWriter {
  /** One for each of three log nodes. */
  private static final int OVERFLOWS_IN_FLIGHT = 3;

  /** Snapshots, timers and effects wait for the settled position, so this is short. */
  private static final long UNAWAITED_NANOS = 10_000_000;

  private final SchedulerContext context;
  private final InputAppends overflow;
  private final ControlLogWriter controlLog;
  private final StreamOffsets streamOffsets;
  private final Consumer<Manifest> committed;
  private Batch first;
  private final UnsettledBatches unsettled = new UnsettledBatches();

  /** The settled batches that have a position beyond the latest snapshot, in order. */
  private final List<LoggedBatch> unsnapshotted;

  private final TailBudget tailBudget = new TailBudget();

  /** By first position, for the unlisted batches whose input lies outside their manifest. */
  private final Map<Long, Long> reportedMillis = new HashMap<>();

  /** Null until the replay has ended. */
  private CommitQueue queue;

  private Timeline timeline;
  private boolean hasEpoch;
  private long earliestTimeMillis = Long.MAX_VALUE;
  private long settledPosition;

  /** What the latest manifest had no room for, and the input that has been kept inline since. */
  private long inlineBytes;

  /** No recorded manifest names a position from this one on. */
  private long recordedEnd;

  /**
   * @param committed is told of each manifest, once the replies of its batches may leave
   */
  public ManifestWriter(
      SchedulerContext context,
      ControlLogWriter controlLog,
      StreamOffsets streamOffsets,
      ControlLogState logState,
      Consumer<Manifest> committed) {
    if (!logState.unsettledBatches().isEmpty()) {
      throw new IllegalStateException("the last generation's gaps have not been closed");
    }
    this.context = context;
    this.controlLog = controlLog;
    this.streamOffsets = streamOffsets;
    this.committed = committed;
    overflow = new InputAppends(context, 1, OVERFLOWS_IN_FLIGHT);
    unsnapshotted = new ArrayList<>(logState.batches());
    timeline = logState.timeline();
    Snapshot snapshot = context.snapshot();
    settledPosition = snapshot.position();
    long timeMillis = snapshot.timeMillis();
    long horizonMillis = snapshot.horizonMillis();
    for (LoggedBatch logged : unsnapshotted) {
      settledPosition = logged.endPosition();
      timeMillis = logged.batch().timeMillis();
      horizonMillis = Math.max(horizonMillis, logged.batch().idRules().horizonMillis());
      logged.parts().forEach(streamOffsets::note);
      tailBudget.add(logged.parts());
    }
    first =
        new Batch(
            timeline.nextPosition(settledPosition),
            timeMillis,
            context.ports().platform().secretRandom(),
            context.ports().platform().secretRandom(),
            context.settings().limits(),
            new IdRules(horizonMillis, context.settings().batches().datedIdsOnly()));
    recordedEnd = first.firstPosition();
  }

  /** Where this generation begins: its first position, earliest time and horizon, and its seed. */
  public Batch first() {
    return first;
  }

  /**
   * Call it once, before the first batch is placed. The log may not know the sum of digests that
   * the replay has reached, if a restore cut its last batch short.
   *
   * @param environment that in which this generation runs its calls
   * @param compiler that of its code. The writes of code from before 0.3.1 are not digested, since
   *     they may depend on when a migrated entity was last encoded
   */
  public void replayed(long digest, String environment, CompilerRelease compiler) {
    if (queue != null) {
      throw new IllegalStateException("the replay has ended twice");
    }
    int version = context.channel().roster().version();
    boolean digestsWrites =
        version >= ClusterVersion.V0_3_1 && compiler.isAtLeast(CompilerRelease.V0_3_1);
    first =
        first.in(
            environment,
            digestsWrites ? WriteDigest.OF_FORMS : WriteDigest.NONE,
            version >= ClusterVersion.V0_4_1);
    queue = new CommitQueue(first, digest);
  }

  /** See {@link CommitQueue#placed}. */
  public void placed(Batch batch, long endPosition) {
    queue.placed(batch, endPosition);
    earliestTimeMillis = Math.min(earliestTimeMillis, batch.timeMillis());
  }

  /** See {@link CommitQueue#reported}. */
  public void reported(
      long firstPosition,
      long[] sources,
      List<Payload> parts,
      long digest,
      long memoryBytes,
      int runner) {
    if (parts.size() == 1 && parts.getFirst() instanceof Payload.InlinePayload(byte[] input)) {
      if (!tailBudget.hasRoomInManifests() || wouldOverflow(input)) {
        context.telemetry().count("overflowed_input_bytes", input.length);
        overflow.add(
            input,
            blobRef ->
                reported(firstPosition, sources, List.of(blobRef), digest, memoryBytes, runner));
        return;
      }
      inlineBytes += input.length;
    }
    parts.forEach(streamOffsets::note);
    if (hasBlob(parts)) {
      reportedMillis.put(firstPosition, context.clock().realMillis());
    }
    queue.reported(firstPosition, sources, parts, digest, memoryBytes, runner);
    queue.nextManifest().ifPresent(this::recordInTime);
  }

  /**
   * Likewise for a batch whose requests were all struck. Their next tries would wait behind its
   * manifest, so it is given some time to share theirs. The gain is in journal page 473.
   */
  public void reportedUnawaited(long firstPosition, long[] sources, long digest, int runner) {
    queue.reported(firstPosition, sources, List.of(), digest, 0, runner);
    context.jobs().after(UNAWAITED_NANOS, () -> queue.nextManifest().ifPresent(this::recordInTime));
  }

  private boolean wouldOverflow(byte[] input) {
    return inlineBytes + input.length > context.settings().batches().maxManifestInputBytes();
  }

  public void tick() {
    overflow.tick();
  }

  /** Every position below it is committed, or was skipped by a restore. */
  public long settledPosition() {
    return settledPosition;
  }

  /** A manifest with positions beyond this one waits until the clock has reached them. */
  public long clockPosition() {
    return 1_000 * context.clock().wallMillis();
  }

  /** It covers every manifest that has been recorded. */
  public Timeline timeline() {
    return timeline;
  }

  /** The settled batches that have any position from the latest snapshot's up to that one. */
  public List<LoggedBatch> batchesUpTo(long position) {
    return unsnapshotted.stream()
        .filter(logged -> logged.batch().firstPosition() < position)
        .toList();
  }

  public void snapshotted(long position) {
    Predicate<LoggedBatch> isHeld = logged -> logged.endPosition() <= position;
    unsnapshotted.stream().filter(isHeld).forEach(logged -> tailBudget.remove(logged.parts()));
    unsnapshotted.removeIf(isHeld);
  }

  public TailBudget tailBudget() {
    return tailBudget;
  }

  /**
   * A restore begins its positions at its time in microseconds, and a later one relies on the clock
   * having passed them all. Only a restored cluster comes near it. A wrong clock costs a manifest
   * at most a microsecond for each new position, which still keeps it from gaining on the time.
   */
  private void recordInTime(Manifest manifest) {
    inlineBytes = queue.readyBytes();
    long end = manifest.next().firstPosition();
    long aheadMicros = Math.min(end + 1 - clockPosition(), end - recordedEnd);
    recordedEnd = end;
    if (aheadMicros > 0) {
      context.jobs().after(1_000 * aheadMicros, () -> record(manifest));
    } else {
      record(manifest);
    }
  }

  private void record(Manifest manifest) {
    List<ControlEntry> entries = new ArrayList<>();
    if (!hasEpoch) {
      hasEpoch = true;
      timeline =
          timeline.with(first.movedTo(first.firstPosition(), earliestTimeMillis, first.idRules()));
      entries.add(timeline);
    }
    entries.add(manifest);
    long startNanos = context.clock().monotonicNanos();
    List<BlobRef> input = new ArrayList<>();
    long sinceMillis = Long.MAX_VALUE;
    for (Manifest.Listed listed : manifest.batches()) {
      if (hasBlob(listed.parts())) {
        input.addAll(BlobRef.among(listed.parts().stream()));
        sinceMillis = Math.min(sinceMillis, reportedMillis.remove(listed.firstPosition()));
      }
    }
    controlLog.recordManifest(entries, input, sinceMillis, () -> finish(manifest, startNanos));
  }

  private static boolean hasBlob(List<Payload> parts) {
    return parts.stream().anyMatch(BlobRef.class::isInstance);
  }

  private void finish(Manifest manifest, long startNanos) {
    context.telemetry().count("manifests_committed", 1);
    context.telemetry().count("manifest_nanos", context.clock().monotonicNanos() - startNanos);
    queue.committed();
    manifest.batches().forEach(listed -> tailBudget.add(listed.parts()));
    for (LoggedBatch logged : unsettled.add(manifest)) {
      unsnapshotted.add(logged);
      settledPosition = logged.endPosition();
    }
    queue.nextManifest().ifPresent(this::recordInTime);
    committed.accept(manifest);
  }
}
