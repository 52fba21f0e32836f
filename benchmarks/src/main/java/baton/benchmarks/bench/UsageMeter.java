package baton.benchmarks.bench;

import baton.benchmarks.cluster.Metrics;
import baton.benchmarks.cluster.NodeProcess;
import baton.benchmarks.cluster.TargetCluster;
import baton.benchmarks.report.Usage;
import java.io.IOException;
import java.net.URI;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Measures the CPU time and memory of the measured seconds: from the processes if they are on this
 * host, and otherwise from their metrics.
 */
final class UsageMeter {
  private final List<URI> urls;
  private final List<NodeProcess> nodes;
  private final Map<NodeProcess, Double> cpuBefore = new HashMap<>();
  private final Map<NodeProcess, Double> cpuLatest = new HashMap<>();
  private final Metrics before;
  private final ThreadMeter threads;
  private final double driverBefore = driverCpuSeconds();
  private long maxResidentBytes;

  /** Of several drivers, only one watches the cluster. */
  UsageMeter(TargetCluster cluster, boolean watchesCluster) throws IOException {
    urls = watchesCluster ? cluster.urls() : List.of();
    nodes = watchesCluster ? cluster.nodes() : List.of();
    sample();
    cpuBefore.putAll(cpuLatest);
    threads = new ThreadMeter(nodes);
    before = Metrics.scrape(urls);
  }

  /** Done every second, so that a node which dies has been counted. */
  void sample() {
    nodes.forEach(node -> cpuLatest.merge(node, node.cpuTime().toNanos() / 1e9, Math::max));
    maxResidentBytes =
        Math.max(maxResidentBytes, nodes.stream().mapToLong(NodeProcess::residentBytes).sum());
  }

  Usage stop() {
    double driverSeconds = driverCpuSeconds() - driverBefore;
    Map<String, Usage.Threads> byName = threads.stop();
    Metrics now = Metrics.scrape(urls);
    Metrics risen = now.since(before);
    Map<String, Map<String, Double>> counters = new TreeMap<>();
    risen.workers().forEach((url, series) -> counters.put(url.toString(), series));
    boolean local = !nodes.isEmpty();
    return new Usage(
        local ? cpuSeconds(true) : risen.sum("process_cpu_seconds_total"),
        local ? cpuSeconds(false) : null,
        driverSeconds,
        local ? maxResidentBytes : (long) now.sum("jvm_memory_committed_bytes"),
        risen.sum("baton_batches_opened_total"),
        counters,
        byName);
  }

  private double cpuSeconds(boolean workers) {
    return nodes.stream()
        .filter(node -> node.isWorker() == workers)
        .mapToDouble(node -> cpuLatest.get(node) - cpuBefore.get(node))
        .sum();
  }

  private static double driverCpuSeconds() {
    return ProcessHandle.current()
        .info()
        .totalCpuDuration()
        .map(time -> time.toNanos() / 1e9)
        .orElse(0.0);
  }
}
