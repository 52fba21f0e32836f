package baton.simulator.cluster;

import static baton.simulator.cluster.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.cluster.port.ClusterMember;
import baton.engine.cluster.port.LifecycleEvent;
import baton.engine.cluster.settings.Settings;
import baton.steps.program.Program;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A simulated cluster with the default settings, for a test to do things to. Its batches are small
 * enough to go inside their manifests, so each test runs again with the input streams in use.
 */
@ParameterizedClass
@ValueSource(booleans = {true, false})
abstract class ClusterFixture {
  static final long LONG_FAULT = 60 * SECOND;

  final EventLoop eventLoop = new EventLoop(1, null);
  final SimulatedWorkload workload = new Relays(1, 0);
  final List<Program> programs = new ArrayList<>(workload.releases());
  final SimulatedCluster cluster =
      new SimulatedCluster(
          eventLoop, Settings.DEFAULT, new SimulatedReleases(programs, this::compareVersions));
  final LogOracle oracle = new LogOracle(eventLoop, cluster.log, workload);
  final SimulatedClients clients = new SimulatedClients(cluster, oracle, workload.calls());
  final List<LifecycleEvent> notices = new ArrayList<>();

  @Parameter boolean inlinesBatches;

  /** How long a review takes to compare two versions. */
  long comparisonMicros;

  private void compareVersions() {
    cluster.spentMicros += comparisonMicros;
  }

  void form(int workerCount) {
    if (!inlinesBatches) {
      cluster.settings = cluster.settings.with("maxInlineBytes", 0);
    }
    cluster.settings = cluster.settings.with("expectedWorkers", workerCount);
    for (int i = 0; i < workerCount; i++) {
      cluster.addMachine().start();
    }
    assertThat(eventLoop.runUntil(cluster::isWhole, 5 * SECOND)).isTrue();
    cluster.noticeObserver = notices::add;
  }

  void serveFor(long micros) {
    clients.sendOver(micros / 2);
    eventLoop.runFor(micros);
    // A client may ask again up to two seconds after an answer, and so at or after this time.
    assertThat(clients.openCount())
        .as("every question that was sent")
        .isEqualTo(clients.unsentCount() + clients.justRepeatedCount());
    if (clients.justRepeatedCount() > 0) {
      assertThat(eventLoop.runUntil(() -> clients.justRepeatedCount() == 0, 3 * SECOND)).isTrue();
      assertThat(clients.openCount())
          .as("a repeat is answered at once")
          .isEqualTo(clients.unsentCount());
    }
    if (clients.openCount() > 0) {
      assertThat(eventLoop.runUntil(() -> clients.openCount() == 0, 2 * SECOND + micros / 2))
          .isTrue();
    }
  }

  void restartAll() {
    cluster.machines.forEach(SimulatedMachine::stop);
    cluster.machines.forEach(SimulatedMachine::start);
    assertThat(eventLoop.runUntil(cluster::isWhole, 10 * SECOND)).isTrue();
  }

  SimulatedMachine machineOf(int worker) {
    String name = memberNames().get(worker);
    return cluster.machines.stream()
        .filter(machine -> machine.name().equals(name))
        .findFirst()
        .orElseThrow();
  }

  List<String> memberNames() {
    return oracle.roster().orElseThrow().members().stream().map(ClusterMember::name).toList();
  }

  List<String> restingNames() {
    return oracle.roster().orElseThrow().restingMembers().stream()
        .map(ClusterMember::name)
        .toList();
  }

  /** The members that do not rest. */
  List<String> workingNames() {
    return memberNames().stream().filter(name -> !restingNames().contains(name)).toList();
  }

  /** Over the processes that are running. */
  long total(String counter) {
    return cluster.processes().stream()
        .mapToLong(process -> process.worker.status().counters().getOrDefault(counter, 0L))
        .sum();
  }

  long count(LifecycleEvent notice) {
    return notices.stream().filter(notice::equals).count();
  }
}
