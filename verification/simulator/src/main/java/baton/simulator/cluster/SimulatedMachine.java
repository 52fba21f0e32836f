package baton.simulator.cluster;

import static baton.simulator.cluster.EventLoop.MILLI;

import baton.engine.cluster.WorkerStatus;
import baton.engine.cluster.port.ClusterVersion;
import baton.engine.cluster.settings.Settings;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;

/** A host with a disk, on which one worker process runs at a time. */
final class SimulatedMachine {
  static final long USUAL_CPU_PROBE_NANOS = 10_000;
  private static final long DUTY_CYCLE = 100 * MILLI;
  private static final long MEAN_GAP_IN_NOISE = 220 * MILLI;

  final int number;
  final String zone;
  final SimulatedDisk disk = new SimulatedDisk();
  final SimulatedCrashMarkers markers = new SimulatedCrashMarkers();

  /** Of the jobs that load code. */
  final JobStall loadStall = new JobStall();

  /** The cluster's, unless its operator has named a copy. */
  SimulatedLog log;

  /** Of each process that starts from now on. */
  String name;

  /** The sizes of the peer messages that it has sent or been sent. */
  LongSummaryStatistics traffic = new LongSummaryStatistics();

  /** Added to everything that it sends or gets. */
  long lagMicros;

  /** Added to each job that writes to its disk. */
  long diskLagMicros;

  long cpuProbeNanos = USUAL_CPU_PROBE_NANOS;
  boolean isFullCollectionNear;
  int newestVersion = ClusterVersion.NEWEST;
  long heapBytes = Long.MAX_VALUE;
  long cutFromLogUntil;
  boolean isGivenTheBucket = true;
  boolean hasAnotherBucket;
  long wallSkewMillis;

  /** How much of that skew it has spent asleep. */
  long sleptMillis;

  /** Whether connections to a stopped process are refused, rather than left unanswered. */
  boolean isPowered = true;

  /** Gives each new process its settings. */
  Supplier<Settings> settings;

  /** Gives each new process its JDK. */
  Supplier<String> environment = () -> "usual";

  private final SimulatedCluster cluster;
  private SimulatedProcess process;

  SimulatedMachine(SimulatedCluster cluster, int number) {
    this.cluster = cluster;
    this.number = number;
    log = cluster.log;
    name = "worker-" + number;
    zone = "zone-" + number % cluster.zoneCount;
    settings = () -> cluster.settings;
    disk.vary(cluster.eventLoop.seed + number);
  }

  String name() {
    return name;
  }

  String address() {
    return "host-" + number;
  }

  Optional<SimulatedProcess> process() {
    return Optional.ofNullable(process);
  }

  void start() {
    if (process == null) {
      cluster.eventLoop.trace(name(), "starts");
      isPowered = true;
      disk.full = false;
      process = new SimulatedProcess(cluster, this);
    }
  }

  void stop() {
    if (process != null) {
      cluster.eventLoop.trace(name(), "stops");
      if (process.worker.phase() == WorkerStatus.Phase.SERVING) {
        cluster.membersBeside(process).forEach(SimulatedProcess::memberCrashed);
      }
      process.end();
      disk.stall.processEnded();
      loadStall.processEnded();
      cluster.poisonRequests.stopped(markers);
      process = null;
    }
  }

  /** Pauses whichever process runs here for 20 to 200 ms at random, a third of that time. */
  void makeNoisy(long micros, SplittableRandom random) {
    for (long at = 0; at < micros; at += (long) (random.nextExponential() * MEAN_GAP_IN_NOISE)) {
      long stopMicros = random.nextLong(20 * MILLI, 200 * MILLI);
      cluster.eventLoop.after(at, () -> process().ifPresent(each -> each.pause(stopMicros)));
      at += stopMicros;
    }
  }

  /** Does that to whichever process runs here, for that share of every tenth of a second. */
  void burden(ObjLongConsumer<SimulatedProcess> burden, double share, long micros) {
    for (long at = 0; at + DUTY_CYCLE <= micros; at += DUTY_CYCLE) {
      cluster.eventLoop.after(
          at, () -> process().ifPresent(each -> burden.accept(each, (long) (share * DUTY_CYCLE))));
    }
  }

  /**
   * {@code reachesWorker} is false if only the copy of a ping for the heartbeat responder gets
   * through.
   */
  void deliver(SimulatedMachine from, byte[] peerMessage, boolean reachesWorker) {
    if (process != null) {
      process.deliver(from.address(), peerMessage, reachesWorker);
    } else if (isPowered) {
      from.process()
          .ifPresent(
              sender ->
                  cluster.eventLoop.after(
                      MILLI, () -> sender.post(worker -> worker.refused(address()))));
    }
  }

  long wallMillis() {
    return cluster.eventLoop.wallMillis() + wallSkewMillis;
  }
}
