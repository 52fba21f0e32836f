package baton.engine.replay;

import baton.engine.cluster.control.LoggedBatch;
import baton.engine.run.KeptWork;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * The batches that a replay need not run, since their hosts have survived with their {@link
 * KeptWork}. The log alone decides what is committed, so an offer can only spare work.
 */
public final class KeptBatches {
  /** A {@link KeptWork} without its versions. */
  public record Offer(long seed, long keptFrom, List<Long> batches) {}

  static final KeptBatches NONE = new KeptBatches(Map.of(), List.of(), 0);

  private final Map<Integer, IntList> indexesByWorker = new TreeMap<>();
  private final Set<Long> firstPositions = new HashSet<>();
  private long positionCount;

  /** The batches are all that follow the start. */
  KeptBatches(Map<Integer, Offer> offersByWorker, List<LoggedBatch> batches, long startPosition) {
    Map<Long, Integer> indexes = new HashMap<>();
    for (int i = 0; i < batches.size(); i++) {
      indexes.put(batches.get(i).batch().firstPosition(), i);
    }
    offersByWorker.forEach(
        (worker, offer) ->
            accept(offer, batches, indexes, startPosition)
                .filter(own -> !own.isEmpty())
                .ifPresent(own -> indexesByWorker.put(worker, own)));
    for (IntList own : indexesByWorker.values()) {
      own.intStream().mapToObj(batches::get).forEach(this::add);
    }
  }

  boolean isEmpty() {
    return firstPositions.isEmpty();
  }

  boolean contains(LoggedBatch logged) {
    return firstPositions.contains(logged.batch().firstPosition());
  }

  long positionCount() {
    return positionCount;
  }

  /** In order. */
  IntList indexesOf(int worker) {
    return indexesByWorker.getOrDefault(worker, IntList.of());
  }

  /** The same batches, with nothing to run in those that are kept. */
  List<LoggedBatch> emptiedIn(List<LoggedBatch> batches) {
    List<LoggedBatch> rest = new ArrayList<>(batches);
    rest.replaceAll(
        logged ->
            contains(logged)
                ? new LoggedBatch(
                    logged.batch(), logged.endPosition(), List.of(), logged.digest(), 0)
                : logged);
    return rest;
  }

  /** It is all or nothing, since a void batch may have overwritten what a committed one left. */
  private static Optional<IntList> accept(
      Offer offer, List<LoggedBatch> batches, Map<Long, Integer> indexes, long startPosition) {
    if (offer.keptFrom > startPosition) {
      return Optional.empty();
    }
    IntList own = new IntArrayList();
    for (long first : offer.batches) {
      if (indexes.get(first) instanceof Integer index && isCommitted(batches.get(index), offer)) {
        own.add(index.intValue());
      } else if (first >= startPosition) {
        return Optional.empty();
      }
    }
    own.sort(null);
    return Optional.of(own);
  }

  /** A void names no runner, and positions that no manifest named are given out again. */
  private static boolean isCommitted(LoggedBatch logged, Offer offer) {
    return logged.runner() != LoggedBatch.UNKNOWN_RUNNER && logged.batch().seedHigh() == offer.seed;
  }

  private void add(LoggedBatch logged) {
    firstPositions.add(logged.batch().firstPosition());
    positionCount += logged.endPosition() - logged.batch().firstPosition();
  }
}
