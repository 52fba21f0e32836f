package baton.simulator.cluster;

import static baton.simulator.cluster.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import baton.engine.batch.Submission;
import baton.engine.batch.SubmissionReply;
import baton.engine.cluster.control.Checkpoint;
import baton.engine.cluster.control.ControlLogState;
import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.port.LifecycleEvent;
import baton.engine.cluster.port.Log;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ClockTest extends ClusterFixture {
  private static final long HOUR_MILLIS = 3_600_000;

  @Test
  void aLeaderWhoseClockJumpsIsOutvoted() {
    form(3);
    machineOf(0).wallSkewMillis = HOUR_MILLIS;
    serveFor(2 * SECOND);
    assertThat(oracle.timeMillis()).isCloseTo(machineOf(1).wallMillis(), within(3_000L));
  }

  @Test
  void soIsOneWhoseClockIsWrongFromItsFirstBatch() {
    form(3);
    SimulatedMachine right = machineOf(1);
    cluster.machines.forEach(SimulatedMachine::stop);
    clients.sendOver(SECOND);
    machineOf(0).wallSkewMillis = HOUR_MILLIS;
    machineOf(2).wallSkewMillis = -HOUR_MILLIS;
    restartAll();
    assertThat(
            eventLoop.runUntil(
                () -> eventLoop.now() > 3 * SECOND && clients.openCount() == 0, LONG_FAULT))
        .isTrue();
    assertThat(oracle.timeMillis()).isCloseTo(right.wallMillis(), within(60_000L));
  }

  /** The leader's row is most of those that it speaks to. */
  @ParameterizedTest
  @ValueSource(longs = {-HOUR_MILLIS, HOUR_MILLIS})
  void theLeadersRowIsOutvotedByTheOtherWorkersAlone(long skewMillis) {
    cluster.log.hasClocks = false;
    form(28);
    IntStream.range(0, 7).forEach(worker -> machineOf(worker).wallSkewMillis = skewMillis);
    eventLoop.runFor(30 * SECOND);

    assertThat(timeOfCall(0)).isCloseTo(eventLoop.wallMillis(), within(1_000L));
  }

  @ParameterizedTest
  @CsvSource({"1, 1, -1", "3, 2, 1", "3, 2, -1", "3, 3, 1", "28, 20, 1"})
  void aHostWithMostWorkersIsOutvotedByTheLogNodes(int workerCount, int wrongCount, int hours) {
    form(workerCount);
    timeOfCall(0);
    IntStream.range(0, wrongCount)
        .forEach(worker -> machineOf(worker).wallSkewMillis = hours * HOUR_MILLIS);
    eventLoop.runFor(30 * SECOND);
    assertThat(timeOfCall(1)).isCloseTo(eventLoop.wallMillis(), within(1_000L));

    restartAll();
    assertThat(timeOfCall(2)).isBetween(eventLoop.wallMillis() - 12_000, eventLoop.wallMillis());
  }

  @Test
  void whenEveryClockJumpsAheadTheTimeOnlyGainsSlowlyEvenAcrossAFailover() {
    form(3);
    eventLoop.runFor(3 * SECOND);
    moveAllClocks(HOUR_MILLIS);
    machineOf(0).stop();
    eventLoop.runFor(30 * SECOND);
    assertThat(timeOfCall(0) - eventLoop.wallMillis()).isBetween(1_500L, 3_500L);
    assertThat(notices).contains(LifecycleEvent.DOUBTED_OWN_CLOCK);

    moveAllClocks(0);
    eventLoop.runFor(4 * SECOND);
    assertThat(timeOfCall(1)).isCloseTo(eventLoop.wallMillis(), within(1_000L));
  }

  @Test
  void restartingEachWorkerInTurnAcceptsAJumpOfEveryClock() {
    form(3);
    timeOfCall(0);
    moveAllClocks(HOUR_MILLIS);
    for (SimulatedMachine machine : cluster.machines) {
      machine.stop();
      machine.start();
      assertThat(eventLoop.runUntil(cluster::isWhole, 30 * SECOND)).isTrue();
    }

    assertThat(timeOfCall(1)).isCloseTo(cluster.log.wallMillis(), within(1_000L));
  }

  @Test
  void clocksThatWereAllSetBackMayReturnAtOnce() {
    form(3);
    timeOfCall(0);
    moveAllClocks(-HOUR_MILLIS);
    eventLoop.runFor(30 * SECOND);
    moveAllClocks(0);
    eventLoop.runFor(SECOND);

    assertThat(timeOfCall(1)).isCloseTo(eventLoop.wallMillis(), within(1_000L));
  }

  @Test
  void soMayThatOfALoneWorkerWhichCannotReadTheLogs() {
    cluster.log.hasClocks = false;
    form(1);
    timeOfCall(0);
    moveAllClocks(-HOUR_MILLIS);
    timeOfCall(1);
    moveAllClocks(0);
    eventLoop.runFor(30 * SECOND);

    assertThat(timeOfCall(2)).isCloseTo(eventLoop.wallMillis(), within(1_000L));
  }

  @Test
  void aLoneWorkerFollowsASmallCorrectionWhileItIsIdle() {
    form(1);
    timeOfCall(0);
    moveAllClocks(5_000);
    eventLoop.runFor(60 * SECOND);

    assertThat(timeOfCall(1)).isCloseTo(cluster.log.wallMillis(), within(1_000L));
  }

  /** A stated limit: it looks just like workers whose clocks are ahead. */
  @Test
  void slowClocksOnTheLogNodesHoldTheTimeBackAfterAnOutageUntilTheyAreMended() {
    form(3);
    long before = timeOfCall(0);
    cluster.log.wallSkewMillis = -HOUR_MILLIS;
    cluster.machines.forEach(SimulatedMachine::stop);
    eventLoop.runFor(60 * SECOND);
    cluster.machines.forEach(SimulatedMachine::start);
    assertThat(timeOfCall(1)).isBetween(before, eventLoop.wallMillis() - 50_000);

    cluster.log.wallSkewMillis = 0;
    eventLoop.runFor(10 * SECOND);
    assertThat(timeOfCall(2)).isCloseTo(eventLoop.wallMillis(), within(1_000L));
  }

  /** A stated limit: every disk and every clock is just as after an outage of an hour. */
  @Test
  void clocksThatAreAllAheadAtAColdStartMoveTheTimeWhichThenNeverGoesBack() {
    form(3);
    assertThat(timeOfCall(0)).isCloseTo(eventLoop.wallMillis(), within(1_000L));
    cluster.machines.forEach(SimulatedMachine::stop);
    moveAllClocks(HOUR_MILLIS);
    cluster.machines.forEach(SimulatedMachine::start);
    long ahead = timeOfCall(1);
    assertThat(ahead).isCloseTo(eventLoop.wallMillis() + HOUR_MILLIS, within(1_000L));

    moveAllClocks(0);
    eventLoop.runFor(10 * SECOND);
    assertThat(timeOfCall(2)).isGreaterThanOrEqualTo(ahead);
  }

  @Test
  void aWorkerThatWasOutvotedDoesNotBelieveItsClockOnceItIsAlone() {
    form(3);
    SimulatedMachine right = machineOf(0);
    SimulatedMachine wrong = machineOf(2);
    wrong.wallSkewMillis = HOUR_MILLIS / 60;
    clients.sendOver(20 * SECOND);
    eventLoop.runFor(2 * SECOND);
    cluster.machines.stream().filter(machine -> machine != wrong).forEach(SimulatedMachine::stop);

    eventLoop.runFor(18 * SECOND);
    assertThat(memberNames()).containsExactly(wrong.name());
    // The clients send in bursts, so the time of their last batch may be seconds old.
    List<SubmissionReply> replies = new ArrayList<>();
    List<Submission> lookup = List.of(new Submission.Lookup("unused"));
    wrong.process().orElseThrow().post(it -> it.submit(0, lookup, got -> replies.add(got[0])));
    assertThat(eventLoop.runUntil(() -> !replies.isEmpty(), SECOND)).isTrue();
    assertThat(oracle.timeMillis()).isCloseTo(right.wallMillis(), within(1_000L));
    assertThat(notices).contains(LifecycleEvent.DOUBTED_OWN_CLOCK);
  }

  @Test
  void withoutTheLogsClocksAWorkerThatStartsAloneWaitsForASecondClock() {
    cluster.log.hasClocks = false;
    form(3);
    SimulatedMachine first = machineOf(2);
    clients.sendOver(40 * SECOND);
    eventLoop.runFor(2 * SECOND);
    cluster.machines.forEach(SimulatedMachine::stop);
    long stoppedMillis = oracle.timeMillis();
    cluster.machines.forEach(machine -> machine.wallSkewMillis = HOUR_MILLIS);

    first.start();
    eventLoop.runFor(20 * SECOND);
    assertThat(oracle.timeMillis()).isBetween(stoppedMillis + 1_000, stoppedMillis + 20_000);

    cluster.machines.stream().filter(machine -> machine != first).forEach(SimulatedMachine::start);
    eventLoop.runFor(15 * SECOND);
    timeOfCall(0); // The log's time is that of its last batch, and the clients may have finished.
    assertThat(oracle.timeMillis()).isCloseTo(first.wallMillis(), within(3_000L));
  }

  @ParameterizedTest
  @ValueSource(longs = {5_000, HOUR_MILLIS / 12, 9_000 * HOUR_MILLIS})
  void aWorkerThatStartsAloneDoesNotBelieveAClockThatIsAhead(long aheadMillis) {
    form(3);
    timeOfCall(0);
    SimulatedMachine wrong = machineOf(2);
    cluster.machines.forEach(SimulatedMachine::stop);
    wrong.wallSkewMillis = aheadMillis;

    wrong.start();

    assertThat(timeOfCall(1)).isCloseTo(eventLoop.wallMillis(), within(1_000L));
  }

  @Test
  void norDoesTheOnlyWorkerOfANewCluster() {
    form(1);
    machineOf(0).wallSkewMillis = HOUR_MILLIS;

    assertThat(timeOfCall(0)).isCloseTo(eventLoop.wallMillis(), within(1_000L));
  }

  @Test
  void aLoneWorkerHasTheTrueTimeAfterALongOutage() {
    form(3);
    timeOfCall(0);
    SimulatedMachine first = machineOf(2);
    cluster.machines.forEach(SimulatedMachine::stop);
    moveAllClocks(9_000 * HOUR_MILLIS);

    first.start();

    assertThat(timeOfCall(1)).isCloseTo(first.wallMillis(), within(1_000L));
  }

  @ParameterizedTest
  @ValueSource(longs = {-HOUR_MILLIS, HOUR_MILLIS})
  void wrongClocksOnTheLogNodesNeitherStopNorHastenALoneWorkersTime(long skewMillis) {
    form(1);
    timeOfCall(0);
    cluster.log.wallSkewMillis = skewMillis;
    restartAll();
    timeOfCall(1);
    long startedMillis = eventLoop.wallMillis();
    eventLoop.runFor(60 * SECOND);

    assertThat(timeOfCall(2)).isBetween(startedMillis + 45_000, eventLoop.wallMillis());
  }

  @Test
  void afterALongOutageOfAllWorkersTheFirstRequestHasTheTrueTime() {
    form(3);
    timeOfCall(0);
    cluster.machines.forEach(SimulatedMachine::stop);
    moveAllClocks(HOUR_MILLIS);
    cluster.machines.forEach(SimulatedMachine::start);

    assertThat(timeOfCall(1)).isCloseTo(cluster.machines.getFirst().wallMillis(), within(30_000L));
  }

  @Test
  void aLeaderWhoseClockJumpsDoesNotCutTheFeedsHistoryShort() {
    cluster.settings = cluster.settings.with("keepFeedSeconds", 600);
    form(3);
    clients.sendOver(20 * SECOND);
    eventLoop.runFor(4 * SECOND);
    Checkpoint oldest = checkpoints().getFirst();

    machineOf(0).wallSkewMillis = HOUR_MILLIS;
    eventLoop.runFor(4 * SECOND);
    machineOf(0).wallSkewMillis = 2 * HOUR_MILLIS;
    eventLoop.runFor(4 * SECOND);

    assertThat(checkpoints()).startsWith(oldest);
  }

  @Test
  void aClockThatWasAheadDoesNotKeepTheLogFromBeingTrimmed() {
    cluster.settings = cluster.settings.with("keepFeedSeconds", 2);
    form(1);
    clients.sendOver(20 * SECOND);
    sleepForAnHour();
    eventLoop.runFor(4 * SECOND);
    long newest = checkpoints().getLast().number();

    moveAllClocks(0);
    eventLoop.runFor(10 * SECOND);

    assertThat(checkpoints().getFirst().number()).isGreaterThan(newest);
  }

  @Test
  void norDoesItIfLeadersChangeMoreOftenThanCheckpointsAreMade() {
    cluster.settings = cluster.settings.with("keepFeedSeconds", 80);
    form(1);
    sleepForAnHour();
    timeOfCall(0);
    eventLoop.runFor(4 * SECOND);
    moveAllClocks(0);
    long newest = checkpoints().getLast().number();

    for (int count = 1; count <= 35; count++) {
      restartAll();
      eventLoop.runFor(3 * SECOND);
      timeOfCall(count);
      eventLoop.runFor(SECOND);
    }

    assertThat(checkpoints().getFirst().number()).isGreaterThan(newest);
  }

  /** A purge removes the checkpoints that were dated ahead, and another leader dates the next. */
  @Test
  void aWorkerWhoseClockWasAheadDoesNotCutTheHistoryShortWhenItLeadsAgain() {
    cluster.settings = cluster.settings.with("keepFeedSeconds", 160);
    form(1);
    SimulatedMachine first = machineOf(0);
    sleepForAnHour();
    clients.sendOver(150 * SECOND);
    eventLoop.runFor(4 * SECOND);
    moveAllClocks(0);
    SimulatedMachine second = cluster.addMachine();
    second.start();
    eventLoop.runFor(10 * SECOND);
    first.process().orElseThrow().freeze(LONG_FAULT);
    eventLoop.runFor(20 * SECOND);
    assertThat(machineOf(0)).isSameAs(second);
    long purged = latestSnapshot().number() + 2;
    second.process().orElseThrow().post(worker -> worker.purgeBefore(purged));
    assertThat(eventLoop.runUntil(() -> checkpoints().isEmpty(), 10 * SECOND)).isTrue();
    second.stop();
    second.start();
    eventLoop.runFor(LONG_FAULT);
    Checkpoint oldest = checkpoints().getFirst();

    second.stop();
    eventLoop.runFor(25 * SECOND);

    assertThat(machineOf(0)).isSameAs(first);
    assertThat(checkpoints()).startsWith(oldest);
  }

  /** The only jump ahead that running workers believe. */
  private void sleepForAnHour() {
    moveAllClocks(HOUR_MILLIS);
    cluster.machines.forEach(machine -> machine.sleptMillis = HOUR_MILLIS);
  }

  private void moveAllClocks(long skewMillis) {
    cluster.machines.forEach(machine -> machine.wallSkewMillis = skewMillis);
    cluster.log.wallSkewMillis = skewMillis;
  }

  private List<Checkpoint> checkpoints() {
    return latestSnapshot().checkpoints();
  }

  private Snapshot latestSnapshot() {
    Log log = cluster.log.connect(() -> false, () -> {});
    return ControlLogState.read(log).snapshot().orElseThrow();
  }

  /** Sends it as soon as any worker takes calls. */
  private long timeOfCall(int index) {
    Supplier<Optional<SimulatedProcess>> entrance =
        () -> cluster.processes().stream().filter(it -> it.worker.status().room() > 0).findAny();
    assertThat(eventLoop.runUntil(() -> entrance.get().isPresent(), 30 * SECOND)).isTrue();
    List<SubmissionReply> replies = new ArrayList<>();
    List<Submission> call = List.of(workload.calls().get(index));
    entrance.get().orElseThrow().post(worker -> worker.submit(0, call, got -> replies.add(got[0])));
    assertThat(eventLoop.runUntil(() -> !replies.isEmpty(), 30 * SECOND)).isTrue();
    return replies.getFirst().timeMillis();
  }
}
