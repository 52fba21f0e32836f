package baton.simulator.cluster;

import static baton.simulator.cluster.EventLoop.MILLI;
import static baton.simulator.cluster.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.batch.Submission;
import baton.engine.cluster.port.Streams;
import baton.engine.cluster.settings.Settings;
import baton.engine.cluster.wire.PeerMessage;
import baton.engine.waits.PauseStage;
import baton.steps.program.Program;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** What a cluster does under load to keep its pauses short. Here 200 requests a second are busy. */
class BusyClusterTest {
  private final EventLoop eventLoop = new EventLoop(1, null);
  private final List<Program> programs = new ArrayList<>(List.of(new RelayProgram(0, 0)));
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          eventLoop,
          Settings.DEFAULT
              .with("busyPerSecond", 50)
              .with("rampMillis", 0)
              .with("expectedWorkers", 4),
          new SimulatedReleases(programs));
  private int sentCount;

  @Test
  void snapshotsFollowTheLoadUpToFiveInAPeriod() {
    cluster.settings = cluster.settings.with("snapshotRequests", 1).with("snapshotMillis", 5_000);
    serveFor(10 * SECOND);

    assertThat(total("snapshots_committed")).isBetween(8L, 10L);
  }

  @Test
  void aPauseUnderTheShortLimitCostsNoFailoverAndAFreezeIsNoticedSooner() {
    serveFor(15 * SECOND);
    follower().freeze(450 * MILLI);
    eventLoop.runFor(70 * SECOND);
    assertThat(total("silences_over,millis=300")).isPositive();
    assertThat(total("suspected_silent")).isZero();

    follower().freeze(10 * SECOND);
    eventLoop.runFor(3 * SECOND);

    assertThat(total("caught_up")).isOne();
    assertThat(total(PauseStage.DETECTION.counter())).isBetween(400L, 650L);
  }

  @Test
  void aJoinerThatHasCaughtUpNeedsTheLogNoMore() {
    serveFor(3 * SECOND);
    SimulatedMachine early = cluster.addMachine();
    SimulatedMachine late = cluster.addMachine();
    late.diskLagMicros = 20 * SECOND;
    early.start();
    late.start();
    eventLoop.runFor(3 * SECOND);
    long restoredBytes = total("restored_bytes") + total("filled_bytes");
    int writeCount = early.disk.stepCount();

    eventLoop.runFor(5 * SECOND);

    assertThat(total("claim_won")).isOne();
    assertThat(early.disk.stepCount()).isGreaterThan(writeCount);
    assertThat(total("restored_bytes") + total("filled_bytes"))
        .isPositive()
        .isEqualTo(restoredBytes);
  }

  @Test
  void aSlowWorkerKeepsItsWorkUntilItsPartitionsHaveStandbysAgain() {
    serveFor(3 * SECOND);
    cluster.network.loses =
        peerMessage -> PeerMessage.CODEC.holds(peerMessage, PeerMessage.Fill.class);
    cluster.log.takeDown(Streams.CATALOG, 5 * SECOND); // A restore needs the indexes there.
    cluster.machines.stream()
        .filter(machine -> machine.process().orElseThrow() == member(3))
        .findFirst()
        .orElseThrow()
        .stop();
    cluster.machines.stream()
        .filter(machine -> machine.process().equals(Optional.of(follower())))
        .findFirst()
        .orElseThrow()
        .burden(SimulatedProcess::holdUp, 0.8, 60 * SECOND);

    long deadline = eventLoop.now() + 15 * SECOND;
    assertThat(eventLoop.runUntil(() -> total("straggler_held_up") > 0, 15 * SECOND)).isTrue();
    assertThat(total("restored_from_deltas")).as("found before its standbys are whole").isZero();

    assertThat(eventLoop.runUntil(() -> total("began_rest") > 0, deadline - eventLoop.now()))
        .isTrue();
    assertThat(total("dismissed_as_slow")).isZero();
    assertThat(total("restored_from_deltas")).isGreaterThanOrEqualTo(2);
  }

  @Test
  void newStandbysComeFromOneScanOfEachOwnerAndNeedNothingFromTheLog() {
    serveFor(3 * SECOND);
    SimulatedProcess victim = member(3);
    cluster.machines.stream()
        .filter(machine -> machine.process().orElseThrow() == victim)
        .forEach(SimulatedMachine::stop);

    eventLoop.runFor(5 * SECOND);

    assertThat(total("restored_from_owners")).isEqualTo(3);
    assertThat(total("fill_scans")).isEqualTo(3);
    assertThat(total("restored_bytes") + total("fill_deltas_from_the_log")).isZero();
  }

  @Test
  void oldCopiesFromAnEarlierFailureAreFetchedAnewAndNotFromTheLog() {
    cluster.settings = cluster.settings.with("snapshotMillis", 200);
    serveFor(SECOND);
    SimulatedProcess last = member(3);
    SimulatedMachine victim =
        cluster.machines.stream()
            .filter(machine -> machine.process().orElseThrow() == last)
            .findFirst()
            .orElseThrow();
    victim.stop();
    eventLoop.runFor(3 * SECOND);
    victim.start();
    eventLoop.runFor(30 * SECOND);
    victim.stop();
    long restoredBytes = total("restored_bytes");

    eventLoop.runFor(8 * SECOND);

    assertThat(total("outdated_partitions_erased")).isPositive();
    assertThat(total("restored_from_owners")).isGreaterThanOrEqualTo(6);
    assertThat(total("restored_bytes")).isEqualTo(restoredBytes);
  }

  private void serveFor(long micros) {
    for (int i = 0; i < 4; i++) {
      cluster.addMachine().start();
    }
    assertThat(eventLoop.runUntil(cluster::isWhole, 5 * SECOND)).isTrue();
    keepSending(member(0));
    eventLoop.runFor(micros);
  }

  private SimulatedProcess follower() {
    return member(2);
  }

  private SimulatedProcess member(int rank) {
    String name = cluster.processes().getFirst().worker.status().members().get(rank).name();
    return cluster.machines.stream()
        .filter(machine -> machine.name().equals(name))
        .findFirst()
        .flatMap(SimulatedMachine::process)
        .orElseThrow();
  }

  private long total(String counter) {
    return cluster.processes().stream()
        .mapToLong(process -> process.worker.status().counters().getOrDefault(counter, 0L))
        .sum();
  }

  private void keepSending(SimulatedProcess entrance) {
    String id = "busy-" + sentCount;
    Submission call =
        new Submission.Call(id, RelayProgram.message(sentCount++, List.of("post-" + id)));
    entrance.post(worker -> worker.submit(0, List.of(call), _ -> {}));
    eventLoop.after(5 * MILLI, () -> keepSending(entrance));
  }
}
