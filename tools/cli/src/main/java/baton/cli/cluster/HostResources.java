package baton.cli.cluster;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;

/**
 * Shares this host among the nodes. A node sizes its threads and caches by the cores and the heap
 * that its JVM reports, so those two are all that it needs to be told.
 */
record HostResources(int cores, long memoryMegabytes) {
  static final int MIN_WORKER_MEGABYTES = 256;
  private static final int MAX_WORKER_MEGABYTES = 12_288;
  private static final int SMALL_WORKER_MEGABYTES = 512;
  private static final int SMALL_OFF_HEAP_MEGABYTES = 148;
  private static final int LARGE_WORKER_MEGABYTES = 4_096;
  private static final int LARGE_WORKER_CORES = 4;
  private static final int MAX_YOUNG_MEGABYTES = 2_048;

  static HostResources thisOne() {
    var system = (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    return new HostResources(system.getAvailableProcessors(), system.getTotalMemorySize() >> 20);
  }

  /** Two fifths of the memory stay free for the log nodes and the page cache. */
  int megabytesForEachOf(int workerCount) {
    return Math.clamp(
        memoryMegabytes * 3 / 5 / workerCount, MIN_WORKER_MEGABYTES, MAX_WORKER_MEGABYTES);
  }

  List<String> workerOptions(int workerCount, int megabytesEach) {
    List<String> options = new ArrayList<>();
    // Workers are busy at different moments, so each may use twice its share of the cores.
    options.add("-XX:ActiveProcessorCount=" + Math.clamp(2L * cores / workerCount, 1, cores));
    if (megabytesEach < SMALL_WORKER_MEGABYTES) {
      options.addAll(smallWorker(megabytesEach - SMALL_OFF_HEAP_MEGABYTES));
    } else {
      options.addAll(steadyHeap(megabytesEach * 3 / 5));
    }
    if (megabytesEach < SMALL_WORKER_MEGABYTES || workerCount > 4 * cores) {
      // The optimising compiler would do the same work in every one of them.
      options.add("-XX:TieredStopAtLevel=1");
    }
    return options;
  }

  /**
   * What a batch holds must fit the survivor space, or some worker is always in a full collection.
   */
  private static List<String> smallWorker(int heapMegabytes) {
    return List.of(
        "-Xmx" + heapMegabytes + "m",
        "-Xmn" + heapMegabytes * 3 / 7 + "m",
        "-XX:SurvivorRatio=3",
        "-XX:TargetSurvivorRatio=90",
        "-XX:MaxTenuringThreshold=15",
        "-XX:-UseParallelGC",
        "-XX:+UseSerialGC",
        "-XX:ReservedCodeCacheSize=32m",
        "-XX:MetaspaceSize=20m",
        "-XX:-UseTransparentHugePages");
  }

  /** For one among many small workers. It gets the requests that fit none of those. */
  List<String> largeWorkerOptions() {
    List<String> options = new ArrayList<>(steadyHeap(LARGE_WORKER_MEGABYTES * 3 / 5));
    options.add("-XX:ActiveProcessorCount=" + Math.min(cores, LARGE_WORKER_CORES));
    return options;
  }

  /**
   * One worker's pause holds up all who need its objects, so collections must be rare. Left to
   * itself the JVM keeps the young generation small, and grows the old one by collecting all of it.
   * Only where collections come often does a snapshot's work outlive two of them.
   */
  private static List<String> steadyHeap(int megabytes) {
    return List.of(
        "-Xms" + megabytes + "m",
        "-Xmx" + megabytes + "m",
        "-Xmn" + Math.min(megabytes / 2, MAX_YOUNG_MEGABYTES) + "m",
        "-XX:-UseAdaptiveSizePolicy",
        "-XX:SurvivorRatio=14",
        "-XX:MaxTenuringThreshold=" + (megabytes / 2 < MAX_YOUNG_MEGABYTES ? 2 : 1));
  }

  List<String> workerFlags(int workerCount) {
    // Where workers queue for cores, silence means less, and every ping takes a core from work.
    return workerCount <= 2 * cores
        ? List.of()
        : List.of("--set=heartbeatMillis=400", "--set=relayMillis=400", "--set=silenceMillis=3000");
  }

  List<String> logOptions() {
    String heap = "-Xmx" + Math.clamp(memoryMegabytes / 32, 320, 1_024) + "m";
    return cores <= 2 ? List.of(heap, "-XX:TieredStopAtLevel=1") : List.of(heap);
  }
}
