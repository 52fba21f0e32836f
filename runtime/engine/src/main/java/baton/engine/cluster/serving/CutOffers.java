package baton.engine.cluster.serving;

import baton.engine.cluster.control.LoggedBatch;
import baton.engine.cluster.scheduling.SettledCut;
import baton.engine.cluster.serving.SchedulerControl.CutOffered;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;

/**
 * The leader's choice of where a replay starts: at a {@link SettledCut} if every member has offered
 * the same one and the log has it too, and otherwise at the snapshot.
 */
final class CutOffers {
  private final Map<Integer, CutOffered> byWorker = new TreeMap<>();

  void add(int worker, CutOffered offer) {
    byWorker.put(worker, offer);
  }

  /** Those that wait to hear the choice. */
  Set<Integer> workers() {
    return byWorker.keySet();
  }

  /** The position of the cut, if it is taken. The batches are those after the snapshot. */
  OptionalLong choose(int memberCount, List<LoggedBatch> batches) {
    if (byWorker.size() < memberCount || Set.copyOf(byWorker.values()).size() > 1) {
      return OptionalLong.empty();
    }
    CutOffered offer = byWorker.values().iterator().next();
    return batches.stream()
        .filter(logged -> logged.endPosition() == offer.position())
        .filter(logged -> logged.digest() == offer.digest())
        .mapToLong(LoggedBatch::endPosition)
        .findAny();
  }
}
