package baton.simulator.cluster;

import static baton.simulator.cluster.EventLoop.MILLI;
import static baton.simulator.cluster.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.engine.batch.Submission;
import baton.engine.batch.SubmissionReply;
import baton.engine.cluster.control.ControlRecord;
import baton.engine.cluster.control.PartitionAssignment;
import baton.engine.cluster.control.Roster;
import baton.engine.cluster.port.LifecycleEvent;
import baton.engine.cluster.port.Streams;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Whom a cluster keeps under lasting cuts and slowness, and how soon, in simulated time. */
class EvictionTest extends ClusterFixture {
  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void aWorkerThatIsCutOffIsTheOnlyOneToGo(int worker) {
    form(5);
    SimulatedMachine victim = machineOf(worker);
    for (SimulatedMachine other : cluster.machines) {
      cluster.network.cut(victim, other, LONG_FAULT, false);
      cluster.network.cut(other, victim, LONG_FAULT, false);
    }
    serveFor(LONG_FAULT - SECOND);

    assertThat(memberNames()).hasSize(4).doesNotContain(victim.name());
    assertThat(count(LifecycleEvent.CLAIM_WON)).isEqualTo(1);
  }

  /** In docs/known-issues.md. The pause is one that a post of large allocations caused. */
  @Test
  void knownIssueALongCollectionCostsAFailover() {
    form(3);
    machineOf(1).process().orElseThrow().freeze(1_800 * MILLI);
    serveFor(10 * SECOND);

    assertThat(memberNames()).isNotEmpty();
    assertThatThrownBy(() -> assertThat(count(LifecycleEvent.CLAIM_WON)).isZero())
        .isInstanceOf(AssertionError.class);
  }

  @ParameterizedTest
  @CsvSource({"3, 0", "3, 1", "30, 0", "30, 6"})
  void aCollectionThatWasForeseenCostsNoFailoverButAFreezeThenStillDoes(int count, int worker) {
    form(count);
    SimulatedMachine collector = machineOf(worker);
    collector.isFullCollectionNear = true;
    clients.sendOver(4 * SECOND);
    eventLoop.runFor(2 * SECOND);
    collector.process().orElseThrow().freeze(1_800 * MILLI);
    serveFor(20 * SECOND);
    assertThat(count(LifecycleEvent.CLAIM_WON)).isZero();

    collector.process().orElseThrow().freeze(LONG_FAULT);
    assertThat(eventLoop.runUntil(() -> memberNames().size() < count, 3 * SECOND)).isTrue();
    assertThat(memberNames()).hasSize(count - 1).doesNotContain(collector.name());
  }

  @Test
  void workersThatFallSilentWithTheLeaderGoWithItEvenIfNobodyWasTalkingToThem() {
    form(7);
    List.of(0, 4, 6)
        .forEach(worker -> machineOf(worker).process().orElseThrow().freeze(LONG_FAULT));

    eventLoop.runFor(10 * SECOND);
    assertThat(memberNames()).hasSize(4);
    assertThat(count(LifecycleEvent.CLAIM_WON)).isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource({"0,0", "3,0", "0,0.4", "3,0.4"})
  void aClaimOutlastsALogThatFailsTogetherWithAWorker(int worker, double lateLandingChance) {
    form(5);
    machineOf(worker).stop();
    cluster.log.lateLandingChance = lateLandingChance;
    cluster.log.takeDown(Streams.CONTROL, 3 * SECOND);

    serveFor(20 * SECOND);
    assertThat(memberNames()).hasSize(4);
    assertThat(notices)
        .doesNotContain(LifecycleEvent.PROBED_LEADER, LifecycleEvent.LEFT_GENERATION);
  }

  @ParameterizedTest
  @CsvSource({"0,1", "3,4"})
  void aMinorityThatTakesOverKeepsItsClientsRequests(int first, int second) {
    form(5);
    List<Integer> minority = List.of(first, second);
    List<Integer> majority =
        IntStream.range(0, 5).boxed().filter(each -> !minority.contains(each)).toList();
    SimulatedProcess entrance = machineOf(first).process().orElseThrow();
    cluster.log.lateLandingChance = 0;
    majority.forEach(worker -> machineOf(worker).cutFromLogUntil = eventLoop.now() + LONG_FAULT);
    cut(minority, majority);
    List<SubmissionReply> replies = new ArrayList<>();
    List<Submission> call = List.of(workload.calls().getFirst());
    entrance.post(worker -> worker.submit(0, call, got -> replies.add(got[0])));

    eventLoop.runFor(10 * SECOND);
    assertThat(replies).hasSize(1).doesNotContainNull();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void aStalledDiskDoesNotStopTheGenerationAfterAFailover(int worker) {
    form(3);
    SimulatedMachine stalled = machineOf(worker);
    stalled.disk.stall.begin();
    clients.sendOver(SECOND);
    eventLoop.runFor(3 * SECOND);
    machineOf(1).stop();
    clients.repeatAll();

    assertThat(eventLoop.runUntil(() -> clients.openCount() == 0, 20 * SECOND)).isTrue();
    assertThat(memberNames()).hasSize(1).doesNotContain(stalled.name());
  }

  @ParameterizedTest
  @ValueSource(ints = {12, 35})
  void nobodyGoesWhenSharedStorageReturnsForOneWorkerAfterAnother(int stalledSeconds) {
    form(5);
    stallEveryDiskFor(stalledSeconds * SECOND);
    for (SimulatedMachine machine : cluster.machines) {
      machine.disk.stall.end();
      eventLoop.runFor(500 * MILLI);
    }
    eventLoop.runFor(10 * SECOND);

    assertThat(notices).doesNotContain(LifecycleEvent.FOUND_STRAGGLER);
    assertThat(memberNames()).hasSize(5);
  }

  @Test
  void aDiskThatDoesNotReturnWithTheOthersCostsOnlyItsWorker() {
    form(5);
    SimulatedMachine stalled = machineOf(2);
    stallEveryDiskFor(35 * SECOND);
    cluster.machines.stream().filter(it -> it != stalled).forEach(it -> it.disk.stall.end());
    eventLoop.runFor(6 * SECOND);

    assertThat(memberNames()).hasSize(4).doesNotContain(stalled.name());
  }

  @ParameterizedTest
  @CsvSource({"5, 0", "5, 4", "28, 20"})
  void aFailoverWhileEveryDiskIsStalledCostsNoOtherWorker(int workerCount, int killed) {
    form(workerCount);
    stallEveryDiskFor(35 * SECOND);
    machineOf(killed).stop();
    eventLoop.runFor(10 * SECOND);

    assertThat(notices).doesNotContain(LifecycleEvent.FOUND_STRAGGLER);
  }

  private void stallEveryDiskFor(long duration) {
    cluster.machines.forEach(machine -> machine.disk.stall.begin());
    clients.sendOver(SECOND);
    eventLoop.runFor(duration);
    assertThat(cluster.machines).allMatch(machine -> machine.disk.stall.holdsAny());
  }

  @ParameterizedTest
  @ValueSource(ints = {6, 8})
  void aWorkerThatOnlySmallPacketsReachIsTheOnlyOtherToGoAtAFailover(int worker) {
    form(30);
    SimulatedMachine narrow = machineOf(worker);
    cluster.network.narrowPaths = new NarrowPaths((_, to) -> to == narrow, 1_400, false);
    machineOf(15).stop();
    serveFor(30 * SECOND);

    assertThat(memberNames()).hasSize(28).doesNotContain(narrow.name());
  }

  @Test
  void nobodyWaitsForAStalledWorkerWhoseClaimLandsLate() {
    form(3);
    SimulatedMachine stalled = machineOf(2);
    stalled.disk.stall.begin();
    serveFor(15 * SECOND);
    new ControlRecord.Claim(oracle.generation(), stalled.process().orElseThrow().member)
        .appendTo(cluster.log.connect(() -> false, () -> {}));
    clients.repeatAll();

    assertThat(eventLoop.runUntil(() -> clients.openCount() == 0, 20 * SECOND)).isTrue();
  }

  @Test
  void aMemberLeavesThoughItIsCutOffFromALeaderThatIsNoNeighbour() {
    form(30);
    cut(List.of(0), List.of(15));
    SimulatedMachine leaver = machineOf(15);
    leaver
        .process()
        .orElseThrow()
        .post(worker -> worker.leave(() -> eventLoop.after(0, leaver::stop)));

    assertThat(eventLoop.runUntil(() -> leaver.process().isEmpty(), 20 * SECOND)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLeaderWhoseRostersReachNobodyLetsTheOthersLead(boolean isColdStart) {
    form(6);
    SimulatedMachine leader = machineOf(0);
    cluster.network.narrowPaths = new NarrowPaths((from, _) -> from == leader, 576, true);
    if (isColdStart) {
      cluster.machines.forEach(SimulatedMachine::stop);
      leader.start();
      eventLoop.runFor(200 * MILLI);
      cluster.machines.forEach(SimulatedMachine::start);
    } else {
      machineOf(5).stop();
    }
    eventLoop.runFor(25 * SECOND);

    assertThat(machineOf(0)).isNotSameAs(leader);
    assertThat(memberNames()).hasSizeGreaterThanOrEqualTo(4);
  }

  /** In docs/known-issues.md. It can use the log, so the others take it for a healthy leader. */
  @Test
  void knownIssueALoneLeaderOnABadPathKeepsHealthyWorkersOut() {
    form(1);
    SimulatedMachine leader = machineOf(0);
    cluster.network.narrowPaths = new NarrowPaths((_, to) -> to == leader, 1_400, false);
    IntStream.range(0, 4).forEach(_ -> cluster.addMachine().start());
    eventLoop.runFor(LONG_FAULT);

    assertThat(memberNames()).isNotEmpty();
    assertThatThrownBy(() -> assertThat(memberNames()).hasSize(4))
        .isInstanceOf(AssertionError.class);
  }

  /** In docs/known-issues.md. The first claim wins, and its side is never counted. */
  @Test
  void knownIssueTheSmallerSideOfASplitLeadsIfItStartsFirst() {
    form(5);
    List<SimulatedMachine> few = List.of(machineOf(0), machineOf(1));
    cut(List.of(0, 1), List.of(2, 3, 4));
    cluster.machines.forEach(SimulatedMachine::stop);
    few.forEach(SimulatedMachine::start);
    eventLoop.runFor(2 * SECOND);
    cluster.machines.forEach(SimulatedMachine::start);
    eventLoop.runFor(LONG_FAULT - 3 * SECOND);

    assertThat(memberNames()).isNotEmpty();
    assertThatThrownBy(() -> assertThat(memberNames()).hasSize(3)).hasMessageContaining("was: 2");
  }

  /** In docs/known-issues.md. The fault shows on one link at a time, so either end may go. */
  @Test
  void knownIssueANarrowPathFromAFirstPortMayCostAHealthyWorkerItsPlace() {
    form(3);
    SimulatedMachine faulty = machineOf(1);
    SimulatedMachine healthy = machineOf(2);
    cluster.network.narrowPaths = new NarrowPaths((from, _) -> from == faulty, 576, true);
    machineOf(0).stop();
    clients.sendOver(SECOND);
    eventLoop.runFor(LONG_FAULT);

    assertThat(memberNames()).isNotEmpty();
    assertThatThrownBy(() -> assertThat(memberNames()).contains(healthy.name()))
        .isInstanceOf(AssertionError.class);
  }

  @Test
  void messagesThatOvertakeTheRosterOnTheirWayToAHubEndNoGeneration() {
    cluster.settings = cluster.settings.with("maxWorkersWithoutHubs", 1);
    cluster.noticeObserver = notices::add;
    form(49);

    assertThat(notices).doesNotContain(LifecycleEvent.LINK_BROKEN);
  }

  @Test
  void wholeRowsThatFallSilentWithTheirHubsGoTogether() {
    cluster.settings = cluster.settings.with("maxWorkersWithoutHubs", 1);
    form(49);
    cut(IntStream.range(0, 35).boxed().toList(), IntStream.range(35, 49).boxed().toList());
    eventLoop.runUntil(() -> memberNames().size() == 35, 20 * SECOND);

    assertThat(memberNames()).hasSize(35);
    assertThat(count(LifecycleEvent.CLAIM_WON)).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aOneWayCutBetweenTwoWorkersCostsOneOfThemAndDoesNotFlap(int worker) {
    form(5);
    cluster.network.cut(machineOf(worker), machineOf(3), LONG_FAULT, false);
    serveFor(LONG_FAULT - SECOND);

    assertThat(memberNames()).hasSizeGreaterThanOrEqualTo(4);
    assertThat(count(LifecycleEvent.CLAIM_WON)).isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource({"5, 0, 3", "5, 2, 0", "5, 1, 3", "30, 7, 10", "30, 8, 20"})
  void aPathThatStandsStillHoldsNobodyUpAndCostsNobodyTheirPlace(int count, int from, int to) {
    form(count);
    cluster.network.cut(machineOf(from), machineOf(to), 2 * SECOND, true);
    clients.sendOver(SECOND);
    eventLoop.runFor(1_900 * MILLI);
    assertThat(clients.longestWaitMicros()).isLessThan(900 * MILLI);

    eventLoop.runFor(cluster.settings.membership().slownessMillis() * MILLI);
    assertThat(clients.openCount()).isZero();
    assertThat(count(LifecycleEvent.CLAIM_WON)).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void aWorkerThatStaysSlowRestsAndReturnsWhenItIsWell(int worker) {
    form(5);
    SimulatedMachine victim = machineOf(worker);
    victim.lagMicros = 100 * MILLI;
    serveFor(50 * SECOND);
    assertThat(workingNames()).hasSize(4).doesNotContain(victim.name());

    victim.lagMicros = 0;
    assertThat(eventLoop.runUntil(this::areAllWorking, 30 * SECOND)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void aWorkerTwentyMillisecondsAwayIsTheOnlyOneToRestAndDoesSoUntilItIsNear(int worker) {
    form(5);
    machineOf(1).burden(SimulatedProcess::occupy, 0.95, LONG_FAULT);
    SimulatedMachine victim = machineOf(worker);
    victim.lagMicros = 10 * MILLI;

    serveFor(30 * SECOND);
    assertThat(workingNames()).hasSize(4).doesNotContain(victim.name());
    assertThat(count(LifecycleEvent.CLAIM_WON)).isEqualTo(1);

    victim.lagMicros = 0;
    assertThat(eventLoop.runUntil(this::areAllWorking, 30 * SECOND)).isTrue();
  }

  @Test
  void latencyThatEveryWorkerHasCostsNobodyItsPlace() {
    form(5);
    clients.sendOver(10 * SECOND);
    for (int turn = 0; turn < 6; turn++) {
      long lagMicros = turn % 2 == 0 ? 10 * MILLI : 0;
      cluster.machines.forEach(machine -> machine.lagMicros = lagMicros);
      eventLoop.runFor(4_300 * MILLI);
    }
    assertThat(count(LifecycleEvent.CLAIM_WON)).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aLostZoneIsTakenOverByItsStandbysWithEveryAnswerKept(int worker) {
    cluster.zoneCount = 3;
    form(6);
    clients.sendOver(4 * SECOND);
    eventLoop.runFor(2 * SECOND);
    Roster before = oracle.roster().orElseThrow();
    String zone = machineOf(worker).zone;
    for (SimulatedMachine machine : cluster.machines) {
      if (machine.zone.equals(zone)) {
        machine.stop();
        machine.isPowered = false;
      }
    }

    eventLoop.runFor(15 * SECOND);
    clients.repeatAll();
    assertThat(eventLoop.runUntil(() -> clients.openCount() == 0, LONG_FAULT)).isTrue();
    Roster after = oracle.roster().orElseThrow();
    assertThat(after.size()).isEqualTo(4);
    for (PartitionAssignment assignment : after.assignments()) {
      BitSet fetched = (BitSet) assignment.owned().clone();
      fetched.andNot(before.assignments().get(before.indexOf(assignment.member())).kept());
      assertThat(fetched.isEmpty()).isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void aWorkerCutOffFromTheLogStepsAside(int worker) {
    form(5);
    SimulatedMachine victim = machineOf(worker);
    victim.cutFromLogUntil = eventLoop.now() + LONG_FAULT;
    serveFor(LONG_FAULT - SECOND);

    assertThat(memberNames()).hasSize(4).doesNotContain(victim.name());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void aWorkerCutFromOneNeighbourStaysOutUntilTheCutHeals(int worker) {
    form(5);
    cut(List.of(worker), List.of(2));
    serveFor(LONG_FAULT - SECOND);

    assertThat(memberNames()).hasSize(4);
    assertThat(count(LifecycleEvent.CLAIM_WON)).isEqualTo(1);
    assertThat(eventLoop.runUntil(cluster::isWhole, 5 * SECOND)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"0,1", "0,3", "3,4"})
  void workersCutFromTheLogGoTogetherAndStayOut(int first, int second) {
    form(5);
    machineOf(first).cutFromLogUntil = eventLoop.now() + LONG_FAULT;
    machineOf(second).cutFromLogUntil = eventLoop.now() + LONG_FAULT;
    clients.sendOver(2 * SECOND);

    assertThat(eventLoop.runUntil(() -> memberNames().size() == 3, 4 * SECOND)).isTrue();
    eventLoop.runFor(LONG_FAULT - 5 * SECOND);
    assertThat(count(LifecycleEvent.CLAIM_WON)).isEqualTo(1);
    assertThat(clients.openCount()).isZero();
  }

  @Test
  void aLogThatNobodyReachesForAWhileCostsNobodyItsPlace() {
    form(5);
    cluster.log.takeDown(Streams.CONTROL, 4 * SECOND);
    serveFor(20 * SECOND);

    assertThat(count(LifecycleEvent.CLAIM_WON)).isZero();
  }

  @ParameterizedTest
  @CsvSource({"0,1,0", "3,4,0", "0,1,0.4", "3,4,0.4", "0,1,1", "3,4,1"})
  void aMinorityTakesOverFromAMajorityWithoutTheLog(
      int first, int second, double lateLandingChance) {
    form(5);
    List<Integer> minority = List.of(first, second);
    List<Integer> majority = new ArrayList<>(List.of(0, 1, 2, 3, 4));
    majority.removeAll(minority);
    cluster.log.lateLandingChance = lateLandingChance;
    majority.forEach(worker -> machineOf(worker).cutFromLogUntil = eventLoop.now() + LONG_FAULT);
    cut(minority, majority);

    assertThat(eventLoop.runUntil(() -> memberNames().size() == 2, 5 * SECOND)).isTrue();
    serveFor(LONG_FAULT - 6 * SECOND);
    assertThat(count(LifecycleEvent.CLAIM_WON)).isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource({"0,1", "3,4"})
  void aMinorityLeavesALiveMajorityAlone(int first, int second) {
    form(5);
    List<Integer> minority = List.of(first, second);
    cut(minority, IntStream.range(0, 5).boxed().filter(each -> !minority.contains(each)).toList());
    serveFor(LONG_FAULT - SECOND);

    assertThat(memberNames()).hasSize(3);
    assertThat(count(LifecycleEvent.CLAIM_WON)).isLessThanOrEqualTo(2);
  }

  /** Such a side has about half of the leader's neighbours, or all. */
  @ParameterizedTest
  @CsvSource({"1, 0", "2, 0", "0, 1", "1, 1"})
  void theLeadersRowsLeaveALiveMajorityAlone(int rowCount, int columnCount) {
    form(30);
    Map<Boolean, List<Integer>> sides =
        IntStream.range(0, 30)
            .boxed()
            .collect(
                Collectors.partitioningBy(
                    worker -> worker / 6 < rowCount || worker % 6 < columnCount));
    List<String> many = sides.get(false).stream().map(memberNames()::get).toList();
    cut(sides.get(true), sides.get(false));
    eventLoop.runFor(10 * SECOND);

    assertThat(memberNames()).containsExactlyInAnyOrderElementsOf(many);
  }

  @ParameterizedTest
  @CsvSource({"0,true", "3,true", "0,false", "3,false"})
  void aThrottledWorkerShedsItsWorkSoonAndRestsUntilItIsWell(int worker, boolean isWholeProcess) {
    form(5);
    SimulatedMachine victim = machineOf(worker);
    victim.burden(
        isWholeProcess ? SimulatedProcess::freeze : SimulatedProcess::holdUp, 0.8, 30 * SECOND);

    assertThat(eventLoop.runUntil(() -> workingNames().size() == 4, 6 * SECOND)).isTrue();
    assertThat(workingNames()).doesNotContain(victim.name());
    serveFor(24 * SECOND);
    assertThat(count(LifecycleEvent.CLAIM_WON)).isEqualTo(1);
    assertThat(eventLoop.runUntil(this::areAllWorking, 20 * SECOND)).isTrue();
  }

  @Test
  void aWorkerWithASlowProcessorRestsOnceItIsBusy() {
    form(5);
    SimulatedMachine victim = machineOf(2);
    victim.cpuProbeNanos *= 5;
    eventLoop.runFor(10 * SECOND);
    assertThat(workingNames()).hasSize(5);

    victim.burden(SimulatedProcess::occupy, 0.9, LONG_FAULT);
    eventLoop.runFor(6 * SECOND);
    assertThat(workingNames()).hasSize(4).doesNotContain(victim.name());
  }

  /** It keeps up for that long after each return, and is always prompt while it rests. */
  @ParameterizedTest
  @ValueSource(ints = {0, 35})
  void aWorkerThatIsSlowOnlyWithWorkRestsLongerEachTime(int healthySeconds) {
    form(5);
    SimulatedMachine victim = machineOf(3);
    List<Integer> exitSeconds = new ArrayList<>();
    int memberSeconds = 0;
    for (int second = 0; second < 400; second++) {
      if (!workingNames().contains(victim.name())) {
        if (memberSeconds > 0) {
          exitSeconds.add(second);
        }
        memberSeconds = 0;
      } else if (memberSeconds++ >= healthySeconds) {
        victim.burden(SimulatedProcess::holdUp, 0.8, SECOND);
      }
      eventLoop.runFor(SECOND);
    }

    assertThat(exitSeconds).hasSize(3);
    assertThat(exitSeconds.getLast() - exitSeconds.getFirst()).isGreaterThan(100);
  }

  @Test
  void aWorkerWithASlowDiskGoes() {
    form(3);
    SimulatedMachine victim = machineOf(2);
    victim.diskLagMicros = 4 * SECOND;
    SimulatedProcess entrance = machineOf(1).process().orElseThrow();
    List<Submission.Call> calls = workload.calls();
    for (int i = 0; i < calls.size(); i++) {
      List<Submission> call = List.of(calls.get(i));
      eventLoop.after(
          i * 20 * SECOND / calls.size(),
          () -> entrance.post(worker -> worker.submit(0, call, _ -> {})));
    }

    assertThat(eventLoop.runUntil(() -> memberNames().size() == 2, 20 * SECOND)).isTrue();
    assertThat(memberNames()).doesNotContain(victim.name());
  }

  @Test
  void aHotObjectLongTransactionsAndPausesCostNobodyItsPlace() {
    form(5);
    machineOf(1).burden(SimulatedProcess::occupy, 0.95, LONG_FAULT);
    machineOf(1).cpuProbeNanos *= 2;
    SimulatedProcess thinker = machineOf(2).process().orElseThrow();
    SimulatedProcess collector = machineOf(3).process().orElseThrow();
    for (long at = 0; at < LONG_FAULT; at += 5 * SECOND) {
      eventLoop.after(at, () -> thinker.occupy(4 * SECOND));
      eventLoop.after(at, () -> collector.freeze(500 * MILLI));
    }
    serveFor(LONG_FAULT);

    assertThat(count(LifecycleEvent.CLAIM_WON)).isZero();
  }

  @Test
  void aHostThatStarvesEveryWorkerCostsNobodyItsPlace() {
    form(5);
    cluster.machines.forEach(machine -> machine.burden(SimulatedProcess::holdUp, 0.6, LONG_FAULT));
    serveFor(LONG_FAULT);

    assertThat(count(LifecycleEvent.CLAIM_WON)).isZero();
  }

  @Test
  void slownessThatFollowsAPartitionDoesNotTakeOneWorkerAfterAnother() {
    form(5);
    for (int second = 0; second < 120; second++) {
      int owner = oracle.roster().orElseThrow().holders(PartitionAssignment::owned)[7];
      machineOf(owner).burden(SimulatedProcess::holdUp, 0.8, SECOND);
      eventLoop.runFor(SECOND);
      assertThat(workingNames()).hasSizeGreaterThanOrEqualTo(4);
    }

    assertThat(count(LifecycleEvent.BEGAN_REST)).isBetween(1L, 3L);
    assertThat(notices).doesNotContain(LifecycleEvent.LEFT_GENERATION);
  }

  private boolean areAllWorking() {
    return cluster.isWhole() && restingNames().isEmpty();
  }

  private void cut(List<Integer> side, List<Integer> otherSide) {
    for (int one : side) {
      for (int other : otherSide) {
        cluster.network.cut(machineOf(one), machineOf(other), LONG_FAULT, false);
        cluster.network.cut(machineOf(other), machineOf(one), LONG_FAULT, false);
      }
    }
  }
}
