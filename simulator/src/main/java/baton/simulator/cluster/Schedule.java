package baton.simulator.cluster;

import static baton.simulator.cluster.Timeline.MILLI;
import static baton.simulator.cluster.Timeline.SECOND;

import baton.engine.cluster.port.Notice;
import java.util.List;

/** Decides when faults strike: at random, or lying in wait for a delicate moment. */
final class Schedule {
  private final Cluster cluster;
  private final Timeline timeline;
  private final Saboteur saboteur;
  private final List<Fault> faults;
  private final long end;

  Schedule(Cluster cluster, Saboteur saboteur, List<Fault> faults, long micros) {
    this.cluster = cluster;
    this.saboteur = saboteur;
    this.faults = faults;
    timeline = cluster.timeline;
    end = timeline.now() + micros;
  }

  void start() {
    long meanGap = timeline.span(300 * MILLI, 4 * SECOND);
    for (long at = timeline.now(); (at += timeline.random.nextLong(2 * meanGap)) < end; ) {
      timeline.at(at, this::arm);
    }
  }

  private void arm() {
    switch (timeline.random.nextInt(8)) {
      case 0 -> awaitSnapshot();
      case 1 -> awaitHuddle();
      case 2 -> awaitNotice(Notice.REPLAYING, "faults_during_replay");
      case 3 ->
          awaitNotice(
              timeline.chance(0.5) ? Notice.CLAIM_WON : Notice.PLANNED_CHANGE,
              "faults_during_a_change");
      case 4 -> awaitManifest();
      default -> strike(saboteur.pickVictim());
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

  private void awaitNotice(Notice awaited, String counter) {
    cluster.noticeObserver =
        notice -> {
          if (notice == awaited) {
            cluster.noticeObserver = _ -> {};
            strikeSoon(counter);
          }
        };
    strike(saboteur.pickVictim());
  }

  private void awaitHuddle() {
    Machine victim = saboteur.pickVictim();
    victim.process().ifPresent(process -> awaitHuddle(victim, process, huddlesOf(process)));
  }

  private void awaitHuddle(Machine victim, SimulatedProcess process, long huddlesBefore) {
    process.afterMessage =
        () -> {
          if (huddlesOf(process) > huddlesBefore) {
            process.afterMessage = () -> {};
            timeline.after(0, () -> strikeCounted(victim, "faults_during_huddles"));
          }
        };
  }

  private static long huddlesOf(SimulatedProcess process) {
    return process.worker.status().counters().getOrDefault("huddle_runs", 0L);
  }

  private void strikeSoon(String counter) {
    timeline.after(
        timeline.span(10, 30 * MILLI), () -> strikeCounted(saboteur.pickVictim(), counter));
  }

  private void strikeCounted(Machine victim, String counter) {
    if (timeline.now() < end) {
      timeline.count(counter, 1);
      strike(victim);
    }
  }

  private void strike(Machine victim) {
    saboteur.strike(faults.get(timeline.random.nextInt(faults.size())), victim);
  }
}
