package baton.simulator.cluster;

import static baton.simulator.cluster.EventLoop.MILLI;
import static baton.simulator.cluster.EventLoop.SECOND;

import baton.engine.cluster.code.DeployRequest;
import baton.engine.cluster.port.Streams;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.DoubleConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Applies a {@link Fault} to the simulated cluster, and schedules its end. */
final class FaultInjector {
  private static final int MAX_MACHINES_ADDED = 3;

  private final SimulatedCluster cluster;
  private final EventLoop eventLoop;
  private final LogOracle oracle;
  private final SimulatedClients clients;
  private final int maxMachines;
  private long lastEnd;
  private long nextCollectorPause;

  FaultInjector(SimulatedCluster cluster, LogOracle oracle, SimulatedClients clients) {
    this.cluster = cluster;
    this.oracle = oracle;
    this.clients = clients;
    eventLoop = cluster.eventLoop;
    maxMachines = cluster.machines.size() + MAX_MACHINES_ADDED;
  }

  /** When the last fault so far will have ended. */
  long lastEnd() {
    return lastEnd;
  }

  /** The leader as often as any other. */
  SimulatedMachine pickVictim() {
    String leader = oracle.roster().map(roster -> roster.member(0).name()).orElse("");
    return cluster.machines.stream()
        .filter(machine -> machine.name().equals(leader) && eventLoop.chance(0.4))
        .findFirst()
        .orElseGet(cluster::anyMachine);
  }

  void strike(Fault fault, SimulatedMachine victim) {
    long micros = fault == Fault.SLOW_WORKER ? 10 * SECOND : eventLoop.span(30 * MILLI, 8 * SECOND);
    eventLoop.trace("fault", fault + " at " + victim.name() + " for " + micros / MILLI + " ms");
    eventLoop.count("fault_" + fault.name().toLowerCase(Locale.ROOT), 1);
    lastEnd = Math.max(lastEnd, eventLoop.now() + micros);
    switch (fault) {
      case KILL -> restart(victim, micros, 0, true);
      case POWER_LOSS -> restart(victim, micros, eventLoop.random.nextInt(30), false);
      case EMPTY_DISK -> restart(victim, micros, Integer.MAX_VALUE, eventLoop.chance(0.5));
      case OLD_DISK ->
          restart(victim, micros, eventLoop.random.nextInt(1 + victim.disk.stepCount()), true);
      case FULL_DISK -> fillDisk(victim, micros);
      case BLACKOUT ->
          cluster.machines.forEach(
              machine -> restart(machine, soonAfter(micros), eventLoop.random.nextInt(30), false));
      case REBUILD -> rebuild(micros);
      case FREEZE -> victim.process().ifPresent(process -> process.freeze(micros));
      case SLOW_WORKER ->
          during(
              micros,
              lag -> victim.lagMicros = (long) lag,
              eventLoop.span(50 * MILLI, 300 * MILLI));
      case ISOLATE -> cut(victim::equals, other -> other != victim, micros, true);
      case SPLIT -> split(micros);
      case ONE_WAY_CUT -> cutOneWay(victim, micros);
      case PAIR_CUT ->
          cut(victim::equals, cluster.anyMachine()::equals, micros, eventLoop.chance(0.5));
      case FLAKY_NETWORK ->
          during(
              micros,
              chance -> cluster.network.flakiness = chance,
              eventLoop.span(1, 200) / 1000.0);
      case CUT_FROM_LOG -> victim.cutFromLogUntil = eventLoop.now() + micros;
      case LOG_OUTAGE -> takeLogDown(micros);
      case STREAM_OUTAGE -> cluster.log.takeDown(eventLoop.random.nextInt(Streams.COUNT), micros);
      case FLAKY_LOG ->
          during(
              micros, chance -> cluster.log.flakiness = chance, eventLoop.span(10, 300) / 1000.0);
      case SLUGGISH_JOBS -> during(micros, chance -> cluster.slowdown = chance, 0.3);
      case JOIN -> (cluster.machines.size() < maxMachines ? cluster.addMachine() : victim).start();
      case LEAVE -> leave(victim);
      case DEPLOY -> deploy(victim);
      case STOP_ALL_WORKERS ->
          cluster.machines.forEach(each -> restart(each, soonAfter(micros), 0, true));
      case CLOCK_JUMP -> victim.wallSkewMillis = eventLoop.random.nextLong(-3_600_000, 3_600_000);
      case BUSY_THREAD -> victim.process().ifPresent(process -> process.occupy(micros / 2));
      case COLLECTOR_PAUSE -> pauseBriefly(victim);
    }
  }

  private void restart(SimulatedMachine machine, long micros, int stepsLost, boolean staysPowered) {
    machine.stop();
    machine.isPowered = staysPowered;
    machine.disk.goBack(stepsLost);
    if (!eventLoop.chance(0.1)) {
      eventLoop.after(micros, machine::start);
    }
  }

  private void takeLogDown(long micros) {
    IntStream.range(0, Streams.COUNT).forEach(stream -> cluster.log.takeDown(stream, micros));
  }

  private void fillDisk(SimulatedMachine machine, long micros) {
    machine.disk.full = true;
    eventLoop.after(
        micros,
        () -> {
          machine.disk.full = false;
          machine.start();
        });
  }

  private void rebuild(long micros) {
    cluster.machines.forEach(SimulatedMachine::stop);
    cluster.machines.forEach(machine -> machine.disk.goBack(Integer.MAX_VALUE));
    while (cluster.machines.size() < maxMachines && eventLoop.chance(0.5)) {
      cluster.addMachine();
    }
    for (SimulatedMachine machine : cluster.machines) {
      if (eventLoop.chance(0.7)) {
        eventLoop.after(soonAfter(micros), machine::start);
      }
    }
  }

  private void split(long micros) {
    List<SimulatedMachine> side =
        cluster.machines.stream().filter(_ -> eventLoop.chance(0.5)).toList();
    cut(side::contains, other -> !side.contains(other), micros, true);
  }

  private void cutOneWay(SimulatedMachine victim, long micros) {
    boolean isDeaf = eventLoop.chance(0.5);
    cut(
        machine -> (machine == victim) != isDeaf,
        machine -> (machine == victim) == isDeaf,
        micros,
        false);
  }

  private void cut(
      Predicate<SimulatedMachine> senders,
      Predicate<SimulatedMachine> receivers,
      long micros,
      boolean bothWays) {
    boolean holds = eventLoop.chance(0.5);
    for (SimulatedMachine from : cluster.machines.stream().filter(senders).toList()) {
      for (SimulatedMachine to : cluster.machines.stream().filter(receivers).toList()) {
        cluster.network.cut(from, to, micros, holds);
        if (bothWays) {
          cluster.network.cut(to, from, micros, holds);
        }
      }
    }
  }

  private void leave(SimulatedMachine machine) {
    machine
        .process()
        .ifPresent(
            process ->
                process.post(
                    worker ->
                        worker.leave(() -> eventLoop.after(0, () -> left(machine, process)))));
  }

  private void left(SimulatedMachine machine, SimulatedProcess process) {
    if (machine.process().orElse(null) == process) {
      eventLoop.count("leaves_finished", 1);
      machine.stop();
    }
  }

  private void deploy(SimulatedMachine machine) {
    int release = eventLoop.random.nextInt(cluster.releases.programs().size());
    boolean isCompatible = eventLoop.chance(0.8);
    byte[] code = isCompatible ? SimulatedReleases.codeOf(release) : SimulatedReleases.INCOMPATIBLE;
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
                              LogOracle.require(
                                  isCompatible || refusal.isPresent(),
                                  "incompatible code was deployed");
                              LogOracle.require(
                                  refusal.isPresent() || oracle.hasRun(release),
                                  "a deploy was confirmed but never logged");
                              eventLoop.count(
                                  refusal.isPresent() ? "deploys_refused" : "deploys_confirmed", 1);
                            })));
  }

  private void pauseBriefly(SimulatedMachine machine) {
    if (eventLoop.now() >= nextCollectorPause) {
      nextCollectorPause = eventLoop.now() + cluster.settings.membership().slownessMillis() * MILLI;
      machine
          .process()
          .ifPresent(
              process -> process.freeze(cluster.settings.membership().silenceMillis() * MILLI / 2));
    }
  }

  private void during(long micros, DoubleConsumer setting, double value) {
    setting.accept(value);
    eventLoop.after(micros, () -> setting.accept(0));
  }

  private long soonAfter(long micros) {
    return micros - eventLoop.random.nextLong(Math.min(micros, SECOND));
  }
}
