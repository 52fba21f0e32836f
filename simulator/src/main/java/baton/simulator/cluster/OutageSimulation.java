package baton.simulator.cluster;

import static baton.simulator.cluster.Timeline.MILLI;
import static baton.simulator.cluster.Timeline.SECOND;
import static baton.simulator.cluster.Truth.require;

import baton.engine.batch.Submission;
import baton.engine.cluster.port.Member;
import baton.engine.cluster.port.Settings;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * One fault in a cluster with the default settings, and what it costs clients in simulated time.
 * Running code takes no such time, so this measures the timeouts and the protocol alone.
 */
public final class OutageSimulation {
  /**
   * @param stallMillis the longest time in which no worker answered
   * @param slowMillis from the fault until the last answer that took over twice the usual longest
   * @param removedCount workers that are no longer members at the end
   */
  public record Cost(long stallMillis, long slowMillis, int removedCount) {}

  private record Answer(long sentAt, long answeredAt) {
    long waitMicros() {
      return answeredAt - sentAt;
    }
  }

  private static final int ZONE_COUNT = 3;
  private static final long PROBE_GAP = 10 * MILLI;
  private static final long TIME_BEFORE = 3 * SECOND;
  private static final long TIME_AFTER = 12 * SECOND;

  private final Timeline timeline;
  private final Cluster cluster;
  private final Truth truth;
  private final Clients clients;
  private final List<Answer> answers = new ArrayList<>();

  /**
   * @param trace gets a line for each notice, or null
   */
  public OutageSimulation(long seed, Workload workload, int workerCount, Consumer<String> trace) {
    timeline = new Timeline(seed, trace);
    Settings settings = new Settings();
    settings.expectedWorkers = workerCount;
    settings.maxEnclosedBytes = 0; // As under load, when batches are too large for a manifest.
    cluster = new Cluster(timeline, settings, new Releases(workload.releases()));
    cluster.zoneCount = ZONE_COUNT;
    cluster.network.mostDelayMicros = MILLI / 2;
    cluster.log.lateLandingChance = 0; // These cuts last, so nothing gets through them late.
    truth = new Truth(timeline, cluster.log, workload);
    clients = new Clients(cluster, truth, workload.calls());
    for (int i = 0; i < workerCount; i++) {
      cluster.addMachine().start();
    }
  }

  /** Throws if a reply breaks a promise. */
  public Cost run(Outage outage) {
    require(timeline.runUntil(cluster::isWhole, 30 * SECOND), "the cluster has not formed");
    clients.sendOver(TIME_BEFORE + TIME_AFTER / 2);
    probe();
    timeline.runFor(TIME_BEFORE + timeline.random.nextLong(SECOND));
    long usualMicros = answers.stream().mapToLong(Answer::waitMicros).max().orElseThrow();
    answers.clear();

    long start = timeline.now();
    timeline.trace("fault", outage.name());
    outage.inflict(cluster, members());
    timeline.runFor(TIME_AFTER);

    long stallMicros = 0;
    long lastAt = start;
    long lastSlowAt = start;
    for (Answer answer : answers) {
      stallMicros = Math.max(stallMicros, answer.answeredAt - lastAt);
      lastAt = answer.answeredAt;
      lastSlowAt = answer.waitMicros() > 2 * usualMicros ? lastAt : lastSlowAt;
    }
    stallMicros = Math.max(stallMicros, timeline.now() - lastAt);
    return new Cost(
        stallMicros / MILLI,
        (lastSlowAt - start) / MILLI,
        cluster.machines.size() - members().size());
  }

  /** A look-up passes through a batch as a call does, and there may be any number of them. */
  private void probe() {
    long sentAt = timeline.now();
    cluster
        .anyMachine()
        .process()
        .ifPresent(
            process ->
                process.post(
                    worker ->
                        worker.submit(
                            0,
                            List.of(new Submission.Lookup("probe-" + sentAt)),
                            replies -> {
                              if (replies[0] != null) {
                                answers.add(new Answer(sentAt, timeline.now()));
                              }
                            })));
    timeline.after(PROBE_GAP, this::probe);
  }

  private List<Machine> members() {
    return truth.roster().orElseThrow().members().stream().map(this::machineOf).toList();
  }

  private Machine machineOf(Member member) {
    return cluster.machines.stream()
        .filter(machine -> machine.name().equals(member.name()))
        .findFirst()
        .orElseThrow();
  }
}
