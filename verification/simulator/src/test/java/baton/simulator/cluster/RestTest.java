package baton.simulator.cluster;

import static baton.simulator.cluster.EventLoop.MILLI;
import static baton.simulator.cluster.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.engine.batch.Submission;
import baton.engine.cluster.WorkerStatus;
import baton.engine.cluster.control.PartitionAssignment;
import baton.engine.cluster.control.Roster;
import baton.engine.cluster.layout.PlacementPlanner;
import baton.engine.cluster.port.ClusterVersion;
import baton.engine.cluster.port.LifecycleEvent;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A worker whose machine keeps stopping it sheds its work, and gets it back, in simulated time. */
class RestTest extends ClusterFixture {
  private final SplittableRandom noise = new SplittableRandom(1);

  @ParameterizedTest
  @CsvSource({"2, 0", "2, 1", "5, 0", "5, 3", "10, 0"})
  void aNoisyWorkerSoonRestsWithNothingCopiedOrReplayed(int workerCount, int worker) {
    formAndServe(workerCount);
    Roster before = oracle.roster().orElseThrow();
    SimulatedMachine victim = machineOf(worker);
    victim.makeNoisy(LONG_FAULT, noise);

    assertThat(eventLoop.runUntil(() -> !restingNames().isEmpty(), 2 * SECOND)).isTrue();
    eventLoop.runFor(SECOND);
    long hostedAtRest = statusOf(victim).counters().getOrDefault("hosted_requests", 0L);
    serveFor(LONG_FAULT - 5 * SECOND);
    assertThat(restingNames()).containsExactly(victim.name());
    assertThat(memberNames()).hasSize(workerCount).endsWith(victim.name());
    assertThat(statusOf(victim).room()).as("the cluster is quiet").isPositive();
    assertThat(statusOf(victim).counters().getOrDefault("hosted_requests", 0L))
        .isEqualTo(hostedAtRest);
    assertThat(count(LifecycleEvent.CLAIM_WON)).isEqualTo(1);
    assertThat(notices).doesNotContain(LifecycleEvent.REPLAYING, LifecycleEvent.LEFT_GENERATION);
    for (PartitionAssignment now : oracle.roster().orElseThrow().assignments()) {
      assertThat(now.kept())
          .isEqualTo(before.assignments().get(before.indexOf(now.member())).kept());
      assertThat(now.owned().isEmpty()).isEqualTo(now.isResting());
    }
  }

  @Test
  void itGetsItsShareBackOnceItIsWell() {
    formAndServe(5);
    SimulatedMachine victim = machineOf(0);
    victim.makeNoisy(30 * SECOND, noise);
    serveFor(30 * SECOND);
    assertThat(restingNames()).containsExactly(victim.name());

    assertThat(eventLoop.runUntil(() -> restingNames().isEmpty(), 10 * SECOND)).isTrue();
    serveFor(LONG_FAULT);
    assertThat(PlacementPlanner.isUnbalanced(oracle.roster().orElseThrow())).isFalse();
    assertThat(statusOf(victim).room()).isPositive();
    assertThat(count(LifecycleEvent.CLAIM_WON)).isEqualTo(2);
  }

  @Test
  void oneThatWasSlowTwiceReturnsOnlyOnceTheClusterIsQuiet() {
    cluster.settings = cluster.settings.with("busyPerSecond", 1);
    form(5);
    SimulatedProcess entrance = machineOf(1).process().orElseThrow();
    List<Submission> lookup = List.of(new Submission.Lookup("none"));
    for (long at = 0; at < 200 * SECOND; at += 200 * MILLI) {
      eventLoop.after(at, () -> entrance.post(worker -> worker.submit(0, lookup, _ -> {})));
    }
    SimulatedMachine victim = machineOf(3);
    victim.makeNoisy(5 * SECOND, noise);
    eventLoop.runFor(40 * SECOND);
    assertThat(count(LifecycleEvent.ENDED_REST)).isOne();

    victim.makeNoisy(5 * SECOND, noise);
    eventLoop.runFor(160 * SECOND);
    assertThat(restingNames()).containsExactly(victim.name());
    assertThat(statusOf(victim).room()).as("the cluster is busy").isZero();
    assertThat(eventLoop.runUntil(() -> restingNames().isEmpty(), 25 * SECOND)).isTrue();
  }

  /** In docs/known-issues.md. */
  @Test
  void knownIssueARestingWorkerRefusesCallsLongAfterTheLoadHasEnded() {
    cluster.settings = cluster.settings.with("busyPerSecond", 1);
    form(5);
    SimulatedProcess entrance = machineOf(1).process().orElseThrow();
    List<Submission> lookup = List.of(new Submission.Lookup("none"));
    for (long at = 0; at < 40 * SECOND; at += 200 * MILLI) {
      eventLoop.after(at, () -> entrance.post(worker -> worker.submit(0, lookup, _ -> {})));
    }
    SimulatedMachine victim = machineOf(3);
    eventLoop.runFor(35 * SECOND);
    victim.makeNoisy(LONG_FAULT, noise);

    eventLoop.runFor(10 * SECOND);

    assertThat(restingNames()).containsExactly(victim.name());
    assertThatThrownBy(() -> assertThat(statusOf(victim).room()).isPositive())
        .isInstanceOf(AssertionError.class);
    assertThat(eventLoop.runUntil(() -> statusOf(victim).room() > 0, 20 * SECOND)).isTrue();
  }

  @Test
  void aSecondNoisyWorkerRestsTooSinceTheFirstIsStillNoisy() {
    formAndServe(6);
    SimulatedMachine first = machineOf(2);
    SimulatedMachine second = machineOf(4);
    first.makeNoisy(LONG_FAULT, noise);
    eventLoop.runFor(10 * SECOND);
    second.makeNoisy(LONG_FAULT, noise);
    serveFor(5 * SECOND);

    assertThat(restingNames()).containsExactlyInAnyOrder(first.name(), second.name());
    assertThat(notices).doesNotContain(LifecycleEvent.REPLAYING, LifecycleEvent.LEFT_GENERATION);
  }

  /** With much state, the copying takes a minute. A first rest copies nothing. */
  @Test
  void knownIssueASecondRestCopiesPartitions() {
    formAndServe(6);
    SimulatedMachine first = machineOf(2);
    SimulatedMachine second = machineOf(4);
    first.makeNoisy(LONG_FAULT, noise);
    eventLoop.runFor(10 * SECOND);
    Roster before = oracle.roster().orElseThrow();
    second.makeNoisy(LONG_FAULT, noise);
    serveFor(5 * SECOND);
    assertThat(restingNames()).containsExactlyInAnyOrder(first.name(), second.name());

    boolean hasCopied =
        oracle.roster().orElseThrow().assignments().stream()
            .anyMatch(
                now ->
                    !now.kept()
                        .equals(before.assignments().get(before.indexOf(now.member())).kept()));

    assertThatThrownBy(() -> assertThat(hasCopied).isFalse()).isInstanceOf(AssertionError.class);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 5})
  void aRestingWorkerTakesOverFromOneThatDiesAndRestsAgainIfItCan(int workerCount) {
    formAndServe(workerCount);
    SimulatedMachine victim = machineOf(1);
    victim.makeNoisy(LONG_FAULT, noise);
    eventLoop.runFor(5 * SECOND);
    machineOf(0).stop();
    serveFor(20 * SECOND);

    assertThat(memberNames()).hasSize(workerCount - 1).contains(victim.name());
    assertThat(restingNames()).hasSize(workerCount == 2 ? 0 : 1);
  }

  @Test
  void workersJoinAndLeaveWhileOneRests() {
    formAndServe(4);
    SimulatedMachine victim = machineOf(0);
    victim.makeNoisy(LONG_FAULT, noise);
    eventLoop.runFor(5 * SECOND);
    SimulatedMachine leaver = machineOf(0);
    leaver
        .process()
        .orElseThrow()
        .post(worker -> worker.leave(() -> eventLoop.after(0, leaver::stop)));
    SimulatedMachine joiner = cluster.addMachine();
    joiner.start();
    serveFor(30 * SECOND);

    assertThat(memberNames()).hasSize(4).contains(joiner.name()).doesNotContain(leaver.name());
    assertThat(restingNames()).containsExactly(victim.name());
    assertThat(count(LifecycleEvent.BEGAN_REST)).isEqualTo(1);
  }

  @Test
  void inAGridItIsDismissedWithNothingReplayed() {
    formAndServe(30);
    assertDismissedWithNothingReplayed(
        machineOf(0), () -> machineOf(0).makeNoisy(LONG_FAULT, noise));
  }

  @Test
  void beforeTheVersionHasRisenASlowWorkerIsDismissedWithNothingReplayed() {
    cluster.addMachine().newestVersion = ClusterVersion.V0_3_1; // The founder, which never starts.
    formAndServe(5);
    SimulatedMachine victim = machineOf(3);
    assertDismissedWithNothingReplayed(
        victim, () -> victim.burden(SimulatedProcess::holdUp, 0.8, LONG_FAULT));
  }

  @Test
  void noiseThatAllShareCostsNobodyItsWork() {
    formAndServe(5);
    cluster.machines.forEach(machine -> machine.makeNoisy(LONG_FAULT, noise));
    serveFor(LONG_FAULT);

    assertThat(notices).doesNotContain(LifecycleEvent.FOUND_STRAGGLER);
  }

  @Test
  void aLongSlownessMillisLetsANoisyWorkerKeepItsWork() {
    cluster.settings = cluster.settings.with("slownessMillis", 600_000);
    formAndServe(5);
    machineOf(0).makeNoisy(LONG_FAULT, noise);
    serveFor(LONG_FAULT);

    assertThat(notices).doesNotContain(LifecycleEvent.FOUND_STRAGGLER);
  }

  @Test
  void lonePausesAndFrequentCollectionsCostNobodyItsWork() {
    formAndServe(5);
    SimulatedProcess paused = machineOf(0).process().orElseThrow();
    for (long at = 0; at < LONG_FAULT; at += 3 * SECOND) {
      eventLoop.after(at, () -> paused.pause(400 * MILLI));
    }
    machineOf(2).burden(SimulatedProcess::freeze, 0.3, LONG_FAULT);
    serveFor(LONG_FAULT);

    assertThat(notices).doesNotContain(LifecycleEvent.FOUND_STRAGGLER);
  }

  private void assertDismissedWithNothingReplayed(SimulatedMachine victim, Runnable slowness) {
    int workerCount = memberNames().size();
    long slowUntil = eventLoop.now() + LONG_FAULT;
    slowness.run();
    serveFor(15 * SECOND);

    assertThat(memberNames()).hasSize(workerCount - 1).doesNotContain(victim.name());
    assertThat(notices)
        .contains(LifecycleEvent.DISMISSED_AS_SLOW)
        .doesNotContain(LifecycleEvent.REPLAYING, LifecycleEvent.BEGAN_REST);

    eventLoop.runFor(slowUntil - eventLoop.now());
    assertThat(count(LifecycleEvent.CLAIM_WON)).as("it stays out while it is slow").isEqualTo(1);
    assertThat(eventLoop.runUntil(cluster::isWhole, 20 * SECOND)).isTrue();
  }

  private void formAndServe(int workerCount) {
    form(workerCount);
    clients.sendOver(10 * SECOND);
    eventLoop.runFor(3 * SECOND);
  }

  private static WorkerStatus statusOf(SimulatedMachine machine) {
    return machine.process().orElseThrow().worker.status();
  }
}
