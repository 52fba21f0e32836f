package baton.simulator.cluster;

import static baton.simulator.cluster.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.engine.cluster.port.FatalException;
import baton.engine.cluster.port.LifecycleEvent;
import baton.steps.Facts;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Workers on several JDKs. The oracle fails any reply or state that is not the usual JDK's. */
class JdkUpgradeTest extends ClusterFixture {
  /** Every call gives another result on this JDK. */
  private static final String DEVIANT = "deviant";

  @BeforeEach
  void leaveEverythingToReplay() {
    cluster.settings = cluster.settings.with("snapshotMillis", Integer.MAX_VALUE);
    programs.set(
        0,
        new InterceptedProgram(
            programs.getFirst(),
            (runner, method, arguments) -> {
              if (cluster.runningEnvironment.equals(DEVIANT)
                  && method.getName().matches("start|resume")) {
                arguments[1] = new Facts(-1, -1, -1, -1, ((Facts) arguments[1]).limits());
              }
              return method.invoke(runner, arguments);
            }));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void aWorkerOnAnotherJdkNeitherRunsNorReplaysCalls(int deviant) {
    cluster.settings = cluster.settings.with("budgetBytes", 1 << 20).with("expectedWorkers", 4);
    for (int i = 0; i < 4; i++) {
      cluster.addMachine();
    }
    cluster.machines.get(deviant).environment = () -> DEVIANT;
    restartAll();
    cluster.noticeObserver = notices::add;
    serveFor(5 * SECOND);

    cluster.machines.get((deviant + 1) % 4).stop();
    eventLoop.runFor(10 * SECOND);
    assertThat(notices).contains(LifecycleEvent.MIXED_JDKS, LifecycleEvent.REPLAYING);
    restartAllOn("usual");
    requireTheFirstReplies();
  }

  @Test
  void aRollingUpgradeEndsWithEveryWorkerRunningCalls() {
    form(3);
    clients.sendOver(10 * SECOND);
    for (SimulatedMachine machine : cluster.machines) {
      eventLoop.runFor(2 * SECOND);
      leave(machine);
      assertThat(eventLoop.runUntil(() -> machine.process().isEmpty(), 10 * SECOND)).isTrue();
      assertThat(eventLoop.runUntil(cluster::isWhole, 10 * SECOND)).isTrue();
      notices.clear();
      machine.environment = () -> "newer";
      machine.start();
      assertThat(eventLoop.runUntil(cluster::isWhole, 10 * SECOND)).isTrue();
      assertThat(notices.contains(LifecycleEvent.MIXED_JDKS))
          .isEqualTo(machine != cluster.machines.getLast());
    }
    eventLoop.runFor(10 * SECOND);
    requireTheFirstReplies();
  }

  @Test
  void anotherJdkReplaysWhatTheDigestsCoverWhole() {
    form(3);
    serveFor(5 * SECOND);
    restartAllOn("newer");
    assertThat(notices).contains(LifecycleEvent.REPLAYING);
    requireTheFirstReplies();
  }

  @Test
  void anotherJdkReplaysUndigestedWritesOnlyIfItIsToldTo() {
    programs.set(0, new RelayProgram(0, 40_000)); // Such entities stay on their hosts.
    cluster.schedulerConstants = Map.of("digestBytesInAMicro", "0");
    form(3);
    serveFor(5 * SECOND);

    assertThatThrownBy(() -> restartAllOn("newer"))
        .isInstanceOf(FatalException.class)
        .hasMessageContaining("ran on JDK usual, but this worker has JDK newer");
    cluster.settings = cluster.settings.with("replayOnAnyJdk", true);
    restartAllOn("newer");
    requireTheFirstReplies();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void workersThatAllLeaveLeaveNothingToReplay(int workerCount) {
    form(workerCount);
    serveFor(5 * SECOND);
    assertThat(oracle.isAllInSnapshot()).isFalse();

    cluster.machines.forEach(JdkUpgradeTest::leave);
    assertThat(eventLoop.runUntil(() -> cluster.processes().isEmpty(), 10 * SECOND)).isTrue();

    assertThat(oracle.isAllInSnapshot()).isTrue();
    assertThat(notices).as("no partition moves").doesNotContain(LifecycleEvent.ENTERED_GENERATION);
  }

  private static void leave(SimulatedMachine machine) {
    machine.process().orElseThrow().post(worker -> worker.leave(machine::stop));
  }

  private void restartAllOn(String jdk) {
    cluster.machines.forEach(machine -> machine.environment = () -> jdk);
    restartAll();
  }

  private void requireTheFirstReplies() {
    clients.repeatAll();
    assertThat(eventLoop.runUntil(() -> clients.openCount() == 0, 20 * SECOND)).isTrue();
  }
}
