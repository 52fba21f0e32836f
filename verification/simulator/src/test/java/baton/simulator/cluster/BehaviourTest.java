package baton.simulator.cluster;

import static baton.simulator.cluster.EventLoop.MILLI;
import static baton.simulator.cluster.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.engine.batch.Submission;
import baton.engine.batch.SubmissionReply;
import baton.engine.cluster.Worker;
import baton.engine.cluster.WorkerStatus;
import baton.engine.cluster.code.DeployRequest;
import baton.engine.cluster.code.DeployResult;
import baton.engine.cluster.port.FatalException;
import baton.engine.cluster.port.LifecycleEvent;
import baton.engine.cluster.port.Streams;
import baton.engine.cluster.settings.Settings;
import baton.review.upgrade.AcceptedLosses;
import baton.steps.program.Program;
import baton.steps.release.CompilerRelease;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** What a cluster does beyond being right, in simulated time. */
class BehaviourTest extends ClusterFixture {
  @Test
  void membersUseTheSettingsOfWhoeverLeads() {
    List<SimulatedMachine> running = new ArrayList<>();
    for (int i = 0; i < 5; i++) {
      SimulatedMachine machine = cluster.addMachine();
      Settings own =
          Settings.DEFAULT
              .with("expectedWorkers", 5)
              .with("maxBatchSize", 10 + machine.number)
              .with("maxWorkersWithoutHubs", i % 2 == 0 ? 1 : 100)
              .with("maxHeldSubmissions", 1_000 + machine.number);
      running.add(machine);
      machine.settings = () -> own;
      machine.start();
    }
    for (int failovers = 0; failovers < 2; failovers++) {
      serveFor(10 * SECOND);
      SimulatedMachine leader = machineOf(0);
      for (SimulatedMachine machine : running) {
        var used = machine.process().orElseThrow().worker.settings().admission();
        assertThat(used.maxBatchSize()).isEqualTo(10 + leader.number);
        assertThat(used.maxHeldSubmissions()).isEqualTo(1_000 + machine.number);
      }
      leader.stop();
      running.remove(leader);
    }
  }

  @Test
  void workersThatCannotReadTheCodeDoNotSpinThroughGenerations() {
    form(3);
    serveFor(10 * SECOND);
    cluster.machines.forEach(SimulatedMachine::stop);
    cluster.log.takeDown(Streams.CODE, LONG_FAULT);
    cluster.machines.forEach(SimulatedMachine::start);
    eventLoop.runFor(LONG_FAULT);

    assertThat(count(LifecycleEvent.CLAIM_WON)).isLessThanOrEqualTo(20);
    assertThat(eventLoop.runUntil(cluster::isWhole, 30 * SECOND)).isTrue();
  }

  @Test
  void aStreamThatStandsStillDoesNotHoldUpItsSubBatches() {
    cluster.settings = cluster.settings.with("maxInlineBytes", 0);
    form(5);
    cluster.log.takeDown(Streams.input(0), LONG_FAULT);
    serveFor(10 * SECOND);

    assertThat(clients.longestWaitMicros()).isLessThan(300 * MILLI);
  }

  @Test
  void failoverReadsNoSnapshotFromTheLog() {
    form(5);
    serveFor(10 * SECOND);
    eventLoop.runFor(3 * SECOND);
    SimulatedMachine victim = machineOf(2);
    victim.stop();
    for (int stream = 0; stream < Streams.COUNT; stream++) {
      if (Streams.isRestored(stream)) {
        cluster.log.takeDown(stream, LONG_FAULT);
      }
    }

    assertThat(eventLoop.runUntil(cluster::isWhole, 2 * SECOND)).isTrue();
  }

  @Test
  void joinsLeavesAndDeploysRefuseNothingAtTheOtherWorkers() {
    form(3);
    SimulatedProcess entrance = machineOf(1).process().orElseThrow();
    SimulatedProcess leader = machineOf(0).process().orElseThrow();
    List<SubmissionReply> replies = new ArrayList<>();
    List<Optional<String>> verdicts = new ArrayList<>();
    cluster.addMachine().start();
    eventLoop.after(
        SECOND,
        () -> entrance.post(worker -> deploy(worker, SimulatedReleases.codeOf(1), verdicts)));
    eventLoop.after(2 * SECOND, () -> leader.post(worker -> worker.leave(() -> {})));
    for (Submission call : workload.calls()) {
      entrance.post(worker -> worker.submit(0, List.of(call), answers -> replies.add(answers[0])));
      eventLoop.runFor(4 * SECOND / workload.calls().size());
    }
    eventLoop.runFor(SECOND);

    assertThat(replies).hasSameSizeAs(workload.calls()).doesNotContainNull();
    assertThat(verdicts).containsExactly(Optional.empty());
    assertThat(leader.worker.phase()).isEqualTo(WorkerStatus.Phase.LEFT);
    assertThat(memberNames()).hasSize(3);
    assertThat(notices).doesNotContain(LifecycleEvent.REPLAYING);
  }

  @Test
  void aPowerCutDoesNotTakeBackADeploy() {
    form(2);
    machineOf(1)
        .process()
        .orElseThrow()
        .post(worker -> deploy(worker, SimulatedReleases.codeOf(1), new ArrayList<>()));
    eventLoop.runFor(3 * SECOND);
    String deployed = oracle.roster().orElseThrow().code().hash();

    restartAll();

    assertThat(oracle.hasRun(1)).isTrue();
    assertThat(oracle.roster().orElseThrow().code().hash()).isEqualTo(deployed);
  }

  @Test
  void aDeployMustReadWhatEveryEarlierReleaseStored() {
    form(2);
    List<Optional<String>> verdicts = new ArrayList<>();
    for (byte[] code :
        List.of(
            SimulatedReleases.codeOf(1),
            SimulatedReleases.stranding(0),
            SimulatedReleases.codeOf(0))) {
      machineOf(1).process().orElseThrow().post(worker -> deploy(worker, code, verdicts));
      eventLoop.runFor(3 * SECOND);
    }

    assertThat(verdicts).map(Optional::isPresent).containsExactly(false, true, false);
    assertThat(verdicts.get(1).orElseThrow()).contains("2 versions before");
  }

  @Test
  void aRestartReplaysAndGoesOnWithTheLoggedCode() {
    cluster.settings = cluster.settings.with("snapshotMillis", Integer.MAX_VALUE);
    form(3);
    serveFor(5 * SECOND);

    restartAll();
    clients.repeatAll();
    eventLoop.runFor(5 * SECOND);

    assertThat(clients.openCount()).isZero();
    assertThat(notices).contains(LifecycleEvent.REPLAYING).doesNotContain(LifecycleEvent.DEPLOYED);
    assertThat(oracle.hasRun(1)).isFalse();
  }

  @Test
  void aDeployAfterARestartReplaysWithTheOldCodeFirst() {
    cluster.settings = cluster.settings.with("snapshotMillis", Integer.MAX_VALUE);
    form(3);
    serveFor(5 * SECOND);

    cluster.machines.forEach(SimulatedMachine::stop);
    cluster.machines.forEach(SimulatedMachine::start);
    machineOf(1)
        .process()
        .orElseThrow()
        .post(worker -> deploy(worker, SimulatedReleases.codeOf(1), new ArrayList<>()));
    eventLoop.runFor(10 * SECOND);
    clients.repeatAll();
    eventLoop.runFor(5 * SECOND);

    assertThat(clients.openCount()).isZero();
    assertThat(notices).containsSubsequence(LifecycleEvent.REPLAYING, LifecycleEvent.DEPLOYED);
    assertThat(oracle.hasRun(1)).isTrue();
  }

  /** Some request among these needs nothing of the worker that hears of it late. */
  @Test
  void aDryRunSeesWhatAnotherWorkerHasJustAcknowledged() {
    programs.set(0, storingAKind(programs.getFirst()));
    form(3);
    SimulatedMachine late = machineOf(2);
    eventLoop.runFor(SECOND);
    cluster.network.cut(machineOf(0), late, 300 * MILLI, true);
    cluster.network.cut(machineOf(1), late, 300 * MILLI, true);
    List<SubmissionReply> replies = new ArrayList<>();
    for (Submission call : workload.calls()) {
      machineOf(0)
          .process()
          .orElseThrow()
          .post(worker -> worker.submit(0, List.of(call), all -> replies.add(all[0])));
    }
    eventLoop.runFor(100 * MILLI);
    assertThat(replies).anyMatch(reply -> reply.status() == SubmissionReply.Status.COMMITTED);

    assertThat(dryRunAt(late)).containsExactly(Optional.of("It would strand stored data."));
  }

  @Test
  void aDryRunEndsOnAnIdleCluster() {
    form(3);

    assertThat(dryRunAt(machineOf(1))).containsExactly(Optional.empty());
    assertThat(dryRunAt(machineOf(0))).containsExactly(Optional.empty());
  }

  @Test
  void knownIssueADryRunWaitsForAPeriodicSnapshot() {
    cluster.settings = cluster.settings.with("snapshotMillis", Integer.MAX_VALUE);
    form(3);
    assertThat(dryRunAt(machineOf(1)))
        .as("with no request since the snapshot")
        .containsExactly(Optional.empty());

    List<Optional<String>> verdicts = dryRunAt(machineOf(1));
    eventLoop.runFor(60 * SECOND);

    assertThatThrownBy(() -> assertThat(verdicts).containsExactly(Optional.empty()))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("no further within a minute");
  }

  private List<Optional<String>> dryRunAt(SimulatedMachine machine) {
    DeployRequest dryRun =
        new DeployRequest(
            SimulatedReleases.needingNoKinds(1),
            AcceptedLosses.NONE,
            DeployRequest.Mode.DRY_RUN,
            Optional.empty());
    List<Optional<String>> verdicts = new ArrayList<>();
    machine
        .process()
        .orElseThrow()
        .post(worker -> worker.deploy(dryRun, result -> verdicts.add(result.refusal())));
    eventLoop.runFor(5 * SECOND);
    return verdicts;
  }

  /** No snapshot has told of the stored kind when the deploy is reviewed, but the switch's does. */
  @Test
  void aDeployIsRefusedForWhatWasStoredAfterItsReview() {
    cluster.settings = cluster.settings.with("snapshotMillis", Integer.MAX_VALUE);
    programs.set(0, storingAKind(programs.getFirst()));
    form(3);
    serveFor(5 * SECOND);
    List<Optional<String>> verdicts = new ArrayList<>();

    machineOf(1)
        .process()
        .orElseThrow()
        .post(worker -> deploy(worker, SimulatedReleases.needingNoKinds(1), verdicts));
    eventLoop.runFor(5 * SECOND);

    assertThat(notices).contains(LifecycleEvent.PLANNED_CHANGE);
    assertThat(verdicts).containsExactly(Optional.of("It would strand stored data."));
    assertThat(oracle.hasRun(1)).isFalse();

    machineOf(1)
        .process()
        .orElseThrow()
        .post(worker -> deploy(worker, SimulatedReleases.codeOf(1), verdicts));
    eventLoop.runFor(5 * SECOND);
    assertThat(oracle.hasRun(1)).isTrue();
  }

  @Test
  void ofTwoDeploysThatWereReviewedAgainstTheSameCodeOnlyOneTakesEffect() {
    form(3);
    List<Optional<String>> verdicts = new ArrayList<>();
    machineOf(1)
        .process()
        .orElseThrow()
        .post(worker -> deploy(worker, SimulatedReleases.codeOf(1), verdicts));
    machineOf(2)
        .process()
        .orElseThrow()
        .post(worker -> deploy(worker, SimulatedReleases.stranding(1), verdicts));
    eventLoop.runFor(5 * SECOND);

    assertThat(verdicts)
        .containsExactlyInAnyOrder(Optional.empty(), Optional.of("Another deploy came first."));
    assertThat(oracle.roster().orElseThrow().code().ancestors()).hasSize(1);
  }

  @Test
  void aDeployReplacesOnlyTheCodeThatItNames() {
    form(3);
    Optional<String> first = oracle.roster().map(roster -> roster.code().hash());

    assertThat(resultOf(1, AcceptedLosses.NONE, first, true).refusal()).isEmpty();
    assertThat(resultOf(2, AcceptedLosses.NONE, first, true).refusal())
        .contains("Another deploy came first.");
  }

  @Test
  void aDeployThatNobodyAwaitsDoesNotSwitchOrKeepAnotherOut() {
    form(3);

    assertThat(resultOf(1, new AcceptedLosses(Set.of(), true), Optional.empty(), false).refusal())
        .isPresent();

    assertThat(oracle.roster().orElseThrow().code().ancestors()).isEmpty();
    assertThat(resultOf(1, AcceptedLosses.NONE, Optional.empty(), true).refusal()).isEmpty();
  }

  @Test
  void unchangedCodeIsReviewedIfItDropsAWaitUnlessThatIsARetry() {
    form(3);
    Optional<String> first = oracle.roster().map(roster -> roster.code().hash());
    AcceptedLosses consent = new AcceptedLosses(Set.of(), false, Set.of("Job.go"));

    assertThat(resultOf(1, consent, first, true).wasRunning()).isFalse();
    assertThat(resultOf(1, consent, first, true).wasRunning()).isTrue();
    assertThat(resultOf(1, consent, Optional.empty(), true).wasRunning()).isFalse();
  }

  @Test
  void theRunningCodeOfAnEarlierCompilerIsRefusedAndNotConfirmed() {
    Program usual = programs.getFirst();
    programs.set(
        0,
        (Program)
            Proxy.newProxyInstance(
                Program.class.getClassLoader(),
                new Class<?>[] {Program.class},
                (_, method, arguments) ->
                    method.getName().equals("compiler")
                        ? CompilerRelease.V0_3_0
                        : method.invoke(usual, arguments)));
    form(3);

    assertThat(resultOf(0, AcceptedLosses.NONE, Optional.empty(), true).refusal())
        .hasValue("An earlier compiler made it.");
  }

  private DeployResult resultOf(
      int release, AcceptedLosses consent, Optional<String> replaced, boolean isAwaited) {
    DeployRequest request =
        new DeployRequest(
            SimulatedReleases.codeOf(release), consent, DeployRequest.Mode.SWITCH, replaced);
    List<DeployResult> results = new ArrayList<>();
    machineOf(1)
        .process()
        .orElseThrow()
        .post(worker -> worker.deploy(request, results::add, () -> isAwaited));
    eventLoop.runFor(5 * SECOND);
    assertThat(results).hasSize(1);
    return results.getFirst();
  }

  private static void deploy(Worker worker, byte[] code, List<Optional<String>> verdicts) {
    worker.deploy(new DeployRequest(code), result -> verdicts.add(result.refusal()));
  }

  private static Program storingAKind(Program program) {
    InvocationHandler handler =
        (_, method, arguments) ->
            method.getName().equals("storedKinds")
                ? BitSet.valueOf(new long[] {1})
                : method.invoke(program, arguments);
    return (Program)
        Proxy.newProxyInstance(
            Program.class.getClassLoader(), new Class<?>[] {Program.class}, handler);
  }

  @Test
  void aReplayThatDiffersStopsTheWorker() {
    cluster.settings = cluster.settings.with("snapshotMillis", Integer.MAX_VALUE);
    form(3);
    serveFor(5 * SECOND);

    programs.set(0, programs.get(1));

    assertThatThrownBy(this::restartAll)
        .isInstanceOf(FatalException.class)
        .hasMessageContaining("other results than the first run");
  }

  @Test
  void anOverloadedWorkerRefusesAtOnceAndHoldsABoundedNumber() {
    cluster.settings = cluster.settings.with("maxHeldSubmissions", 10);
    form(2);
    SimulatedProcess entrance = machineOf(1).process().orElseThrow();
    List<SubmissionReply> replies = new ArrayList<>();
    workload
        .calls()
        .forEach(
            call ->
                entrance.post(
                    worker -> worker.submit(0, List.of(call), answers -> replies.add(answers[0]))));

    assertThat(replies).hasSize(workload.calls().size() - 10).containsOnlyNulls();
  }

  @Test
  void aLargeClusterKeepsItsConnectionsNearTheSquareRoot() {
    form(144);
    cluster.network.forgetPaths();
    serveFor(2 * SECOND);

    // Its row and column, and the standbys on either side.
    assertThat(cluster.machines)
        .allMatch(machine -> cluster.network.peerCount(machine) <= 2 * 12 + 2 * 12);
  }
}
