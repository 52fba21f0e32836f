package baton.engine.replay;

import baton.engine.cluster.control.LoggedBatch;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Deals a stretch of batches out to the workers. Those that one worker first ran stay together in a
 * <em>lane</em>, since they share its hot objects.
 *
 * @param batchCount how many batches the stretch has
 * @param lanes by worker, the indexes of its batches, in order
 * @param bytes about what all lanes must hold
 */
record LaneAssignment(int batchCount, List<IntList> lanes, long bytes) {
  /**
   * More would gain little, since the hottest lane sets the pace, and each would have less room.
   */
  private static final int MAX_LANES = 32;

  /** Below this share of a budget, the messages among all workers cost more than they save. */
  private static final int SMALLEST_STRETCHES_IN_A_BUDGET = 256;

  /**
   * Takes batches from the start of the list until a lane has a budget's worth. Empty if one worker
   * had better run them, or the log does not say who first did.
   *
   * @param workers all of them, in the order of {@link #preferredWorkers}
   */
  static Optional<LaneAssignment> of(
      List<LoggedBatch> batches,
      List<Integer> workers,
      ReplayEnvironment environment,
      long budgetBytes) {
    return Optional.of(longestOf(batches, workers, environment, budgetBytes))
        .filter(
            each ->
                each.laneCount() > 1 && each.bytes >= budgetBytes / SMALLEST_STRETCHES_IN_A_BUDGET);
  }

  /** The same, however few or small the lanes are. */
  static LaneAssignment longestOf(
      List<LoggedBatch> batches,
      List<Integer> workers,
      ReplayEnvironment environment,
      long budgetBytes) {
    List<IntList> lanes =
        Stream.<IntList>generate(IntArrayList::new).limit(workers.size()).toList();
    Map<Integer, Integer> workersByRunner = balance(batches, workers, environment, budgetBytes);
    long[] laneBytes = new long[workers.size()];
    int count = 0;
    for (; count < batches.size() && mayJoin(batches, count, environment); count++) {
      LoggedBatch logged = batches.get(count);
      if (!logged.parts().isEmpty()) {
        Integer worker = workersByRunner.get(logged.runner());
        long bytes = InputReader.memoryBytesOf(logged);
        if (worker == null || laneBytes[worker] + bytes > budgetBytes) {
          break;
        }
        laneBytes[worker] += bytes;
        lanes.get(worker).add(count);
      }
    }
    return new LaneAssignment(count, lanes, LongStream.of(laneBytes).sum());
  }

  /**
   * The workers in the order in which they get lanes. The more of those batches a worker's host has
   * run, the more of the application its JVM has compiled. Of equals, the leader comes last.
   */
  static List<Integer> preferredWorkers(
      int workerCount, Map<Integer, KeptBatches.Offer> offersByWorker, List<LoggedBatch> batches) {
    Long2LongMap sizes = new Long2LongOpenHashMap();
    for (LoggedBatch logged : batches) {
      long first = logged.batch().firstPosition();
      sizes.put(first, logged.endPosition() - first);
    }
    long[] ranCounts = new long[workerCount];
    offersByWorker.forEach(
        (worker, offer) ->
            offer.batches().forEach(first -> ranCounts[worker] += sizes.get((long) first)));
    return IntStream.range(0, workerCount)
        .boxed()
        .sorted(Comparator.comparingLong(worker -> ranCounts[worker]))
        .toList()
        .reversed();
  }

  int laneCount() {
    return (int) lanes.stream().filter(lane -> !lane.isEmpty()).count();
  }

  /**
   * A stretch never spans the positions that a restore has skipped. A batch of another environment
   * is left to the coordinator, which sees whether its digest is complete.
   */
  private static boolean mayJoin(
      List<LoggedBatch> batches, int index, ReplayEnvironment environment) {
    LoggedBatch logged = batches.get(index);
    return (logged.parts().isEmpty() || logged.runner() != LoggedBatch.UNKNOWN_RUNNER)
        && !environment.differsFrom(logged.batch())
        && (index == 0 || logged.batch().firstPosition() == batches.get(index - 1).endPosition());
  }

  /** Each runner's work goes to the lane that has least, the largest first. */
  private static Map<Integer, Integer> balance(
      List<LoggedBatch> batches,
      List<Integer> preferred,
      ReplayEnvironment environment,
      long budgetBytes) {
    int[] workers =
        preferred.stream()
            .filter(worker -> !environment.foreignWorkers().contains(worker))
            .mapToInt(Integer::intValue)
            .toArray();
    long[] loads = new long[Math.min(workers.length, MAX_LANES)];
    Map<Integer, Long> bytesByRunner = new TreeMap<>();
    long mostBytes = 0;
    for (int i = 0;
        i < batches.size() && mayJoin(batches, i, environment) && mostBytes <= budgetBytes;
        i++) {
      LoggedBatch logged = batches.get(i);
      mostBytes =
          Math.max(
              mostBytes,
              bytesByRunner.merge(logged.runner(), InputReader.memoryBytesOf(logged), Long::sum));
    }
    Map<Integer, Integer> workersByRunner = new HashMap<>();
    for (int runner :
        bytesByRunner.keySet().stream()
            .sorted(Comparator.comparingLong(each -> -bytesByRunner.get(each)))
            .toList()) {
      int least = 0;
      for (int lane = 1; lane < loads.length; lane++) {
        least = loads[lane] < loads[least] ? lane : least;
      }
      loads[least] += bytesByRunner.get(runner);
      workersByRunner.put(runner, workers[least]);
    }
    return workersByRunner;
  }
}
