package baton.simulator.cluster;

import static baton.simulator.cluster.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.engine.batch.Submission;
import baton.engine.batch.SubmissionReply;
import baton.engine.cluster.control.ControlLogState;
import baton.engine.cluster.control.ControlRecord;
import baton.engine.cluster.control.ControlRecord.Claim;
import baton.engine.cluster.control.ControlRecord.LeaderProbe;
import baton.engine.cluster.port.ClusterMember;
import baton.engine.cluster.port.FatalException;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.settings.Settings;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A worker reads a record whose append was never acknowledged, and another takes its place. */
class DroppedTailTest {
  private final EventLoop eventLoop = new EventLoop(1, null);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          eventLoop, Settings.DEFAULT, new SimulatedReleases(List.of(new RelayProgram(0, 0))));
  private final Log log = cluster.log.connect(() -> false, () -> {});
  private final SimulatedMachine first = cluster.addMachine();

  @BeforeEach
  void serve() {
    first.start();
    assertThat(eventLoop.runUntil(cluster::isWhole, 20 * SECOND)).isTrue();
    assertCommits(first, "first");
  }

  @Test
  void aLeaderIsFencedByAClaimThatTookThePlaceOfAProbe() {
    SimulatedMachine rival = cluster.addMachine();
    long generation = logState().generation();
    new LeaderProbe().appendTo(log);

    readAndReplaceLastWith(
        new Claim(generation, new ClusterMember(rival.name(), rival.address(), rival.zone, 0)));

    assertCommits(first, "second");
  }

  @Test
  void aWorkerDoesNotLeadOnAClaimThatWasNeverAcknowledged() {
    first.stop();
    first.start();
    new Claim(logState().generation(), first.process().orElseThrow().member).appendTo(log);

    readAndReplaceLastWith(new LeaderProbe());

    assertCommits(first, "second");
  }

  @Test
  void aWorkerThatHasReadADroppedSnapshotStopsBeforeItsDiskHasAnyOfIt() {
    long number = logState().snapshot().orElseThrow().number();
    first.stop();
    SimulatedMachine second = cluster.addMachine();
    // It starts alone on an empty disk, and would first wait for a witness.
    second.settings = () -> Settings.DEFAULT.with("coldStartMillis", 0);
    second.start();

    readAndReplaceLastWith(new LeaderProbe());
    assertThat(logState().snapshot().orElseThrow().number()).isEqualTo(number - 1);

    assertThatThrownBy(() -> eventLoop.runFor(20 * SECOND)).isInstanceOf(FatalException.class);
    second.stop();
    second.start();
    assertCommits(second, "second");
  }

  @Test
  void anOutsidersDiskTakesNothingOfADroppedSnapshotHoweverLongItWasRead() {
    SimulatedMachine second = cluster.addMachine();
    second.start();
    assertCommits(second, "second");
    second.stop();
    assertCommits(first, "third");
    first.stop();
    second.settings = () -> Settings.DEFAULT.with("coldStartMillis", 0);
    second.start();
    cluster.log.maxAppendBytes = 0;
    eventLoop.runFor(20 * SECOND);
    long number = logState().snapshot().orElseThrow().number();
    readAndReplaceLastWith(new LeaderProbe());
    assertThat(logState().snapshot().orElseThrow().number()).isEqualTo(number - 1);
    second.stop();

    second.start();
    assertCommits(second, "fourth");
  }

  /** No append succeeds meanwhile, or that would make the record safe. */
  private void readAndReplaceLastWith(ControlRecord record) {
    cluster.log.maxAppendBytes = 0;
    eventLoop.runFor(SECOND);
    cluster.log.replaceLastControlRecord(record.toBytes());
    cluster.log.maxAppendBytes = Long.MAX_VALUE;
  }

  /** The call is answered, and a reader of the log finds it there. */
  private void assertCommits(SimulatedMachine machine, String id) {
    eventLoop.runFor(20 * SECOND);
    long position = logState().snapshot().orElseThrow().position();
    List<SubmissionReply> replies = new ArrayList<>();
    Submission call = new Submission.Call(id, RelayProgram.message(0, List.of("post")));
    machine
        .process()
        .orElseThrow()
        .post(worker -> worker.submit(0, List.of(call), all -> replies.addAll(List.of(all))));
    eventLoop.runFor(2 * SECOND);
    assertThat(replies)
        .extracting(SubmissionReply::status)
        .containsExactly(SubmissionReply.Status.COMMITTED);
    assertThat(logState().snapshot().orElseThrow().position()).isGreaterThan(position);
  }

  private ControlLogState logState() {
    return ControlLogState.read(log);
  }
}
