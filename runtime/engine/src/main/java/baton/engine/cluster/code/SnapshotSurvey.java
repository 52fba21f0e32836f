package baton.engine.cluster.code;

import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.format.Blobs;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.port.LogUnavailable;
import baton.engine.cluster.storage.Chunk;
import baton.engine.cluster.storage.SnapshotPart;
import baton.engine.cluster.storage.StateIndexes;
import baton.engine.cluster.storage.TransferSteps;
import baton.engine.state.Change;
import baton.engine.state.StateKey;
import baton.review.StoredState;
import baton.review.differential.StoredSample;
import baton.review.upgrade.KeptRuns;
import baton.steps.program.Program;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Answers the questions of one deploy's reviews from a snapshot. It keeps its place if the log
 * fails, and the kinds in use serve later snapshots too, as {@link KeptRuns} explains.
 */
final class SnapshotSurvey implements StoredState {
  private static final long SAMPLED_BYTES = 8 << 20;

  private final Log log;
  private final Supplier<Program> present;
  private final Runnable progressed;
  private Snapshot latest;

  /** Null until it is asked for. */
  private KindsInUse kindsInUse;

  /** The parts that may have a form over {@link #largeBytes}, and are yet to be cleared of one. */
  private final Deque<List<SnapshotPart>> suspects = new ArrayDeque<>();

  private long largeBytes = Long.MAX_VALUE;

  SnapshotSurvey(Log log, Supplier<Program> present, Runnable progressed) {
    this.log = log;
    this.present = present;
    this.progressed = progressed;
  }

  StoredState at(Snapshot snapshot) {
    if (latest != null && latest.number() != snapshot.number()) {
      largeBytes = Long.MAX_VALUE;
    }
    latest = snapshot;
    return this;
  }

  @Override
  public BitSet kindsInUse() {
    BitSet kinds = latest.storedKinds().toBitSet();
    if (kindsInUse == null) {
      Program program = present.get();
      kindsInUse =
          new KindsInUse(log, latest, program, KeptRuns.kindsOfWaitingCode(program, kinds));
    }
    kinds.andNot(kindsInUse.findUnused(progressed));
    return kinds;
  }

  @Override
  public void fill(StoredSample sample) {
    try {
      List<SnapshotPart> parts = spreadOver(StateIndexes.partsOf(log, latest).reversed());
      for (List<SnapshotPart> step : stepsOf(parts)) {
        for (Change form : formsIn(step).toList()) {
          StateKey name = StateKey.decode(form.key());
          sample.offer(name.typeName(), name.key(), form.value());
        }
      }
    } catch (LogUnavailable _) {
      // A smaller sample serves too, and a bucket that is down must not hold up a fix.
    }
  }

  private static List<SnapshotPart> spreadOver(List<SnapshotPart> parts) {
    long stride = Math.ceilDiv(SnapshotPart.costOf(parts), SAMPLED_BYTES);
    List<SnapshotPart> chosen = new ArrayList<>();
    for (long i = 0; i < parts.size(); i += stride) {
      chosen.add(parts.get((int) i));
    }
    return chosen;
  }

  @Override
  public boolean hasFormOver(long bytes) {
    if (bytes < largeBytes) {
      List<SnapshotPart> parts = StateIndexes.partsOf(log, latest);
      suspects.clear();
      suspects.addAll(stepsOf(parts.stream().filter(part -> part.plainBytes() > bytes).toList()));
      largeBytes = bytes;
    }
    for (; !suspects.isEmpty(); suspects.remove()) {
      if (formsIn(suspects.element()).anyMatch(form -> form.value().length > bytes)) {
        return true;
      }
      progressed.run();
    }
    return false;
  }

  private static List<List<SnapshotPart>> stepsOf(List<SnapshotPart> parts) {
    return TransferSteps.of(parts, SnapshotPart::plainBytes, StateSearch.STEP_BYTES);
  }

  private Stream<Change> formsIn(List<SnapshotPart> step) {
    return Blobs.read(log, step.stream().map(SnapshotPart::blobRef).toList()).stream()
        .flatMap(chunk -> Chunk.decode(chunk).reversed().stream())
        .filter(change -> !change.isDeletion() && StateKey.decode(change.key()).isEntity());
  }
}
