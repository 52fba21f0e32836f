package baton.simulator.cluster;

import static baton.simulator.cluster.Timeline.MILLI;

import baton.engine.cluster.Status;
import baton.engine.cluster.port.Settings;
import java.util.Optional;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;

/** A host with a disk, on which one worker process runs at a time. */
final class Machine {
  static final long USUAL_DRILL_NANOS = 10_000;
  private static final long DUTY_CYCLE = 100 * MILLI;

  final int number;
  final String zone;
  final SimulatedDisk disk = new SimulatedDisk();
  final SimulatedNotes notes = new SimulatedNotes();

  /** Added to everything that it sends or gets. */
  long lagMicros;

  /** Added to each job that writes to its disk. */
  long diskLagMicros;

  long drillNanos = USUAL_DRILL_NANOS;
  long cutFromLogUntil;
  long wallSkewMillis;

  /** Whether connections to a stopped process are refused, rather than left unanswered. */
  boolean isPowered = true;

  /** Gives each new process its settings. */
  Supplier<Settings> settings;

  private final Cluster cluster;
  private SimulatedProcess process;

  Machine(Cluster cluster, int number) {
    this.cluster = cluster;
    this.number = number;
    zone = "zone-" + number % cluster.zoneCount;
    settings = () -> cluster.settings;
  }

  String name() {
    return "worker-" + number;
  }

  String address() {
    return "host-" + number;
  }

  Optional<SimulatedProcess> process() {
    return Optional.ofNullable(process);
  }

  void start() {
    if (process == null) {
      cluster.timeline.trace(name(), "starts");
      isPowered = true;
      disk.full = false;
      process = new SimulatedProcess(cluster, this);
    }
  }

  void stop() {
    if (process != null) {
      cluster.timeline.trace(name(), "stops");
      if (process.worker.phase() == Status.Phase.SERVING) {
        cluster.membersBeside(process).forEach(SimulatedProcess::memberCrashed);
      }
      process.end();
      cluster.killers.stopped(notes);
      process = null;
    }
  }

  /** Does that to whichever process runs here, for that share of every tenth of a second. */
  void burden(ObjLongConsumer<SimulatedProcess> burden, double share, long micros) {
    for (long at = 0; at + DUTY_CYCLE <= micros; at += DUTY_CYCLE) {
      cluster.timeline.after(
          at, () -> process().ifPresent(each -> burden.accept(each, (long) (share * DUTY_CYCLE))));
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

  long wallMillis() {
    return 1_700_000_000_000L + cluster.timeline.now() / Timeline.MILLI + wallSkewMillis;
  }
}
