package baton.engine.cluster.batching;

import baton.engine.cluster.control.History;
import baton.engine.cluster.control.Manifest;
import baton.engine.cluster.format.Filing;
import baton.engine.cluster.format.Receipt;
import baton.engine.cluster.port.Halt;
import baton.engine.cluster.wire.Message.Replay;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;

/**
 * Joins the logged batches after a snapshot into a few large ones, and checks how they come out.
 */
final class ReplayPlan {
  private static final Comparator<Receipt> IN_LOG_ORDER =
      Comparator.nullsFirst(
          Comparator.comparingInt(Receipt::stream)
              .thenComparing(receipt -> receipt.offsets().getFirst()));

  private final History history;
  private final TreeMap<Long, Long> loggedDigests = new TreeMap<>();

  ReplayPlan(History history) {
    this.history = history;
    history
        .manifests()
        .forEach(
            manifest -> loggedDigests.put(manifest.settledPosition(), manifest.settledDigest()));
  }

  /** Nothing new may run before the replay has got here and been found the same. */
  long checkedPosition() {
    return loggedDigests.isEmpty() ? 0 : loggedDigests.lastKey();
  }

  void check(long position, long digest) {
    if (loggedDigests.getOrDefault(position, digest) != digest) {
      throw new Halt(
          "Replaying the log up to position %d gave other results than the first run did. Baton stops rather than contradict its replies; check that the JDK and Baton versions are unchanged."
              .formatted(position));
    }
  }

  List<Replay> batches(long targetSize) {
    List<Replay> batches = new ArrayList<>();
    List<Manifest> manifests = history.manifests();
    for (int first = 0, end = 1; end <= manifests.size(); end++) {
      Manifest last = manifests.get(end - 1);
      long size = last.endPosition() - manifests.get(first).span().firstPosition();
      if (end == manifests.size()
          || size >= targetSize
          || last.endPosition() == checkedPosition()
          || !last.limits().equals(manifests.get(end).limits())) {
        batches.add(join(manifests.subList(first, end)));
        first = end;
      }
    }
    return batches;
  }

  /** Pieces are in the log's order, so that each worker's stretch is one sequential read. */
  private Replay join(List<Manifest> manifests) {
    List<Filing> pieces =
        manifests.stream()
            .flatMap(manifest -> manifest.pieces().stream())
            .sorted(Comparator.comparing(ReplayPlan::receiptOf, IN_LOG_ORDER))
            .toList();
    return new Replay(
        manifests.stream().map(Manifest::span).toList(),
        manifests.getLast().endPosition(),
        manifests.getLast().limits(),
        List.copyOf(history.condemned()),
        pieces);
  }

  private static Receipt receiptOf(Filing filing) {
    return filing instanceof Receipt receipt ? receipt : null;
  }
}
