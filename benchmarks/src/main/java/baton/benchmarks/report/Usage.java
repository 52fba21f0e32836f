package baton.benchmarks.report;

import java.util.DoubleSummaryStatistics;
import java.util.Map;

/**
 * What the measured seconds cost.
 *
 * @param logCpuSeconds null if the log is on other hosts, where the driver cannot see it
 * @param memoryBytes the peak resident size of all nodes, or else what the workers' JVMs committed
 * @param counters how far each counter of each worker rose
 * @param threads the workers' threads by the first word of their names, if they are on this host
 */
public record Usage(
    double workerCpuSeconds,
    Double logCpuSeconds,
    double driverCpuSeconds,
    long memoryBytes,
    double batches,
    Map<String, Map<String, Double>> counters,
    Map<String, Threads> threads) {
  /** The CPU time of all threads of one name, and that of the busiest of them. */
  public record Threads(double cpuSeconds, double busiestCpuSeconds) {
    public Threads plus(Threads other) {
      return new Threads(
          cpuSeconds + other.cpuSeconds, Math.max(busiestCpuSeconds, other.busiestCpuSeconds));
    }
  }

  /** How far a counter without labels rose, over the workers. */
  DoubleSummaryStatistics rises(String counter) {
    return counters.values().stream()
        .mapToDouble(worker -> worker.getOrDefault(counter, 0.0))
        .summaryStatistics();
  }

  /** Only one share watches the cluster, but each knows its own cost. */
  Usage plus(Usage other) {
    Usage watcher = counters.isEmpty() ? other : this;
    return new Usage(
        watcher.workerCpuSeconds,
        watcher.logCpuSeconds,
        driverCpuSeconds + other.driverCpuSeconds,
        watcher.memoryBytes,
        watcher.batches,
        watcher.counters,
        watcher.threads);
  }
}
