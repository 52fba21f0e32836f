package baton.simulator.cluster;

import static baton.simulator.cluster.Timeline.MILLI;
import static baton.simulator.cluster.Timeline.SECOND;

import baton.engine.cluster.code.DeployRequest;
import baton.engine.cluster.port.Streams;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.DoubleConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Carries out faults. Each ends by itself. */
final class Saboteur {
  private static final int MOST_MACHINES_ADDED = 3;

  private final Cluster cluster;
  private final Timeline timeline;
  private final Truth truth;
  private final Clients clients;
  private final int mostMachines;
  private long lastEnd;
  private long nextCollectorPause;

  Saboteur(Cluster cluster, Truth truth, Clients clients) {
    this.cluster = cluster;
    this.truth = truth;
    this.clients = clients;
    timeline = cluster.timeline;
    mostMachines = cluster.machines.size() + MOST_MACHINES_ADDED;
  }

  /** When the last fault so far will have ended. */
  long lastEnd() {
    return lastEnd;
  }

  /** The leader as often as any other. */
  Machine pickVictim() {
    String leader = truth.roster().map(roster -> roster.member(0).name()).orElse("");
    return cluster.machines.stream()
        .filter(machine -> machine.name().equals(leader) && timeline.chance(0.4))
        .findFirst()
        .orElseGet(cluster::anyMachine);
  }

  void strike(Fault fault, Machine victim) {
    long micros = fault == Fault.SLOW_WORKER ? 10 * SECOND : timeline.span(30 * MILLI, 8 * SECOND);
    timeline.trace("fault", fault + " at " + victim.name() + " for " + micros / MILLI + " ms");
    timeline.count("fault_" + fault.name().toLowerCase(Locale.ROOT), 1);
    lastEnd = Math.max(lastEnd, timeline.now() + micros);
    switch (fault) {
      case KILL -> restart(victim, micros, 0, true);
      case POWER_LOSS -> restart(victim, micros, timeline.random.nextInt(30), false);
      case EMPTY_DISK -> restart(victim, micros, Integer.MAX_VALUE, timeline.chance(0.5));
      case OLD_DISK ->
          restart(victim, micros, timeline.random.nextInt(1 + victim.disk.stepCount()), true);
      case FULL_DISK -> fillDisk(victim, micros);
      case BLACKOUT ->
          cluster.machines.forEach(
              machine -> restart(machine, soonAfter(micros), timeline.random.nextInt(30), false));
      case REBUILD -> rebuild(micros);
      case FREEZE -> victim.process().ifPresent(process -> process.freeze(micros));
      case SLOW_WORKER ->
          during(
              micros, lag -> victim.lagMicros = (long) lag, timeline.span(50 * MILLI, 300 * MILLI));
      case ISOLATE -> cut(victim::equals, other -> other != victim, micros, true);
      case SPLIT -> split(micros);
      case ONE_WAY_CUT -> cutOneWay(victim, micros);
      case PAIR_CUT ->
          cut(victim::equals, cluster.anyMachine()::equals, micros, timeline.chance(0.5));
      case FLAKY_NETWORK ->
          during(
              micros, chance -> cluster.network.flakiness = chance, timeline.span(1, 200) / 1000.0);
      case CUT_FROM_LOG -> victim.cutFromLogUntil = timeline.now() + micros;
      case LOG_OUTAGE ->
          IntStream.range(0, Streams.COUNT).forEach(stream -> cluster.log.takeDown(stream, micros));
      case STREAM_OUTAGE -> cluster.log.takeDown(timeline.random.nextInt(Streams.COUNT), micros);
      case FLAKY_LOG ->
          during(micros, chance -> cluster.log.flakiness = chance, timeline.span(10, 300) / 1000.0);
      case SLUGGISH_JOBS -> during(micros, chance -> cluster.sluggishness = chance, 0.3);
      case JOIN -> (cluster.machines.size() < mostMachines ? cluster.addMachine() : victim).start();
      case LEAVE -> leave(victim);
      case DEPLOY -> deploy(victim);
      case STOP_ALL_WORKERS ->
          cluster.machines.forEach(each -> restart(each, soonAfter(micros), 0, true));
      case CLOCK_JUMP -> victim.wallSkewMillis = timeline.random.nextLong(-3_600_000, 3_600_000);
      case BUSY_THREAD -> victim.process().ifPresent(process -> process.occupy(micros / 2));
      case COLLECTOR_PAUSE -> pauseBriefly(victim);
    }
  }

  private void restart(Machine machine, long micros, int stepsLost, boolean staysPowered) {
    machine.stop();
    machine.isPowered = staysPowered;
    machine.disk.goBack(stepsLost);
    if (!timeline.chance(0.1)) {
      timeline.after(micros, machine::start);
    }
  }

  private void fillDisk(Machine machine, long micros) {
    machine.disk.full = true;
    timeline.after(
        micros,
        () -> {
          machine.disk.full = false;
          machine.start();
        });
  }

  private void rebuild(long micros) {
    cluster.machines.forEach(Machine::stop);
    cluster.machines.forEach(machine -> machine.disk.goBack(Integer.MAX_VALUE));
    cluster.startRelease = timeline.random.nextInt(cluster.releases.programs().size());
    while (cluster.machines.size() < mostMachines && timeline.chance(0.5)) {
      cluster.addMachine();
    }
    for (Machine machine : cluster.machines) {
      if (timeline.chance(0.7)) {
        timeline.after(soonAfter(micros), machine::start);
      }
    }
  }

  private void split(long micros) {
    List<Machine> side = cluster.machines.stream().filter(_ -> timeline.chance(0.5)).toList();
    cut(side::contains, other -> !side.contains(other), micros, true);
  }

  private void cutOneWay(Machine victim, long micros) {
    boolean isDeaf = timeline.chance(0.5);
    cut(
        machine -> (machine == victim) != isDeaf,
        machine -> (machine == victim) == isDeaf,
        micros,
        false);
  }

  private void cut(
      Predicate<Machine> senders, Predicate<Machine> receivers, long micros, boolean bothWays) {
    boolean holds = timeline.chance(0.5);
    for (Machine from : cluster.machines.stream().filter(senders).toList()) {
      for (Machine to : cluster.machines.stream().filter(receivers).toList()) {
        cluster.network.cut(from, to, micros, holds);
        if (bothWays) {
          cluster.network.cut(to, from, micros, holds);
        }
      }
    }
  }

  private void leave(Machine machine) {
    machine
        .process()
        .ifPresent(
            process ->
                process.post(
                    worker -> worker.leave(() -> timeline.after(0, () -> left(machine, process)))));
  }

  private void left(Machine machine, SimulatedProcess process) {
    if (machine.process().orElse(null) == process) {
      timeline.count("leaves_finished", 1);
      machine.stop();
    }
  }

  private void deploy(Machine machine) {
    int release = timeline.random.nextInt(cluster.releases.programs().size());
    boolean isCompatible = timeline.chance(0.8);
    byte[] code = isCompatible ? Releases.codeOf(release) : Releases.INCOMPATIBLE;
    machine
        .process()
        .ifPresent(
            process ->
                process.post(
                    worker ->
                        worker.deploy(
                            new DeployRequest(code),
                            result -> {
                              Optional<String> refusal = result.refusal();
                              Truth.require(
                                  isCompatible || refusal.isPresent(),
                                  "incompatible code was deployed");
                              Truth.require(
                                  refusal.isPresent() || truth.hasRun(release),
                                  "a deploy was confirmed but never logged");
                              timeline.count(
                                  refusal.isPresent() ? "deploys_refused" : "deploys_confirmed", 1);
                            })));
  }

  private void pauseBriefly(Machine machine) {
    if (timeline.now() >= nextCollectorPause) {
      nextCollectorPause = timeline.now() + cluster.settings.slownessMillis * MILLI;
      machine
          .process()
          .ifPresent(process -> process.freeze(cluster.settings.silenceMillis * MILLI / 2));
    }
  }

  private void during(long micros, DoubleConsumer setting, double value) {
    setting.accept(value);
    timeline.after(micros, () -> setting.accept(0));
  }

  private long soonAfter(long micros) {
    return micros - timeline.random.nextLong(Math.min(micros, SECOND));
  }
}
