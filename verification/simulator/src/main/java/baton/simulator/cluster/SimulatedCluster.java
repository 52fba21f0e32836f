package baton.simulator.cluster;

import static baton.simulator.cluster.EventLoop.MILLI;
import static baton.simulator.cluster.EventLoop.SECOND;

import baton.engine.cluster.WorkerStatus;
import baton.engine.cluster.control.ControlLogState;
import baton.engine.cluster.control.ControlRecord;
import baton.engine.cluster.control.Timeline;
import baton.engine.cluster.membership.Founding;
import baton.engine.cluster.port.ClusterVersion;
import baton.engine.cluster.port.DelayKind;
import baton.engine.cluster.port.LifecycleEvent;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.port.LogUnavailable;
import baton.engine.cluster.settings.Settings;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** The simulated machines, with the network and the log that they share. */
final class SimulatedCluster {
  private static final long TIME_TO_FALL_QUIET = 3 * SECOND;

  /** Longer than a paced restore rests between two of its writes. */
  private static final long TIME_WITHOUT_WRITES = SECOND;

  final EventLoop eventLoop;

  /** What each process starts with, unless its machine has settings of its own. */
  Settings settings;

  /** Those that replace the usual ones, in every worker. */
  Map<String, String> schedulerConstants = Map.of();

  final SimulatedReleases releases;
  final SimulatedNetwork network;
  final SimulatedLog log;
  final PoisonRequests poisonRequests;
  final List<SimulatedMachine> machines = new ArrayList<>();

  /** New machines are put into this many zones in turn. */
  int zoneCount = 1;

  /** This many new workers in a row tell placement that they share a machine. */
  int workersPerMachine = 1;

  Consumer<LifecycleEvent> noticeObserver = _ -> {};

  final ColdStartWait coldStartWait;

  BiConsumer<DelayKind, String> delayObserver = (_, _) -> {};

  /** The chance that a job takes very long to start, or to report. */
  double slowdown;

  /** When the last write that met a slow disk will be done. */
  long disksLagUntil;

  /** How long the code that is running takes. The thread that runs it is then busy for as long. */
  long spentMicros;

  /** That of the process whose event or job is running. */
  String runningEnvironment = "";

  /** As if each thread for rehearsals were in a request that does not end. */
  boolean areRehearsalsStuck;

  SimulatedReceiver receiver;

  /** Whether engine threads rest as they are advised to, and take {@link #frameMicros}. */
  boolean isTimed;

  long frameMicros;

  /** The processor time so far. Every event and job takes what it adds, so no seed repeats. */
  LongSupplier cpuNanos = () -> 0;

  /** Added to each job that appends to the log. */
  long appendMicros;

  long maxJobMicros;

  /** Whether its positions begin at the time in microseconds, as after a restore. */
  boolean isRestored;

  private boolean wasFounded;

  SimulatedCluster(EventLoop eventLoop, Settings settings, SimulatedReleases releases) {
    this.eventLoop = eventLoop;
    coldStartWait = new ColdStartWait(eventLoop);
    this.settings = settings;
    this.releases = releases;
    poisonRequests = new PoisonRequests(eventLoop);
    network = new SimulatedNetwork(eventLoop);
    log = new SimulatedLog(eventLoop);
    maxJobMicros = eventLoop.span(500, 20 * MILLI);
  }

  SimulatedMachine addMachine() {
    SimulatedMachine machine = new SimulatedMachine(this, machines.size());
    machines.add(machine);
    network.attach(machine);
    return machine;
  }

  /** The operator runs {@code baton init} once, before the first worker starts. */
  void foundOnce() {
    if (!wasFounded) {
      log.beforeAnyOutage(this::found);
    }
  }

  void found() {
    wasFounded = true;
    long clusterId = eventLoop.random.nextLong();
    Log connection = log.connect(() -> false, () -> {});
    while (true) {
      try {
        int version =
            machines.stream()
                .mapToInt(machine -> machine.newestVersion)
                .min()
                .orElse(ClusterVersion.NEWEST);
        Founding.attempt(connection, SimulatedReleases.codeOf(0), clusterId, version);
        if (isRestored) {
          skipPositionsUpToNow(connection);
        }
        return;
      } catch (LogUnavailable _) {
        eventLoop.count("foundings_retried", 1);
      }
    }
  }

  private void skipPositionsUpToNow(Log connection) {
    Timeline timeline = Timeline.EMPTY.restoredAt(0, 0, 0, MILLI * eventLoop.wallMillis());
    ControlLogState founded = ControlLogState.read(connection);
    new ControlRecord.LeaderAppend(founded.generation(), founded.lastCommitted(), List.of(timeline))
        .appendTo(connection);
  }

  SimulatedMachine anyMachine() {
    return machines.get(eventLoop.random.nextInt(machines.size()));
  }

  List<SimulatedProcess> processes() {
    return machines.stream().flatMap(machine -> machine.process().stream()).toList();
  }

  /** Those that are in that process's generation, itself included. */
  List<SimulatedProcess> membersBeside(SimulatedProcess one) {
    long generation = one.worker.status().generation();
    return processes().stream()
        .filter(each -> each.worker.status().generation() == generation)
        .toList();
  }

  long takeSpentMicros() {
    long micros = spentMicros;
    spentMicros = 0;
    return micros;
  }

  long jobMicros() {
    return eventLoop.chance(slowdown)
        ? eventLoop.span(10 * MILLI, 2_000 * MILLI)
        : eventLoop.random.nextLong(maxJobMicros);
  }

  /**
   * Runs for a while, and tells whether nothing was appended, and the disks have come to rest. A
   * new standby is built at a pace, and appends nothing, so only its writes show that it is under
   * way.
   */
  boolean staysIdle() {
    long appendCount = log.appendCount();
    eventLoop.runFor(TIME_TO_FALL_QUIET - TIME_WITHOUT_WRITES);
    long writeCount = diskWriteCount();
    eventLoop.runFor(TIME_WITHOUT_WRITES);
    return log.appendCount() == appendCount
        && diskWriteCount() == writeCount
        && isWhole()
        && !isAnyStandbyBehind();
  }

  /** A fill that has lost a message writes nothing until it times out. */
  private boolean isAnyStandbyBehind() {
    return processes().stream()
        .anyMatch(each -> each.worker.status().gauges().get("standby_snapshots_behind") > 0);
  }

  private long diskWriteCount() {
    return machines.stream().mapToLong(machine -> machine.disk.stepCount()).sum();
  }

  /** Whether every running worker serves, and all in one generation that has nobody else. */
  boolean isWhole() {
    List<SimulatedProcess> running = processes();
    if (running.isEmpty()
        || running.stream()
            .anyMatch(process -> process.worker.phase() != WorkerStatus.Phase.SERVING)) {
      return false;
    }
    WorkerStatus first = running.getFirst().worker.status();
    return first.members().size() == running.size()
        && running.stream()
            .allMatch(process -> process.worker.status().generation() == first.generation());
  }
}
