package baton.simulator.cluster;

import static baton.simulator.cluster.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.batch.Batch;
import baton.engine.batch.Submission;
import baton.engine.batch.SubmissionReply;
import baton.engine.cluster.control.ControlLogState;
import baton.engine.cluster.control.ControlRecord;
import baton.engine.cluster.control.LoggedBatch;
import baton.engine.cluster.control.Manifest;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.port.Streams;
import baton.engine.cluster.settings.Settings;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/**
 * Workers recover from a log whose leader died with gaps. Four real batches are taken out of the
 * log, and the last three are committed again in reverse. The first, which none of them read from,
 * is left out.
 */
class GapRecoveryTest {
  private static final long GIVEN_OUT_BEYOND = 1_000;
  private static final long HOUR_MILLIS = 3_600_000;

  private final EventLoop eventLoop = new EventLoop(1, null);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          eventLoop,
          Settings.DEFAULT.with("expectedWorkers", 3),
          new SimulatedReleases(List.of(new RelayProgram(0, 0))));
  private final Log log = cluster.log.connect(() -> false, () -> {});

  @Test
  void theyKeepWhatWasCommittedAboveAGapAndGoOnBeyondAllThatWasGivenOut() {
    for (int i = 0; i < 3; i++) {
      cluster.addMachine();
    }
    start();
    Runnable takeTheBatchesOut = cluster.log.copy();
    Map<SimulatedDisk, byte[]> notes = new HashMap<>();
    cluster.machines.forEach(
        machine -> notes.put(machine.disk, machine.disk.acknowledgment().orElse(null)));
    cluster.log.takeDown(Streams.CATALOG, 2 * SECOND); // So that no snapshot follows.
    List<SubmissionReply> first = List.of(call(0), call(1), call(2), call(3));
    cluster.machines.forEach(SimulatedMachine::stop);
    List<LoggedBatch> ran = ControlLogState.read(log).batches();
    assertThat(ran).hasSize(4);
    takeTheBatchesOut.run();
    // In the history that is staged below, the first call was never acknowledged.
    notes.forEach(SimulatedDisk::writeAcknowledgment);
    Batch last = ran.getLast().batch();
    Batch next =
        last.movedTo(
            ran.getLast().endPosition() + GIVEN_OUT_BEYOND,
            last.timeMillis() + HOUR_MILLIS,
            last.idRules());
    for (int i = 3; i > 0; i--) {
      commit(ran.get(i), ran.get(i).digest() - ran.get(i - 1).digest(), next);
    }

    start();

    for (int i = 1; i <= 3; i++) {
      assertThat(call(i))
          .usingRecursiveComparison()
          .ignoringFields("times")
          .isEqualTo(first.get(i));
    }
    SubmissionReply again = call(0);
    assertThat(again.position()).isGreaterThanOrEqualTo(next.firstPosition());
    assertThat(again.timeMillis()).isGreaterThanOrEqualTo(next.timeMillis());
    assertThat(eventLoop.runUntil(() -> ControlLogState.read(log).isAllInSnapshot(), 10 * SECOND))
        .isTrue();
  }

  private void start() {
    cluster.machines.forEach(SimulatedMachine::start);
    assertThat(eventLoop.runUntil(cluster::isWhole, 20 * SECOND)).isTrue();
  }

  /** Each call has an object of its own. */
  private SubmissionReply call(int number) {
    Submission call =
        new Submission.Call("call-" + number, RelayProgram.message(number, List.of("p" + number)));
    List<SubmissionReply> replies = new ArrayList<>();
    cluster
        .processes()
        .getFirst()
        .post(worker -> worker.submit(0, List.of(call), answers -> replies.add(answers[0])));
    assertThat(eventLoop.runUntil(() -> !replies.isEmpty(), 10 * SECOND)).isTrue();
    assertThat(replies.getFirst().status()).isEqualTo(SubmissionReply.Status.COMMITTED);
    return replies.getFirst();
  }

  private void commit(LoggedBatch logged, long ownDigest, Batch next) {
    Manifest.Listed listed =
        Manifest.Listed.of(logged.batch(), logged.endPosition(), logged.parts(), ownDigest, 0);
    ControlLogState logState = ControlLogState.read(log);
    new ControlRecord.LeaderAppend(
            logState.generation(),
            logState.lastCommitted(),
            List.of(new Manifest(List.of(listed), 0, 0, next)))
        .appendTo(log);
  }
}
