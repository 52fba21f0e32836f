package baton.simulator.cluster;

import static baton.simulator.cluster.Timeline.MILLI;

import baton.engine.cluster.Status;
import baton.engine.cluster.port.Notice;
import baton.engine.cluster.port.Settings;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** The machines, and what lies between them. */
final class Cluster {
  final Timeline timeline;
  final Settings settings;
  final Releases releases;
  final Network network;
  final SimulatedLog log;
  final Killers killers;
  final List<Machine> machines = new ArrayList<>();

  /** The application that workers are started with. */
  int startRelease;

  /** False once workers must fetch the application from the log. */
  boolean startsWithCode = true;

  /** New machines are put into this many zones in turn. */
  int zoneCount = 1;

  Consumer<Notice> noticeObserver = _ -> {};

  /** The chance that a job takes very long to start, or to report. */
  double sluggishness;

  /** When the last write that met a slow disk will be done. */
  long disksLagUntil;

  SimulatedReceiver receiver;

  private final long mostJobMicros;

  Cluster(Timeline timeline, Settings settings, Releases releases) {
    this.timeline = timeline;
    this.settings = settings;
    this.releases = releases;
    killers = new Killers(timeline);
    network = new Network(timeline);
    log = new SimulatedLog(timeline);
    mostJobMicros = timeline.span(500, 20 * MILLI);
  }

  Machine addMachine() {
    Machine machine = new Machine(this, machines.size());
    machines.add(machine);
    network.attach(machine);
    return machine;
  }

  Machine anyMachine() {
    return machines.get(timeline.random.nextInt(machines.size()));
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

  long jobMicros() {
    return timeline.chance(sluggishness)
        ? timeline.span(10 * MILLI, 2_000 * MILLI)
        : timeline.random.nextLong(mostJobMicros);
  }

  /** Whether every running worker serves, and all in one generation that has nobody else. */
  boolean isWhole() {
    List<SimulatedProcess> running = processes();
    if (running.isEmpty()
        || running.stream().anyMatch(process -> process.worker.phase() != Status.Phase.SERVING)) {
      return false;
    }
    Status first = running.getFirst().worker.status();
    return first.members().size() == running.size()
        && running.stream()
            .allMatch(process -> process.worker.status().generation() == first.generation());
  }
}
