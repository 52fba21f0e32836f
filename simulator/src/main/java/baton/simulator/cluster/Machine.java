package baton.simulator.cluster;

import static baton.simulator.cluster.Timeline.MILLI;

import java.util.Optional;

/** A host with a disk, on which one worker process runs at a time. */
final class Machine {
  final int number;
  final SimulatedDisk disk = new SimulatedDisk();

  /** Added to everything that it sends or gets. */
  long lagMicros;

  long cutFromLogUntil;
  long wallSkewMillis;

  /** Whether connections to a stopped process are refused, rather than left unanswered. */
  boolean isPowered = true;

  private final Cluster cluster;
  private Process process;

  Machine(Cluster cluster, int number) {
    this.cluster = cluster;
    this.number = number;
  }

  String name() {
    return "worker-" + number;
  }

  String address() {
    return "host-" + number;
  }

  Optional<Process> process() {
    return Optional.ofNullable(process);
  }

  void start() {
    if (process == null) {
      cluster.timeline.trace(name(), "starts");
      isPowered = true;
      disk.full = false;
      process = new Process(cluster, this);
    }
  }

  void stop() {
    if (process != null) {
      cluster.timeline.trace(name(), "stops");
      process.end();
      process = null;
    }
  }

  /** {@code reachesWorker} is false if only the copy of a ping for the pulse gets through. */
  void deliver(Machine from, byte[] frame, boolean reachesWorker) {
    if (process != null) {
      process.deliver(from.address(), frame, reachesWorker);
    } else if (isPowered) {
      from.process()
          .ifPresent(
              sender ->
                  cluster.timeline.after(
                      MILLI, () -> sender.post(worker -> worker.refused(address()))));
    }
  }
}
