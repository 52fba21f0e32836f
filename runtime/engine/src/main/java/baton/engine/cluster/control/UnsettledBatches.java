package baton.engine.cluster.control;

import baton.engine.batch.Batch;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Puts the batches of successive manifests in order. It holds each from when it is committed until
 * every position before it is too.
 */
public final class UnsettledBatches {
  private record Held(Batch batch, Manifest.Listed listed) {
    LoggedBatch withSum(long digest) {
      return new LoggedBatch(
          batch,
          listed.endPosition(),
          listed.parts(),
          digest,
          listed.memoryBytes(),
          listed.runner());
    }
  }

  private final TreeMap<Long, Held> byPosition = new TreeMap<>();

  /** Null before the first. */
  private Manifest latest;

  /**
   * Returns the batches that the manifest settles, in order. Their sums of digests are counted back
   * from the manifest's, so they are right even if the log's beginning has been trimmed.
   */
  public List<LoggedBatch> add(Manifest manifest) {
    latest = manifest;
    for (Manifest.Listed listed : manifest.batches()) {
      byPosition.put(listed.firstPosition(), new Held(manifest.batchOf(listed), listed));
    }
    List<Held> settled = new ArrayList<>();
    long digest = manifest.settledDigest();
    while (!byPosition.isEmpty()
        && byPosition.firstEntry().getValue().listed.endPosition() <= manifest.settledPosition()) {
      settled.add(byPosition.pollFirstEntry().getValue());
      digest -= settled.getLast().listed.digest();
    }
    List<LoggedBatch> inOrder = new ArrayList<>();
    for (Held held : settled) {
      digest += held.listed.digest();
      inOrder.add(held.withSum(digest));
    }
    return inOrder;
  }

  int count() {
    return byPosition.size();
  }

  /** Zero before the first manifest. */
  long settledPosition() {
    return latest == null ? 0 : latest.settledPosition();
  }

  /**
   * The manifest that voids every position which was given out and not committed, if there are any.
   * No committed batch has read from one of those. A void takes the time of what follows it, so
   * that time never falls.
   */
  Optional<Manifest> closing() {
    if (latest == null || latest.settledPosition() == latest.next().firstPosition()) {
      return Optional.empty();
    }
    List<Manifest.Listed> voids = new ArrayList<>();
    long position = latest.settledPosition();
    long digest = latest.settledDigest();
    for (Held held : byPosition.values()) {
      addVoid(position, held.batch, voids);
      position = held.listed.endPosition();
      digest += held.listed.digest();
    }
    addVoid(position, latest.next(), voids);
    return Optional.of(new Manifest(voids, latest.next().firstPosition(), digest, latest.next()));
  }

  /** What {@link #closing} would settle. */
  List<LoggedBatch> ifClosed() {
    return closing().map(copy()::add).orElse(List.of());
  }

  UnsettledBatches copy() {
    UnsettledBatches copy = new UnsettledBatches();
    copy.byPosition.putAll(byPosition);
    copy.latest = latest;
    return copy;
  }

  private static void addVoid(long position, Batch following, List<Manifest.Listed> voids) {
    if (position < following.firstPosition()) {
      Batch empty = following.movedTo(position, following.timeMillis(), following.idRules());
      voids.add(Manifest.Listed.of(empty, following.firstPosition(), List.of(), 0, 0));
    }
  }
}
