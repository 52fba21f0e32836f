package baton.simulator.cluster;

import static baton.simulator.cluster.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.engine.batch.Submission;
import baton.engine.batch.SubmissionReply;
import baton.engine.cluster.code.DeployRequest;
import baton.engine.cluster.control.ControlLogState;
import baton.engine.cluster.control.ControlReader;
import baton.engine.cluster.control.ControlRecord;
import baton.engine.cluster.control.Restored;
import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.control.Timeline;
import baton.engine.cluster.format.Blobs;
import baton.engine.cluster.membership.Founding;
import baton.engine.cluster.port.ClusterMember;
import baton.engine.cluster.port.FatalException;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.port.LogUnavailable;
import baton.engine.cluster.port.Streams;
import baton.engine.cluster.settings.Settings;
import baton.engine.cluster.storage.LocalSnapshotStore;
import baton.engine.cluster.storage.ReadBack;
import baton.engine.cluster.storage.SnapshotIndex;
import baton.engine.cluster.storage.Witness;
import baton.engine.cluster.support.Telemetry;
import baton.engine.state.Change;
import baton.engine.state.Partitions;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A worker keeps its disk while the log loses what it had acknowledged. */
class WitnessTest {
  private static final long RESTORE_MICROS = 1L << 50;

  private final EventLoop eventLoop = new EventLoop(1, null);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          eventLoop,
          // Most tests ask what happens once an empty worker's wait for a witness is over.
          Settings.DEFAULT.with("coldStartMillis", 0),
          new SimulatedReleases(List.of(new RelayProgram(0, 0), new RelayProgram(1, 0))));
  private final Runnable emptyTheLog = cluster.log.copy();
  private final SimulatedMachine witness = cluster.addMachine();
  private Runnable putTheLogBack;
  private int sentCount;

  @BeforeEach
  void runPastACopyOfTheLog() {
    // As a member with its disk, it must never need that wait cut short.
    witness.settings =
        () ->
            witness.disk.keyCount() == 0
                ? cluster.settings
                : cluster.settings.with(
                    "coldStartMillis", Settings.DEFAULT.membership().coldStartMillis());
    serve(witness, 2);
    putTheLogBack = cluster.log.copy();
    serve(witness, 3);
  }

  @Test
  void itFoundsNoClusterOnAnEmptyLogAndServesOnceTheLogIsBack() {
    Runnable mountTheLog = cluster.log.copy();
    emptyTheLog.run();
    long appendCount = cluster.log.appendCount();

    assertStops("the log is empty");
    assertStops("the log is empty");
    assertThat(cluster.log.appendCount()).isEqualTo(appendCount);

    mountTheLog.run();
    serve(witness, 1);
  }

  @Test
  void aWorkerOnAnEmptyDiskWritesNothingToAnEmptyLogAndServesOnceTheLogIsBack() {
    Runnable mountTheLog = cluster.log.copy();
    emptyTheLog.run();
    long appendCount = cluster.log.appendCount();

    cluster.addMachine().start();
    assertThat(eventLoop.runUntil(cluster::isWhole, 60 * SECOND)).isFalse();
    assertThat(cluster.log.appendCount()).isEqualTo(appendCount);

    mountTheLog.run();
    assertThat(eventLoop.runUntil(cluster::isWhole, 20 * SECOND)).isTrue();
  }

  @Test
  void aWaitingWorkerServesOnceAClusterIsFounded() {
    emptyTheLog.run();
    cluster.addMachine().start();
    eventLoop.runFor(5 * SECOND);

    cluster.found();
    assertThat(eventLoop.runUntil(cluster::isWhole, SECOND)).isTrue();
  }

  @Test
  void aFoundingLeavesALogThatIsNotEmptyAsItIs() {
    long appendCount = cluster.log.appendCount();
    Log log = cluster.log.connect(() -> false, () -> {});
    cluster.log.showsOnlyConfirmedRecords = true;

    assertThat(Founding.attempt(log, SimulatedReleases.codeOf(1), 7)).isFalse();
    assertThat(cluster.log.appendCount()).isEqualTo(appendCount);
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aFirstWorkerThatStartsDuringAnOutageServesOnceThatEnds() {
    SimulatedCluster fresh = new SimulatedCluster(eventLoop, Settings.DEFAULT, cluster.releases);
    fresh.log.takeDown(Streams.CONTROL, 5 * SECOND);
    fresh.addMachine().start();

    assertThat(eventLoop.runUntil(fresh::isWhole, 4 * SECOND)).isFalse();
    assertThat(eventLoop.runUntil(fresh::isWhole, 20 * SECOND)).isTrue();
  }

  @Test
  void aFoundingOutlastsALogThatFailsAndAppendsLateOrTwice() {
    for (int round = 0; round < 50; round++) {
      emptyTheLog.run();
      cluster.log.flakiness = 0.3;
      cluster.found();
      cluster.log.flakiness = 0;
      Snapshot first = latest();
      eventLoop.runFor(10 * SECOND);
      assertThat(latest()).isEqualTo(first);
    }
    serve(cluster.addMachine(), 1);
  }

  /** A member that fails over does not look at the log as an outsider does. */
  @Test
  void aSurvivorDoesNotServeFromADiskThatIsAheadOfTheLog() {
    SimulatedMachine leader = cluster.addMachine();
    leader.start();
    eventLoop.runFor(5 * SECOND);
    witness.start();
    eventLoop.runFor(20 * SECOND);
    Runnable loseTheLastSnapshots = cluster.log.copy();
    commit(witness, 3);

    leader.stop();
    loseTheLastSnapshots.run();
    assertThatThrownBy(() -> eventLoop.runFor(20 * SECOND))
        .isInstanceOf(FatalException.class)
        .hasMessageContaining("but the log ends at snapshot");
  }

  @Test
  void aWorkerOnAnEmptyDiskServesNoLogThatWasPutBackUntilTheWitnessGivesUpItsState() {
    putTheLogBack.run();
    assertStops("gone back");
    long appendCount = cluster.log.appendCount();

    cluster.addMachine().start();
    assertThat(eventLoop.runUntil(cluster::isWhole, 20 * SECOND)).isFalse();
    assertThat(cluster.log.appendCount()).isEqualTo(appendCount);

    witness.disk.goBack(witness.disk.stepCount());
    witness.start();
    assertThat(eventLoop.runUntil(cluster::isWhole, 20 * SECOND)).isTrue();
  }

  @Test
  void norOneThatHasAlreadyClaimedAndWaitsForTheWitness() {
    putTheLogBack.run();
    long generation = logState().generation();
    cluster.addMachine().start();
    assertThat(eventLoop.runUntil(() -> logState().generation() > generation, 20 * SECOND))
        .isTrue();

    assertStops("gone back");
    assertThat(eventLoop.runUntil(cluster::isWhole, 30 * SECOND)).isFalse();
  }

  @Test
  void noInputGoesWhereItsNoteDoes() {
    assertThat(IntStream.range(0, Streams.COUNT).map(Streams::input))
        .doesNotContain(Streams.OBJECTIONS);
  }

  @Test
  void aLateWitnessDoesNotStopAHistoryThatHasBeenAcknowledged() {
    putTheLogBack.run();
    SimulatedMachine other = cluster.addMachine();
    serve(other, 1);

    assertStops("gone back to snapshot");
    serve(other, 1);
  }

  @Test
  void aWorkerFoundsNothingOnTheRecordsOfAnUnfinishedRestore() {
    Restored begun = new Restored(logState().code().orElseThrow());
    Log log = cluster.log.connect(() -> false, () -> {});
    byte[] code = Blobs.read(log, begun.code().blobRef());
    emptyTheLog.run();
    Blobs.write(log, Streams.CODE, code);
    new ControlRecord.Claim(
            ControlLogState.NO_GENERATION, new ClusterMember("restore", "restore:1", "", 0))
        .appendTo(log);
    new ControlRecord.LeaderAppend(0, 0, List.of(begun)).appendTo(log);

    cluster.addMachine().start();
    eventLoop.runFor(20 * SECOND);
    assertThat(logState().generation()).isZero();
  }

  @Test
  void aStaleReadOfAnEmptyLogDoesNotStopAWorker() {
    cluster.log.showsOnlyConfirmedRecords = true;
    cluster.addMachine().start();
    eventLoop.runFor(2 * SECOND);

    cluster.log.showsOnlyConfirmedRecords = false;
    assertThat(eventLoop.runUntil(cluster::isWhole, 20 * SECOND)).isTrue();
  }

  @Test
  void itsNoteTakesThePlaceOfNoLostDeployThatItRan() {
    deployOn(witness);

    assertOnlyANoteIsAppendedOnceTheLogIsPutBack();
  }

  @Test
  void itSeesTheLossOfADeployThatNoSnapshotFollowed() {
    Runnable loseTheDeploy = cluster.log.copy();
    long number = latest().number();
    deployOn(witness);
    assertThat(latest().number()).isEqualTo(number);
    Runnable mendTheLog = cluster.log.copy();
    loseTheDeploy.run();

    assertStops("lacks a deploy");
    mendTheLog.run();
    serve(witness, 1);
  }

  @Test
  void aRestoreMayUndoADeployAndTheWorkerMayStillReturn() {
    Runnable loseTheDeploy = cluster.log.copy();
    deployOn(witness);
    Runnable pointItBack = cluster.log.copy();
    loseTheDeploy.run();
    markTheLogAsRestored();
    serve(witness, 1);
    serve(witness, 1);

    pointItBack.run();
    deleteTheStore();
    serve(witness, 1);
  }

  @Test
  void itRefusesTheLogOfAnEarlierRestoreThoughItHasServedThatToo() {
    markTheLogAsRestored();
    serve(witness, 1);
    Runnable mountTheOldFolders = cluster.log.copy();
    markTheLogAsRestored();
    serve(witness, 1);

    mountTheOldFolders.run();
    assertStops("an earlier restore");
  }

  @Test
  void itsNoteTakesThePlaceOfNoLostDeployThatItNeverSaw() {
    deployOn(cluster.addMachine());

    assertOnlyANoteIsAppendedOnceTheLogIsPutBack();
  }

  @Test
  void aWorkerOnAnEmptyDiskGivesTheWitnessTimeToObject() {
    cluster.settings = Settings.DEFAULT;
    putTheLogBack.run();

    cluster.addMachine().start();
    assertThat(eventLoop.runUntil(cluster::isWhole, 28 * SECOND)).isFalse();
    assertStops("gone back");
    assertThat(eventLoop.runUntil(cluster::isWhole, 120 * SECOND)).isFalse();
  }

  @Test
  void theLossOfEveryWorkersDiskNeedsNoOperator() {
    cluster.settings = Settings.DEFAULT;
    deleteTheStore();
    serve(witness, 1); // Nobody is missing, so it does not wait.

    cluster.addMachine().start();
    assertThat(eventLoop.runUntil(cluster::isWhole, 35 * SECOND)).isTrue();
  }

  /** A stated limit: all that it can see is as after a real loss of every disk. */
  @Test
  void aWorkerOnAnEmptyDiskServesAnOldLogOnlyOnceColdStartMillisHavePassed() {
    cluster.settings = Settings.DEFAULT.with("coldStartMillis", 120_000);
    putTheLogBack.run();

    cluster.addMachine().start();
    assertThat(eventLoop.runUntil(cluster::isWhole, 119 * SECOND)).isFalse();
    assertThat(eventLoop.runUntil(cluster::isWhole, 10 * SECOND)).isTrue();
  }

  @Test
  void itSeesTheLossOfRequestsSinceItsLastSnapshot() {
    Runnable loseTheRequest = commitWithoutASnapshot();
    witness.stop();
    Runnable mendTheLog = cluster.log.copy();
    loseTheRequest.run();
    assertThat(logState().batches()).isEmpty();

    assertStops("lacks requests that were acknowledged");
    SimulatedMachine other = cluster.addMachine();
    other.start();
    assertThat(eventLoop.runUntil(cluster::isWhole, 60 * SECOND)).isFalse();

    other.stop();
    mendTheLog.run();
    serve(witness, 1);
  }

  @Test
  void soItDoesAfterOtherRequestsHaveTakenTheirPositions() {
    Runnable loseTheRequest = commitWithoutASnapshot();
    witness.stop();
    loseTheRequest.run();
    serve(cluster.addMachine(), 3);

    assertStops("lacks requests that were acknowledged");
  }

  @Test
  void itSeesTheLossOfARequestThatAnotherWorkerAnswered() {
    Runnable loseTheRequest = commitThroughALeaderThatDies();
    witness.stop();
    loseTheRequest.run();

    assertStops("lacks requests that were acknowledged");
  }

  @Test
  void norDoesItTakeOverWithoutThatRequest() {
    commitThroughALeaderThatDies().run();

    assertThatThrownBy(() -> eventLoop.runFor(20 * SECOND))
        .hasMessageContaining("Requests were acknowledged up to");
  }

  @Test
  void itsStoreMayBeEmptiedForRoomOnlyIfTheLogHasAllOfIt() {
    Log log = cluster.log.connect(() -> false, () -> {});
    Witness.requireReplaceable(witness.disk, log, new ReadBack(log), "witness");

    for (Runnable harm : List.of(putTheLogBack, emptyTheLog)) {
      harm.run();
      assertThatThrownBy(
              () -> Witness.requireReplaceable(witness.disk, log, new ReadBack(log), "witness"))
          .isInstanceOf(FatalException.class);
    }
  }

  @Test
  void noReplyLeavesBeforeItsDiskHasTheNote() {
    witness.start();
    assertThat(eventLoop.runUntil(cluster::isWhole, 20 * SECOND)).isTrue();
    witness.disk.stall.begin();

    List<SubmissionReply> refused = send(witness);
    eventLoop.runFor(7 * SECOND);
    assertThat(refused).as("it is told to retry").containsOnlyNulls();

    List<SubmissionReply> delayed = send(witness);
    eventLoop.runFor(SECOND);
    assertThat(delayed).isEmpty();
    witness.disk.stall.end();
    eventLoop.runFor(SECOND);
    assertThat(delayed).hasSize(1).doesNotContainNull();
  }

  @Test
  void aDiskWhoseEverySyncIsSlowOnlyDelaysReplies() {
    witness.start();
    assertThat(eventLoop.runUntil(cluster::isWhole, 20 * SECOND)).isTrue();
    sendWhileASyncTakesSixSeconds(); // The first looks like a stall.

    assertThat(sendWhileASyncTakesSixSeconds()).hasSize(1).doesNotContainNull();
  }

  private List<SubmissionReply> sendWhileASyncTakesSixSeconds() {
    witness.disk.stall.begin();
    List<SubmissionReply> replies = send(witness);
    eventLoop.runFor(6 * SECOND);
    witness.disk.stall.end();
    eventLoop.runFor(SECOND);
    return replies;
  }

  @Test
  void itServesTheRightLogThoughThatLacksAClaimWhichItMadeInAnotherCopy() {
    cluster.settings = Settings.DEFAULT;
    cluster.log.showsLosses = true;
    Runnable mendTheLog = cluster.log.copy();
    long generation = logState().generation();
    SimulatedMachine other = cluster.addMachine();
    other.start();
    assertThat(eventLoop.runUntil(() -> logState().generation() > generation, 20 * SECOND))
        .isTrue();
    eventLoop.runFor(SECOND);

    mendTheLog.run();
    assertThatThrownBy(() -> eventLoop.runFor(40 * SECOND)).hasMessageContaining("has gone back");
    other.stop();
    other.start();
    assertThat(eventLoop.runUntil(cluster::isWhole, 40 * SECOND)).isTrue();
  }

  @Test
  void aLossThatItSawWhileRunningOutlastsItsRestartAndKeepsOthersOut() {
    seeALossThatNoSnapshotShows();

    assertStops("saw that before it last stopped");
    cluster.addMachine().start();
    assertThat(eventLoop.runUntil(cluster::isWhole, 30 * SECOND)).isFalse();

    deleteTheStore();
    witness.start();
    assertThat(eventLoop.runUntil(cluster::isWhole, 20 * SECOND)).isTrue();
  }

  @Test
  void recordsThatTakeTheLostOffsetsDoNotEndItsRefusalButTheRightLogDoes() {
    Runnable mendTheLog = seeALossThatNoSnapshotShows();
    Log log = cluster.log.connect(() -> false, () -> {});
    IntStream.range(0, 10).forEach(_ -> new ControlRecord.LeaderProbe().appendTo(log));
    assertStops("saw that before it last stopped");

    mendTheLog.run();
    serve(witness, 1);
  }

  @Test
  void itObjectsAgainInAnotherCopyThatLacksTheRecordsToo() {
    Runnable tryAnotherOldCopy = cluster.log.copy();
    Runnable mendTheLog = seeALossThatNoSnapshotShows();
    tryAnotherOldCopy.run();

    assertStops("lost acknowledged records");
    SimulatedMachine other = cluster.addMachine();
    other.start();
    assertThat(eventLoop.runUntil(cluster::isWhole, 30 * SECOND)).isFalse();

    other.stop();
    mendTheLog.run();
    serve(witness, 1);
  }

  /** Its claim is in the wrong copy alone, so it would take the right one for a loss. */
  @Test
  void aWorkerThatHasUsedTheLogStopsAtAnObjectionAndServesOnceTheRightLogIsBack() {
    cluster.log.lateLandingChance = 0;
    Runnable mendTheLog =
        seeALossThatNoSnapshotShows(() -> cluster.log.takeDown(Streams.OBJECTIONS, 5 * SECOND));
    long generation = logState().generation();
    SimulatedMachine other = cluster.addMachine();
    other.start();
    assertThat(eventLoop.runUntil(() -> logState().generation() > generation, 20 * SECOND))
        .isTrue();
    assertStops("saw that before it last stopped");

    assertThatThrownBy(() -> eventLoop.runFor(30 * SECOND)).hasMessageContaining("have seen");
    other.stop();
    other.start();
    long appendCount = cluster.log.appendCount();
    assertThat(eventLoop.runUntil(cluster::isWhole, 30 * SECOND)).isFalse();
    assertThat(cluster.log.appendCount()).isEqualTo(appendCount);

    mendTheLog.run();
    serve(witness, 1);
  }

  @Test
  void itServesTheRightLogThoughTheWrongOneNeverTookItsObjection() {
    cluster.log.lateLandingChance = 0;
    seeALossThatNoSnapshotShows(() -> cluster.log.takeDown(Streams.OBJECTIONS, 5 * SECOND)).run();

    serve(witness, 1);
  }

  @Test
  void itsObjectionOutlastsTheLossOfItsOwnDisk() {
    seeALossThatNoSnapshotShows();
    deleteTheStore();
    witness.disk.hasNotedObjection = false;

    witness.start();
    assertThat(eventLoop.runUntil(cluster::isWhole, 30 * SECOND)).isFalse();
  }

  @Test
  void aRestoreEndsItsRefusal() {
    seeALossThatNoSnapshotShows();

    markTheLogAsRestored();
    serve(cluster.addMachine(), 1);
    witness.settings = () -> cluster.settings; // It is no member any more, so it would wait too.
    serve(witness, 1);
  }

  /** The log took no objection at first, so another worker has begun to serve. */
  @Test
  void aServingWorkerStopsOnceAnOutsiderReportsALoss() {
    cluster.log.lateLandingChance = 0;
    seeALossThatNoSnapshotShows(() -> cluster.log.takeDown(Streams.OBJECTIONS, 5 * SECOND));
    cluster.addMachine().start();
    assertThat(eventLoop.runUntil(cluster::isWhole, 30 * SECOND)).isTrue();

    assertStops("saw that before it last stopped");
    assertThatThrownBy(() -> eventLoop.runFor(5 * SECOND)).hasMessageContaining("have seen");
  }

  @Test
  void nobodyLeadsOverAStreamThatHasGoneBackAlone() {
    cluster.log.showsLosses = true;
    Runnable mendTheLog = cluster.log.copy();
    List<Integer> counts = recordCounts();
    assertThat(counts.subList(Streams.state(0), Streams.COUNT)).anyMatch(count -> count > 0);
    for (int stream = Streams.CODE; stream < Streams.COUNT; stream++) {
      if (counts.get(stream) > 0) {
        cluster.log.loseLastRecord(stream);
        assertStops("stream %d had reached".formatted(stream));
        mendTheLog.run();
      }
    }
    serve(witness, 1);
  }

  @Test
  void norOverOneThatOtherRecordsHaveFilledUp() {
    Runnable mendTheLog = cluster.log.copy();
    int stream = streamOfTheLastDelta();
    replaceLastRecord(stream);
    assertStops("stream %d had reached".formatted(stream));
    assertStops("stream %d had reached".formatted(stream));

    mendTheLog.run();
    serve(witness, 1);
  }

  @Test
  void aFailedReadDoesNotLetAColdStartPassOverAFilledStream() {
    int stream = streamOfTheLastDelta();
    replaceLastRecord(stream);
    Set<Integer> failing = new HashSet<>(Set.of(stream));
    cluster.log.failsComparison = failing::remove;
    Log log = cluster.log.connect(() -> false, () -> {});
    long generation = ControlLogState.read(log).roster().orElseThrow().generation();

    assertStops("stream %d had reached".formatted(stream));
    assertThat(ControlLogState.read(log).roster().orElseThrow().generation()).isEqualTo(generation);
  }

  @Test
  void aLeaderServesWithoutAnUnreadableRecordAndComparesItOnceItCan() {
    int stream = streamOfTheLastDelta();
    replaceLastRecord(stream);
    cluster.log.failsComparison = _ -> true;
    witness.start();
    assertThat(eventLoop.runUntil(cluster::isWhole, 60 * SECOND)).isTrue();
    eventLoop.runFor(30 * SECOND);

    cluster.log.failsComparison = other -> other != stream;
    assertThatThrownBy(() -> eventLoop.runFor(60 * SECOND))
        .hasMessageContaining("stream %d had reached", stream);
  }

  @Test
  void itsStoreIsKeptWhileALastRecordCannotBeCompared() {
    replaceLastRecord(streamOfTheLastDelta());
    cluster.log.failsComparison = _ -> true;
    Log log = cluster.log.connect(() -> false, () -> {});
    assertThatThrownBy(
            () -> Witness.requireReplaceable(witness.disk, log, new ReadBack(log), "witness"))
        .isInstanceOf(LogUnavailable.class);
  }

  /** This process has written nothing to that stream, so only the control stream names a record. */
  @Test
  void itServesTheRightLogAfterALossOfStateToWhichItCouldNotObject() {
    Runnable mendTheLog = cluster.log.copy();
    cluster.log.lateLandingChance = 0;
    cluster.log.refusesAppends = each -> each == Streams.OBJECTIONS;
    cluster.log.loseLastRecord(streamOfTheLastDelta());
    assertStops("has gone back");

    cluster.log.refusesAppends = _ -> false;
    mendTheLog.run();
    serve(witness, 1);
  }

  /** In docs/known-issues.md. It knows no checksum by which to tell that record from another. */
  @Test
  void knownIssueItRefusesTheRightLogAfterALossOfAnothersRecordToWhichItCouldNotObject() {
    Runnable mendTheLog = cluster.log.copy();
    int stream = streamOfTheLastDelta();
    int end = recordCounts().get(stream);
    Log log = cluster.log.connect(() -> false, () -> {});
    witnessOn(log).readLog(new ControlReader(log, () -> false), "worker");
    cluster.log.lateLandingChance = 0;
    cluster.log.refusesAppends = each -> each == Streams.OBJECTIONS;
    cluster.log.loseLastRecord(stream);
    assertThatThrownBy(() -> log.requireEnd(stream, end)).isInstanceOf(FatalException.class);

    cluster.log.refusesAppends = _ -> false;
    mendTheLog.run();

    assertThatThrownBy(() -> serve(witness, 1))
        .hasMessageContaining("saw that before it last stopped");
  }

  private Witness witnessOn(Log log) {
    return new LocalSnapshotStore(
            1 << 20, null, new Telemetry(null, 0), () -> null, log, witness.disk, null, () -> {})
        .witness();
  }

  @Test
  void noSnapshotIsCommittedOverAHoleThatOtherRecordsHaveFilled() {
    witness.start();
    assertThat(eventLoop.runUntil(cluster::isWhole, 20 * SECOND)).isTrue();
    commit(witness, 1);
    Snapshot last = latest();
    int stream = streamOfTheLastDelta();
    cluster.log.replaceLastRecords(stream, 1);

    assertThatThrownBy(() -> commit(witness, 2)).hasMessageContaining("stream %d had", stream);
    assertThat(latest()).isEqualTo(last);
  }

  @Test
  void norOneWhoseOwnDeltaWasReplacedWhileItsIndexWasWritten() {
    witness.start();
    assertThat(eventLoop.runUntil(cluster::isWhole, 20 * SECOND)).isTrue();
    commit(witness, 1);
    Snapshot last = latest();
    List<Integer> before = recordCounts();
    cluster.log.takeDown(Streams.CATALOG, 3 * SECOND);
    commit(witness, 1);
    int stream =
        IntStream.range(Streams.state(0), Streams.COUNT)
            .filter(each -> cluster.log.recordCount(each) > before.get(each))
            .findFirst()
            .orElseThrow();
    cluster.log.replaceLastRecords(stream, 1);

    assertThatThrownBy(() -> eventLoop.runFor(20 * SECOND))
        .hasMessageContaining("stream %d had", stream);
    assertThat(latest()).isEqualTo(last);
  }

  @Test
  void aNewLeaderSeesAHoleInAStreamThatTheLastDeltaDidNotUse() {
    int stream = streamOfTheLastDelta();
    witness.start();
    assertThat(eventLoop.runUntil(cluster::isWhole, 20 * SECOND)).isTrue();
    cluster.log.refusesAppends = other -> other == stream;
    commit(witness, 3);
    witness.stop();
    assertThat(streamOfTheLastDelta()).isNotEqualTo(stream);
    cluster.log.refusesAppends = _ -> false;
    cluster.log.replaceLastRecords(stream, 1);

    assertStops("stream %d had reached".formatted(stream));
  }

  @Test
  void noManifestIsCommittedWhoseInputWasReplacedDuringAnOutage() {
    cluster.settings = cluster.settings.with("maxManifestInputBytes", 0);
    cluster.log.lateLandingChance = 0;
    witness.start();
    assertThat(eventLoop.runUntil(cluster::isWhole, 20 * SECOND)).isTrue();
    commit(witness, 1);
    List<Integer> before = recordCounts();
    long settled = logState().settledPosition();
    cluster.log.takeDown(Streams.CONTROL, 3 * SECOND);
    List<SubmissionReply> replies = send(witness);
    eventLoop.runFor(SECOND);
    int stream =
        IntStream.range(0, Streams.COUNT)
            .map(Streams::input)
            .filter(each -> cluster.log.recordCount(each) > before.get(each))
            .findFirst()
            .orElseThrow();
    cluster.log.replaceLastRecords(stream, 1);

    assertThatThrownBy(() -> eventLoop.runFor(20 * SECOND))
        .hasMessageContaining("stream %d had", stream);
    assertThat(replies).isEmpty();
    cluster.log.beforeAnyOutage(() -> assertThat(logState().settledPosition()).isEqualTo(settled));
  }

  /** The other history's epoch then begins no later than anything that the witness knows of. */
  @Test
  void itTellsAnotherHistoryFromItsOwnThoughTheClocksWereSetBack() {
    Snapshot held = latest();
    putTheLogBack.run();
    cluster.settings = cluster.settings.with("minBytesBetweenBases", 1024);
    SimulatedMachine other = cluster.addMachine();
    other.wallSkewMillis = -3_600_000;
    cluster.log.wallSkewMillis = -3_600_000;
    while (latest().spare().number() <= held.number() || latest().position() <= held.position()) {
      serve(other, 10);
    }

    assertStops("gone back, and has moved on");
  }

  @Test
  void soItDoesIfOnlyRequestsSinceItsLastSnapshotAreLost() {
    Runnable loseTheRequest = commitWithoutASnapshot();
    witness.stop();
    loseTheRequest.run();
    SimulatedMachine other = cluster.addMachine();
    other.wallSkewMillis = -3_600_000;
    cluster.log.wallSkewMillis = -3_600_000;
    serve(other, 3);

    assertStops("lacks requests that were acknowledged");
  }

  private int streamOfTheLastDelta() {
    Log log = cluster.log.connect(() -> false, () -> {});
    byte[] index = Blobs.read(log, latest().recentIndexes().getFirst());
    return SnapshotIndex.CODEC.decode(index).parts().getFirst().blobRef().stream();
  }

  private void replaceLastRecord(int stream) {
    cluster.log.loseLastRecord(stream);
    cluster.log.connect(() -> false, () -> {}).append(stream, List.of(new byte[] {1}));
  }

  /** Starts the witness, and returns what makes the log lose the request. */
  private Runnable commitWithoutASnapshot() {
    witness.start();
    assertThat(eventLoop.runUntil(cluster::isWhole, 20 * SECOND)).isTrue();
    Runnable loseTheRequest = cluster.log.copy();
    cluster.log.takeDown(Streams.CATALOG, SECOND); // So that no snapshot follows.
    awaitReply(send(witness));
    return loseTheRequest;
  }

  /** The witness is a member, and still runs. Returns what makes the log lose the request. */
  private Runnable commitThroughALeaderThatDies() {
    SimulatedMachine leader = cluster.addMachine();
    leader.start();
    eventLoop.runFor(5 * SECOND);
    witness.start();
    eventLoop.runFor(20 * SECOND);
    Runnable loseTheRequest = cluster.log.copy();
    cluster.log.takeDown(Streams.CATALOG, SECOND); // So that no snapshot follows.
    awaitReply(send(leader));
    eventLoop.runFor(SECOND / 20);
    leader.stop();
    return loseTheRequest;
  }

  private void awaitReply(List<SubmissionReply> replies) {
    assertThat(eventLoop.runUntil(() -> !replies.isEmpty(), SECOND)).isTrue();
    assertThat(replies).doesNotContainNull();
  }

  private Runnable seeALossThatNoSnapshotShows() {
    return seeALossThatNoSnapshotShows(() -> {});
  }

  /** Returns what brings the lost records back. */
  private Runnable seeALossThatNoSnapshotShows(Runnable atTheLoss) {
    cluster.log.showsLosses = true;
    Runnable loseTheRequest = commitWithoutASnapshot();
    Runnable mendTheLog = cluster.log.copy();
    loseTheRequest.run();
    atTheLoss.run();
    send(witness);
    assertThatThrownBy(() -> eventLoop.runFor(20 * SECOND))
        .hasMessageContaining("lost acknowledged records");
    witness.stop();
    return mendTheLog;
  }

  /** Nothing tells it whether the restore was meant for it. */
  @Test
  void itSetsItsStateAsideForAStagingCopyAndReturnsToItsOwnLog() {
    List<String> before = state();
    long own = latest().clusterId();
    Runnable pointItBack = cluster.log.copy();
    putTheLogBack.run();
    markTheLogAsRestored();

    serve(witness, 1);
    assertThat(describe(witness.disk.setAside.get(own).contents())).isEqualTo(before);

    pointItBack.run();
    assertStops("from before the restore"); // Nor does anything tell it that the restore was not.
    assertStops("only for staging, delete `store` and keep its copies");
    deleteTheStore();
    serve(witness, 0);
    assertThat(state()).isEqualTo(before);
    assertThat(witness.disk.setAside).isEmpty();
  }

  @Test
  void aReplayAcrossThePositionsThatARestoreSkippedDoesNotCountThem() {
    markTheLogAsRestored();
    witness.start();
    assertThat(eventLoop.runUntil(cluster::isWhole, 20 * SECOND)).isTrue();
    cluster.log.takeDown(Streams.CATALOG, SECOND); // So that no snapshot follows.
    send(witness);
    assertThat(eventLoop.runUntil(() -> !logState().batches().isEmpty(), SECOND)).isTrue();
    witness.stop();
    assertThat(logState().batches().getFirst().endPosition()).isGreaterThan(RESTORE_MICROS);

    serve(witness, 1);
    assertThat(eventLoop.counters.get("positions_replayed")).isOne();
  }

  /** The console draws its throughput from that counter. */
  @Test
  void norDoesTheCountOfOrderedRequests() {
    markTheLogAsRestored();
    long before = eventLoop.counters.getOrDefault("requests_ordered", 0L);
    serve(witness, 2);
    assertThat(latest().position()).isGreaterThan(RESTORE_MICROS);
    assertThat(eventLoop.counters.get("requests_ordered")).isEqualTo(before + 2);
  }

  /** Damage leaves only the stamp, which is the old cluster's until the new one has a snapshot. */
  @Test
  void aStoreThatWasEmptiedForDamageDoesNotReplaceTheCopy() {
    List<String> before = state();
    long own = latest().clusterId();
    byte[] stampKey = {(byte) 0xFF, (byte) 0xFF, 'h'};
    Change stamp = new Change(stampKey, witness.disk.read(stampKey));
    markTheLogAsRestored();
    serve(witness, 0);
    witness.disk.goBack(witness.disk.stepCount());
    witness.disk.writeLasting(stamp);

    serve(witness, 1);
    assertThat(describe(witness.disk.setAside.get(own).contents())).isEqualTo(before);
  }

  /** One job reads the log again while another takes the disk over. */
  @Test
  void aSecondLookAtItsOwnLogDoesNotNeedTheCopy() {
    long own = latest().clusterId();
    Runnable pointItBack = cluster.log.copy();
    markTheLogAsRestored();
    serve(witness, 1);
    pointItBack.run();
    deleteTheStore();
    Log log = cluster.log.connect(() -> false, () -> {});
    Witness check = witnessOn(log);

    check.readLog(new ControlReader(log, () -> false), "worker");
    witness.disk.dropSetAside(own);
    assertThat(check.readLog(new ControlReader(log, () -> false), "worker").snapshot())
        .contains(latest());
  }

  @Test
  void whatItHasSetAsideStillTellsThatItsOwnLogHasGoneBack() {
    long own = latest().clusterId();
    putTheLogBack.run();
    markTheLogAsRestored();
    serve(witness, 1);

    putTheLogBack.run();
    assertStops("gone back to snapshot");
    deleteTheStore();
    witness.start();
    assertThatThrownBy(() -> eventLoop.runFor(20 * SECOND))
        .hasMessageContaining("gone back to snapshot");
    assertThat(witness.disk.setAside).containsOnlyKeys(own);
  }

  @Test
  void itDoesNotEraseItselfForAClusterThatWasFoundedAnew() {
    emptyTheLog.run();
    cluster.found();
    serve(cluster.addMachine(), 1);

    assertStops("another cluster");
  }

  @Test
  void itAppendsOnlyOneNoteToALogThatHasGoneBackAndServesOnceTheLogIsWhole() {
    Runnable mendTheLog = cluster.log.copy();
    putTheLogBack.run();
    long appendCount = cluster.log.appendCount();

    assertStops("gone back to snapshot");
    assertStops("gone back to snapshot");
    assertThat(cluster.log.appendCount()).isEqualTo(appendCount + 1);
    assertThat(
            cluster
                .log
                .connect(() -> false, () -> {})
                .readFrom(Streams.OBJECTIONS, 0)
                .getLast()
                .bytes())
        .as("in the one stream that has lost nothing")
        .asString()
        .startsWith("Objection");

    mendTheLog.run();
    serve(witness, 1);
  }

  @Test
  void itNeverJoinsAnotherHistoryHoweverFarThatHasGot() {
    long held = latest().number();
    putTheLogBack.run();
    SimulatedMachine other = cluster.addMachine();

    while (latest().number() < held + 40) {
      serve(other, latest().number() < held + 2 ? 1 : 19);
      assertStops("gone back");
    }
  }

  @Test
  void itRemembersALossAfterTheLogHasBeenTrimmedPastItsSnapshot() {
    long held = latest().number();
    putTheLogBack.run();
    SimulatedMachine other = cluster.addMachine();
    serve(other, 1);
    assertStops("gone back");

    cluster.settings = cluster.settings.with("minBytesBetweenBases", 1024);
    while (latest().spare().number() <= held) {
      serve(other, 10);
    }

    assertStops("at an earlier start");
  }

  @Test
  void itSeesALossThatItMeetsOnlyAfterTheLogHasBeenTrimmedPastItsSnapshot() {
    Snapshot held = latest();
    putTheLogBack.run();

    cluster.settings = cluster.settings.with("minBytesBetweenBases", 1024);
    SimulatedMachine other = cluster.addMachine();
    while (latest().spare().number() <= held.number() || latest().position() <= held.position()) {
      serve(other, 10);
    }

    assertStops("gone back, and has moved on");
  }

  /** Its watermarks follow its data, so a crash may leave them at the log's last snapshot. */
  @Test
  void itSeesALossWhereverACrashHasCutItsWritesShort() {
    Runnable loseOneSnapshot = cluster.log.copy();
    List<String> before = state();
    serve(witness, 1);
    loseOneSnapshot.run();

    while (!state().equals(before)) {
      int stepCount = witness.disk.stepCount();
      assertStops("gone back");
      witness.disk.goBack(witness.disk.stepCount() - stepCount + 1);
    }
  }

  @Test
  void aWorkerThatWasAwayForLongCatchesUp() {
    long held = latest().number();
    SimulatedMachine other = cluster.addMachine();
    serve(other, 40);
    witness.settings = () -> cluster.settings; // It is no member any more, so it would wait too.
    serve(witness, 1);

    cluster.settings = cluster.settings.with("minBytesBetweenBases", 1024);
    while (latest().spare().number() <= held + 50) {
      serve(other, 10);
    }
    serve(witness, 1);
  }

  /** Starts that machine alone, commits a request for each of so many snapshots, and stops it. */
  private void serve(SimulatedMachine machine, int snapshotCount) {
    machine.start();
    assertThat(eventLoop.runUntil(cluster::isWhole, 20 * SECOND)).isTrue();
    commit(machine, snapshotCount);
    machine.stop();
  }

  /** What it has set aside stays. */
  private void deleteTheStore() {
    witness.disk.goBack(witness.disk.stepCount());
  }

  private void deployOn(SimulatedMachine machine) {
    machine.start();
    assertThat(eventLoop.runUntil(cluster::isWhole, 20 * SECOND)).isTrue();
    DeployRequest deploy = new DeployRequest(SimulatedReleases.codeOf(1));
    machine.process().orElseThrow().post(worker -> worker.deploy(deploy, _ -> {}));
    eventLoop.runFor(10 * SECOND);
    assertThat(logState().code().orElseThrow().ancestors()).hasSize(1);
    machine.stop();
  }

  private void commit(SimulatedMachine machine, int snapshotCount) {
    for (int i = 0; i < snapshotCount; i++) {
      send(machine);
      eventLoop.runFor(2 * SECOND);
    }
  }

  /** Returns the list that gets the reply. */
  private List<SubmissionReply> send(SimulatedMachine machine) {
    byte[] message = RelayProgram.message(sentCount, List.of("post-" + sentCount % 3));
    Submission call = new Submission.Call("call-" + sentCount++, message);
    List<SubmissionReply> replies = new ArrayList<>();
    machine
        .process()
        .orElseThrow()
        .post(worker -> worker.submit(0, List.of(call), answers -> replies.add(answers[0])));
    return replies;
  }

  private void assertStops(String why) {
    List<String> before = state();
    witness.start();
    assertThatThrownBy(() -> eventLoop.runFor(20 * SECOND))
        .isInstanceOf(FatalException.class)
        .hasMessageContainingAll(why, "baton restore");
    witness.stop();
    assertThat(state()).isNotEmpty().isEqualTo(before);
  }

  /** In a stream that has lost records, a note could outrank a whole copy that returns. */
  private void assertOnlyANoteIsAppendedOnceTheLogIsPutBack() {
    List<Integer> whole = recordCounts();
    putTheLogBack.run();
    List<Integer> old = recordCounts();
    long appendCount = cluster.log.appendCount();
    assertThat(old.get(Streams.CODE)).isLessThan(whole.get(Streams.CODE));

    assertStops("gone back");
    List<Integer> noted = recordCounts();
    for (int stream = 0; stream < Streams.COUNT; stream++) {
      if (!old.get(stream).equals(whole.get(stream))) {
        assertThat(noted.get(stream)).as("records in stream " + stream).isEqualTo(old.get(stream));
      }
    }
    assertThat(cluster.log.appendCount()).isEqualTo(appendCount + 1);
    cluster.addMachine().start();
    assertThat(eventLoop.runUntil(cluster::isWhole, 20 * SECOND)).as("another serves").isFalse();
  }

  private List<Integer> recordCounts() {
    return IntStream.range(0, Streams.COUNT).mapToObj(cluster.log::recordCount).toList();
  }

  /** Gives the cluster a new ID and no leader, as a restore does. */
  private void markTheLogAsRestored() {
    ControlLogState old = logState();
    Snapshot last = latest();
    long generation = old.nextOffset(); // That of the claim below.
    Snapshot restored =
        new Snapshot(
            last.idOfRestoreAt(1),
            last.fingerprintKey(),
            last.number(),
            generation,
            last.position(),
            last.timeMillis(),
            last.horizonMillis(),
            last.digest(),
            last.recentIndexes(),
            last.streamOffsets(),
            last.base(),
            last.spare(),
            last.bytesSinceBase(),
            last.storedKinds(),
            List.of(),
            0,
            last.partitioner());
    long end = last.position();
    Timeline timeline = old.timeline().restoredAt(end, end, end, RESTORE_MICROS);
    Log log = cluster.log.connect(() -> false, () -> {});
    long claim =
        new ControlRecord.Claim(old.generation(), new ClusterMember("restore", "restore:1", "", 0))
            .appendTo(log);
    new ControlRecord.LeaderAppend(
            generation, claim, List.of(new Restored(old.code().orElseThrow()), restored, timeline))
        .appendTo(log);
    assertThat(latest().isOfRestoredCluster()).isTrue();
  }

  private List<String> state() {
    List<Change> changes = new ArrayList<>();
    witness.disk.scan(0, Partitions.COUNT, changes::add);
    return describe(changes);
  }

  private static List<String> describe(List<Change> changes) {
    HexFormat hex = HexFormat.of();
    return changes.stream()
        .map(change -> hex.formatHex(change.key()) + "=" + hex.formatHex(change.value()))
        .toList();
  }

  private Snapshot latest() {
    return logState().snapshot().orElseThrow();
  }

  private ControlLogState logState() {
    return ControlLogState.read(cluster.log.connect(() -> false, () -> {}));
  }
}
