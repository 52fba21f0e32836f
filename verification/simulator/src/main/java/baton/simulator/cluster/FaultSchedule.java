package baton.simulator.cluster;

import static baton.simulator.cluster.EventLoop.MILLI;
import static baton.simulator.cluster.EventLoop.SECOND;

import baton.engine.cluster.port.LifecycleEvent;
import baton.engine.cluster.port.Streams;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Decides when faults happen: at random times, or just as the cluster is in the middle of a
 * snapshot, a host's batch, a commit, a replay or a change of members.
 */
final class FaultSchedule {
  private final SimulatedCluster cluster;
  private final EventLoop eventLoop;
  private final FaultInjector injector;
  private final List<Fault> faults;
  private final long end;

  FaultSchedule(SimulatedCluster cluster, FaultInjector injector, List<Fault> faults, long micros) {
    this.cluster = cluster;
    this.injector = injector;
    this.faults = faults;
    eventLoop = cluster.eventLoop;
    end = eventLoop.now() + micros;
  }

  void start() {
    long meanGap = eventLoop.span(300 * MILLI, 4 * SECOND);
    for (long at = eventLoop.now(); (at += eventLoop.random.nextLong(2 * meanGap)) < end; ) {
      eventLoop.at(at, this::arm);
    }
    awaitLaterStamp();
  }

  /**
   * Few seeds have a strike for a later stamp, so a fault at a random time hardly ever meets one.
   */
  private void awaitLaterStamp() {
    if (cluster.processes().stream()
        .anyMatch(
            process ->
                process.worker.status().counters().getOrDefault("struck_for_later_stamp", 0L)
                    > 0)) {
      strikeSoon("faults_after_later_stamps");
    } else if (eventLoop.now() < end) {
      eventLoop.after(100 * MILLI, this::awaitLaterStamp);
    }
  }

  /** Crashes a worker just after the first event of each kind that is counted under those names. */
  void crashAfterEach(Set<String> counters) {
    if (counters.isEmpty() || eventLoop.now() >= end) {
      return;
    }
    Set<String> awaited = new HashSet<>(counters);
    for (SimulatedMachine machine : cluster.machines) {
      Map<String, Long> totals =
          machine.process().map(process -> process.worker.status().counters()).orElse(Map.of());
      if (awaited.removeIf(name -> totals.getOrDefault(name, 0L) > 0)) {
        eventLoop.after(eventLoop.span(10, 30 * MILLI), () -> crashThatOrAnother(machine));
      }
    }
    eventLoop.after(40 * MILLI, () -> crashAfterEach(awaited));
  }

  /**
   * Again and again holds up a snapshot's index, and crashes a worker meanwhile, so that the others
   * may go on from that snapshot's cut. Half of those failovers meet a second crash.
   */
  void crashBeforeSnapshots() {
    long micros = eventLoop.span(200 * MILLI, 2 * SECOND);
    if (eventLoop.now() + micros >= end) {
      return;
    }
    cluster.log.takeDown(Streams.CATALOG, micros);
    long first = eventLoop.random.nextLong(micros);
    eventLoop.after(first, () -> crashThatOrAnother(injector.pickVictim()));
    if (eventLoop.chance(0.5)) {
      eventLoop.after(
          first + eventLoop.span(MILLI, SECOND), () -> crashThatOrAnother(injector.pickVictim()));
    }
    eventLoop.after(micros + eventLoop.span(300 * MILLI, 2 * SECOND), this::crashBeforeSnapshots);
  }

  private void crashThatOrAnother(SimulatedMachine machine) {
    if (eventLoop.now() < end) {
      injector.strike(
          eventLoop.chance(0.5) ? Fault.KILL : Fault.POWER_LOSS,
          eventLoop.chance(0.5) ? machine : injector.pickVictim());
    }
  }

  private void arm() {
    switch (eventLoop.random.nextInt(8)) {
      case 0 -> awaitSnapshot();
      case 1 -> awaitHostedRun();
      case 2 -> awaitNotice(LifecycleEvent.REPLAYING, "faults_during_replay");
      case 3 ->
          awaitNotice(
              eventLoop.chance(0.5) ? LifecycleEvent.CLAIM_WON : LifecycleEvent.PLANNED_CHANGE,
              "faults_during_a_change");
      case 4 -> awaitManifest();
      default -> strike(injector.pickVictim());
    }
  }

  private void awaitSnapshot() {
    cluster.log.stateObserver =
        () -> {
          cluster.log.stateObserver = () -> {};
          strikeSoon("faults_during_snapshots");
        };
  }

  private void awaitManifest() {
    cluster.log.inputObserver =
        () -> {
          cluster.log.inputObserver = () -> {};
          strikeSoon("faults_around_manifests");
        };
  }

  private void awaitNotice(LifecycleEvent awaited, String counter) {
    cluster.noticeObserver =
        notice -> {
          if (notice == awaited) {
            cluster.noticeObserver = _ -> {};
            strikeSoon(counter);
          }
        };
    strike(injector.pickVictim());
  }

  private void awaitHostedRun() {
    SimulatedMachine victim = injector.pickVictim();
    victim.process().ifPresent(process -> awaitHostedRun(victim, process, hostedCountOf(process)));
  }

  private void awaitHostedRun(
      SimulatedMachine victim, SimulatedProcess process, long hostedBefore) {
    process.afterMessage =
        () -> {
          if (hostedCountOf(process) > hostedBefore) {
            process.afterMessage = () -> {};
            eventLoop.after(0, () -> strikeCommitted(victim, "faults_during_hosted_runs"));
          }
        };
  }

  private static long hostedCountOf(SimulatedProcess process) {
    return process.worker.status().counters().getOrDefault("hosted_requests", 0L);
  }

  private void strikeSoon(String counter) {
    eventLoop.after(
        eventLoop.span(10, 30 * MILLI), () -> strikeCommitted(injector.pickVictim(), counter));
  }

  private void strikeCommitted(SimulatedMachine victim, String counter) {
    if (eventLoop.now() < end) {
      eventLoop.count(counter, 1);
      strike(victim);
    }
  }

  private void strike(SimulatedMachine victim) {
    injector.strike(faults.get(eventLoop.random.nextInt(faults.size())), victim);
  }
}
