package baton.simulator.cluster;

import static baton.simulator.cluster.EventLoop.MILLI;
import static baton.simulator.cluster.EventLoop.SECOND;
import static baton.simulator.cluster.LogOracle.require;

import baton.engine.batch.Submission;
import baton.engine.cluster.port.ClusterMember;
import baton.engine.cluster.settings.Settings;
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

  private final EventLoop eventLoop;
  private final SimulatedCluster cluster;
  private final LogOracle oracle;
  private final SimulatedClients clients;
  private final List<Answer> answers = new ArrayList<>();

  /**
   * @param trace gets a line for each notice, or null
   */
  public OutageSimulation(
      long seed, SimulatedWorkload workload, int workerCount, Consumer<String> trace) {
    eventLoop = new EventLoop(seed, trace);
    Settings settings =
        Settings.DEFAULT
            .with("expectedWorkers", workerCount)
            .with("maxInlineBytes", 0); // As under load, when batches are too large for a manifest.
    cluster = new SimulatedCluster(eventLoop, settings, new SimulatedReleases(workload.releases()));
    cluster.zoneCount = ZONE_COUNT;
    cluster.network.maxDelayMicros = MILLI / 2;
    cluster.log.lateLandingChance = 0; // These cuts last, so nothing gets through them late.
    oracle = new LogOracle(eventLoop, cluster.log, workload);
    clients = new SimulatedClients(cluster, oracle, workload.calls());
    for (int i = 0; i < workerCount; i++) {
      cluster.addMachine().start();
    }
  }

  /** Throws if a reply breaks a promise. */
  public Cost run(Outage outage) {
    require(eventLoop.runUntil(cluster::isWhole, 30 * SECOND), "the cluster has not formed");
    clients.sendOver(TIME_BEFORE + TIME_AFTER / 2);
    probe();
    eventLoop.runFor(TIME_BEFORE + eventLoop.random.nextLong(SECOND));
    long usualMicros = answers.stream().mapToLong(Answer::waitMicros).max().orElseThrow();
    answers.clear();

    long start = eventLoop.now();
    eventLoop.trace("fault", outage.name());
    outage.inflict(cluster, members());
    eventLoop.runFor(TIME_AFTER);

    long stallMicros = 0;
    long lastAt = start;
    long lastSlowAt = start;
    for (Answer answer : answers) {
      stallMicros = Math.max(stallMicros, answer.answeredAt - lastAt);
      lastAt = answer.answeredAt;
      lastSlowAt = answer.waitMicros() > 2 * usualMicros ? lastAt : lastSlowAt;
    }
    stallMicros = Math.max(stallMicros, eventLoop.now() - lastAt);
    return new Cost(
        stallMicros / MILLI,
        (lastSlowAt - start) / MILLI,
        cluster.machines.size() - members().size());
  }

  /** A look-up passes through a batch as a call does, and there may be any number of them. */
  private void probe() {
    long sentAt = eventLoop.now();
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
                                answers.add(new Answer(sentAt, eventLoop.now()));
                              }
                            })));
    eventLoop.after(PROBE_GAP, this::probe);
  }

  private List<SimulatedMachine> members() {
    return oracle.roster().orElseThrow().members().stream().map(this::machineOf).toList();
  }

  private SimulatedMachine machineOf(ClusterMember member) {
    return cluster.machines.stream()
        .filter(machine -> machine.name().equals(member.name()))
        .findFirst()
        .orElseThrow();
  }
}
