package baton.benchmarks.bench;

import baton.benchmarks.cluster.NodeProcess;
import baton.benchmarks.report.Usage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Measures the workers' CPU time by the names of their threads. It needs Linux's {@code /proc}. */
final class ThreadMeter {
  private record Reading(String name, long cpuNanos) {}

  private final List<NodeProcess> workers;
  private final Map<Path, Reading> before;

  ThreadMeter(List<NodeProcess> nodes) {
    workers = nodes.stream().filter(NodeProcess::isWorker).toList();
    before = read();
  }

  /** A thread that has ended meanwhile is left out. */
  Map<String, Usage.Threads> stop() {
    Map<String, Usage.Threads> byName = new TreeMap<>();
    read()
        .forEach(
            (thread, now) -> {
              long beforeNanos = before.get(thread) instanceof Reading then ? then.cpuNanos : 0;
              double seconds = (now.cpuNanos - beforeNanos) / 1e9;
              byName.merge(now.name, new Usage.Threads(seconds, seconds), Usage.Threads::plus);
            });
    return byName;
  }

  private Map<Path, Reading> read() {
    Map<Path, Reading> readings = new HashMap<>();
    for (NodeProcess worker : workers) {
      for (Path thread : threadsOf(worker)) {
        try {
          String name = Files.readString(thread.resolve("comm")).split("[^A-Za-z0-9]", 2)[0];
          String cpuNanos = Files.readString(thread.resolve("schedstat")).split(" ", 2)[0];
          readings.put(thread, new Reading(name, Long.parseLong(cpuNanos)));
        } catch (IOException _) {
          // The thread has ended.
        }
      }
    }
    return readings;
  }

  private static List<Path> threadsOf(NodeProcess worker) {
    try (Stream<Path> threads = Files.list(Path.of("/proc", Long.toString(worker.pid()), "task"))) {
      return threads.toList();
    } catch (IOException | UncheckedIOException gone) {
      return List.of();
    }
  }
}
