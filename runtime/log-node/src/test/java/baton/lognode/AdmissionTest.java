package baton.lognode;

import static baton.lognode.RejoinCheck.areEnoughServingWithout;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.lognode.folder.ControllerLogReader;
import baton.lognode.folder.KafkaFolder;
import baton.server.kafka.status.ControllerHistory;
import baton.server.kafka.status.Holdings;
import baton.server.kafka.status.Holdings.Replica;
import baton.server.kafka.status.LogNodeHealth;
import baton.server.kafka.status.LogNodePorts;
import baton.server.kafka.status.NodeStatus;
import baton.server.kafka.status.NodeStatus.Election;
import baton.server.kafka.status.PledgeStatus;
import baton.server.kafka.status.PledgeStatus.Receipt;
import baton.server.kafka.status.QuorumView;
import baton.server.kafka.status.RaftPosition;
import baton.server.kafka.status.StatusServer;
import baton.server.kafka.status.StreamId;
import baton.server.net.Address;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.LeaderChangeMessage;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.LogContext;
import org.apache.kafka.raft.ElectionState;
import org.apache.kafka.raft.FileQuorumStateStore;
import org.apache.kafka.raft.ReplicaKey;
import org.apache.kafka.raft.UnattachedState;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("processes")
@Timeout(60)
class AdmissionTest {
  @TempDir Path root;

  LogNodeSettings settings;
  NodeStatus own = status(false, false);
  volatile Admission admission;

  @BeforeEach
  void choosePorts() {
    choosePorts(3);
  }

  private void choosePorts(int nodeCount) {
    int first = LogNodes.freePorts(nodeCount * LogNodePorts.COUNT);
    List<Address> addresses =
        IntStream.range(0, nodeCount)
            .mapToObj(node -> Address.loopback(first + node * LogNodePorts.COUNT))
            .toList();
    settings = new LogNodeSettings(addresses, 0, root, new Properties());
  }

  @Test
  void aNodeRestartsWhileAnotherIsDownIfTheThirdHoldsItsPledge() throws Exception {
    StatusServer.serve(settings.statusServer(1), Optional.empty(), () -> status(true, true));
    assertThat(awaitVote()).succeedsWithin(30, SECONDS);
  }

  @Test
  void aNodeSyncsItsLastRecordsBeforeItSaysWhatItHolds(@TempDir Path scratch) throws Exception {
    Path last = Files.createDirectory(root.resolve("baton-0")).resolve("%020d.log".formatted(0));
    Files.createFile(last);
    Path events = scratch.resolve("syncs.jfr");

    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      new Admission(settings, new KafkaFolder(root), null, null).survey();
      recording.dump(events);
    }

    assertThat(RecordingFile.readAllEvents(events))
        .map(sync -> sync.getString("path"))
        .contains(last.toString());
  }

  /** That peer may have been cut off, while this node and the absent one went on. */
  @Test
  void aPeerThatHasMerelyRunThroughoutIsNotEnough() throws Exception {
    StatusServer.serve(settings.statusServer(1), Optional.empty(), () -> status(true, false));
    FutureTask<Void> vote = awaitVote();
    assertThatThrownBy(() -> vote.get(1, SECONDS)).isInstanceOf(TimeoutException.class);

    StatusServer.serve(settings.statusServer(2), Optional.empty(), () -> status(false, false));
    vote.get();
  }

  /** Or the streams that are on this node and on the missing one would have too few copies. */
  @Test
  void oneOfFiveRestartsWhileAnotherIsDownOnceTheOtherThreeServe() throws Exception {
    choosePorts(5);
    AtomicBoolean isThirdServing = new AtomicBoolean();
    StatusServer.serve(settings.statusServer(1), Optional.empty(), () -> status(true, false));
    StatusServer.serve(settings.statusServer(2), Optional.empty(), () -> status(true, false));
    StatusServer.serve(
        settings.statusServer(3), Optional.empty(), () -> status(isThirdServing.get(), false));
    FutureTask<Void> vote = awaitVote();
    assertThatThrownBy(() -> vote.get(1, SECONDS)).isInstanceOf(TimeoutException.class);

    isThirdServing.set(true);
    assertThat(vote).succeedsWithin(30, SECONDS);
  }

  /** It may be back on an old disk, and make a majority with this one and the missing node. */
  @Test
  void aNodeThatHasGoneSinceItAnsweredIsNotOneOfTheThree() throws Exception {
    choosePorts(5);
    AtomicBoolean isSecondGone = new AtomicBoolean();
    StatusServer.serve(settings.statusServer(1), Optional.empty(), () -> status(true, false));
    StatusServer.serve(
        settings.statusServer(2),
        Optional.empty(),
        () -> {
          if (isSecondGone.get()) {
            throw new IOException("gone");
          }
          return status(true, false);
        });
    StatusServer.serve(
        settings.statusServer(3),
        Optional.empty(),
        () -> status(isSecondGone.getAndSet(true), false));
    FutureTask<Void> vote = awaitVote();
    assertThatThrownBy(() -> vote.get(1, SECONDS)).isInstanceOf(TimeoutException.class);
    vote.cancel(true);
  }

  /** The first may be back on an old disk. */
  @Test
  void aPeerThatHasGoneSinceItAnsweredDoesNotCountAsHeard() throws Exception {
    AtomicInteger questionsToFirst = new AtomicInteger();
    StatusServer.serve(
        settings.statusServer(1),
        Optional.empty(),
        () -> statusIf(questionsToFirst.incrementAndGet() % 4 == 1));
    StatusServer.serve(
        settings.statusServer(2),
        Optional.empty(),
        () -> statusIf(questionsToFirst.get() % 4 == 3));
    assertThat(isAdmittedBefore(() -> questionsToFirst.get() > 12)).isFalse();
  }

  /** Each was the only one behind when it asked. Together they could outvote the third. */
  @Test
  void aPeerThatComesBackOldJustAfterItAnsweredIsNoticed() throws Exception {
    own = at(50, false);
    AtomicInteger oldAnswers = new AtomicInteger();
    StatusServer.serve(
        settings.statusServer(1),
        Optional.empty(),
        () -> {
          // It is old from the last question on, however many came before that.
          if (oldAnswers.get() == 0 && !admission.isAboutToRun()) {
            return at(90, true);
          }
          oldAnswers.incrementAndGet();
          return at(40, true);
        });
    StatusServer.serve(settings.statusServer(2), Optional.empty(), () -> at(90, true));
    assertThat(isAdmittedBefore(() -> oldAnswers.get() > 3)).isFalse();
  }

  @Test
  void aNodeSaysThatItRunsBeforeItAsksForTheLastTime() throws Exception {
    own = at(90, false);
    AtomicBoolean wasSaid = new AtomicBoolean();
    StatusServer.serve(settings.statusServer(1), Optional.empty(), () -> at(90, true));
    StatusServer.serve(
        settings.statusServer(2),
        Optional.empty(),
        () -> {
          wasSaid.set(admission.isAboutToRun());
          return at(90, true);
        });
    awaitVote().get();
    assertThat(wasSaid).isTrue();
  }

  /** Its first vote may still be on its way to the candidate. */
  @Test
  void anOldDiskDoesNotVoteInAnEpochThatAPeerHasBegun() throws Exception {
    StatusServer.serve(settings.statusServer(1), Optional.empty(), () -> status(false, false));
    StatusServer.serve(settings.statusServer(2), Optional.empty(), () -> status(false, false));
    awaitVote().get();
    assertThat(firstEpochWithAVote()).isEqualTo(5);
  }

  /** The three are in epoch 4, so the missing node may have had this one's vote in epoch 5. */
  @Test
  void anOldDiskOfFiveDoesNotVoteInAnEpochThatTheMissingNodeMayHaveBegun() throws Exception {
    choosePorts(5);
    for (int node = 1; node <= 3; node++) {
      StatusServer.serve(settings.statusServer(node), Optional.empty(), () -> status(true, false));
    }
    awaitVote().get();
    assertThat(firstEpochWithAVote()).isEqualTo(6);
  }

  /** By Kafka's own rule, for a candidate whose log is up to date. */
  private int firstEpochWithAVote() throws IOException {
    ElectionState state =
        new FileQuorumStateStore(new KafkaFolder(root).electionFile().toFile())
            .readElectionState()
            .orElse(ElectionState.withUnknownLeader(0, Set.of()));
    UnattachedState kafka =
        new UnattachedState(
            Time.SYSTEM,
            state.epoch(),
            state.optionalLeaderId(),
            state.optionalVotedKey(),
            Set.of(),
            Optional.empty(),
            1,
            new LogContext());
    boolean grants =
        IntStream.range(0, settings.nodes().size())
            .anyMatch(node -> kafka.canGrantVote(ReplicaKey.of(node, Uuid.ONE_UUID), true, false));
    return grants ? state.epoch() : state.epoch() + 1;
  }

  /**
   * In docs/guarantees.md. The peer has not yet taken the silent node for down, and the marker of a
   * tentative pledge has gone with the host's memory. So it holds no pledge.
   */
  @Test
  void knownIssueANodeThatRebootsInTheFirstMinuteOfAnothersSilenceWaitsForIt() throws Exception {
    AtomicInteger questions = new AtomicInteger();
    StatusServer.serve(
        settings.statusServer(1),
        Optional.empty(),
        () -> {
          questions.incrementAndGet();
          return status(true, false);
        });
    boolean isAdmitted = isAdmittedBefore(() -> questions.get() > 5);
    assertThatThrownBy(() -> assertThat(isAdmitted).isTrue()).isInstanceOf(AssertionError.class);
  }

  private boolean isAdmittedBefore(BooleanSupplier isOver) throws Exception {
    FutureTask<Void> vote = awaitVote();
    while (!vote.isDone() && !isOver.getAsBoolean()) {
      Thread.sleep(5);
    }
    if (vote.cancel(true)) {
      return false;
    }
    vote.get();
    return true;
  }

  private NodeStatus statusIf(boolean isUp) throws IOException {
    if (!isUp) {
      throw new IOException("down");
    }
    return status(false, false);
  }

  @Test
  void noNodeDoesWithoutTheLeaderOfTheOthersNorWithoutTwo() {
    Optional<NodeStatus> serving = Optional.of(status(true, false));
    Optional<NodeStatus> none = Optional.empty();
    assertThat(areEnoughServingWithout(0, List.of(none, serving, serving, serving, none))).isTrue();
    assertThat(areEnoughServingWithout(0, List.of(none, none, serving, serving, serving)))
        .isFalse();
    assertThat(areEnoughServingWithout(0, List.of(serving, serving, serving, none, none)))
        .isFalse();
    assertThat(areEnoughServingWithout(0, List.of(serving, serving, none))).isFalse();
  }

  /** The two that are left are no majority, but every majority has one of them. */
  @Test
  void oneOfFourRestartsWhileAnotherIsDownOnceTheOtherTwoAreEqual() throws Exception {
    choosePorts(4);
    own = at(50, false);
    AtomicInteger questions = new AtomicInteger();
    AtomicBoolean isEqual = new AtomicBoolean();
    StatusServer.serve(settings.statusServer(1), Optional.empty(), () -> at(90, true));
    StatusServer.serve(
        settings.statusServer(2),
        Optional.empty(),
        () -> {
          questions.incrementAndGet();
          return at(isEqual.get() ? 90 : 80, true);
        });
    FutureTask<Void> vote = awaitVote();
    while (questions.get() < 4 && !vote.isDone()) {
      Thread.sleep(5);
    }
    assertThat(vote).as("while three that lag could elect one of them").isNotDone();

    isEqual.set(true);
    assertThat(vote).succeedsWithin(30, SECONDS);
  }

  /** Kafka may list it as the only replica that can lead a stream, until it says otherwise. */
  @ParameterizedTest
  @ValueSource(strings = {"cluster.id=earlier\nnode.id=0", "cluster.id=cluster\nnode.id=1"})
  void aNodeOnTheWrongDiskStaysOutAndSaysThatItIsBehind(String identity) throws Exception {
    KafkaFolder folder = new KafkaFolder(root);
    Files.writeString(folder.identityFile(), identity);
    StreamId stream = new StreamId("topic", 0);
    Holdings holdings = new Holdings(Map.of(stream, new Replica(0, 0, 1, 9)), Set.of());
    for (int node : settings.others()) {
      StatusServer.serve(
          settings.statusServer(node), Optional.empty(), () -> starting("cluster", holdings));
    }
    Holdings nothing = new Holdings(Map.of(), Set.of());
    Peers peers =
        new Peers(settings, Optional.empty(), () -> starting(folder.clusterId(), nothing));
    Admission admission =
        new Admission(
            settings,
            folder,
            peers,
            new Pledges(peers, new RaftFilter(peers::controller), Optional::empty));
    FutureTask<Void> vote =
        new FutureTask<>(
            () -> {
              admission.awaitVote();
              return null;
            });
    Thread.ofPlatform().daemon().start(vote);
    while (admission.holdings().behind().isEmpty()) {
      Thread.sleep(10);
    }
    assertThat(admission.holdings().behind()).containsExactly(stream);
    assertThatThrownBy(() -> vote.get(200, MILLISECONDS)).isInstanceOf(TimeoutException.class);
    vote.cancel(true);
  }

  /** As when the same bit is wrong in every file. It must not look like a disk of a later log. */
  @Test
  void aTopicIdThatIsNearlyTheOthersIsMended() throws Exception {
    StreamId stream = new StreamId("wikvLFoMRRObpWh0UtaApA", 0);
    Holdings holdings = new Holdings(Map.of(stream, Replica.NONE), Set.of());
    for (int node : settings.others()) {
      StatusServer.serve(
          settings.statusServer(node), Optional.empty(), () -> starting("cluster", holdings));
    }
    KafkaFolder folder = new KafkaFolder(root);
    Files.writeString(folder.identityFile(), "cluster.id=cluster\n");
    Files.writeString(
        Files.createDirectory(root.resolve("baton-0")).resolve("partition.metadata"),
        "version: 0\ntopic_id: vikvLFoMRRObpWh0UtaApA");
    Peers peers =
        new Peers(settings, Optional.empty(), () -> starting("cluster", admission.holdings()));
    admission =
        new Admission(
            settings,
            folder,
            peers,
            new Pledges(peers, new RaftFilter(peers::controller), Optional::empty));
    admission.survey();
    admission.awaitVote();
    assertThat(folder.replicasByStream()).containsOnlyKeys(stream);
  }

  /** The others were put back and have run since, so they have used the same epoch again. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLaterFolderStaysOutBesideCopiesThatWerePutBackAndHaveRun(
      boolean isSameElection, @TempDir Path copy) throws Exception {
    own = electedAt(root, 1_000);
    NodeStatus other = electedAt(copy, isSameElection ? 1_000 : 2_000);
    AtomicInteger questions = new AtomicInteger();
    for (int node : settings.others()) {
      StatusServer.serve(
          settings.statusServer(node),
          Optional.empty(),
          () -> {
            questions.incrementAndGet();
            return other;
          });
    }
    boolean isAdmitted = isAdmittedBefore(() -> questions.get() > 10);
    assertThat(isAdmitted).isEqualTo(isSameElection);
  }

  /** The others have had so many elections since that their outlines no longer reach back. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFolderThatTheOthersHaveForgottenStaysOut(boolean isRemembered) throws Exception {
    own = electedAt(root, 1_000);
    ControllerHistory outline =
        (isRemembered ? own.quorum().history() : ControllerHistory.NONE)
            .followedBy(new ControllerHistory.Span(600, 2_000, isRemembered ? 1 : 80, 90));
    NodeStatus other =
        new NodeStatus(
            "cluster",
            new RaftPosition(600, 90),
            new Election(600, 2),
            true,
            true,
            true,
            LogNodeHealth.ABSENT,
            Holdings.NONE,
            Optional.empty(),
            new QuorumView("", Map.of(), RaftPosition.NONE, List.of(), outline));
    AtomicInteger questions = new AtomicInteger();
    for (int node : settings.others()) {
      StatusServer.serve(
          settings.statusServer(node),
          Optional.empty(),
          () -> {
            questions.incrementAndGet();
            return other;
          });
    }
    assertThat(isAdmittedBefore(() -> questions.get() > 10)).isEqualTo(isRemembered);
  }

  /** The clocks were set back, so that date must not make the disk look later than any other. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDiskThatIsDatedInTheFutureHasNoDate(boolean isInTheFuture) throws Exception {
    var _ = electedAt(root, isInTheFuture ? System.currentTimeMillis() + 86_400_000 : 2_000);
    awaitVote().cancel(true);
    assertThat(admission.holdings().writtenMillis()).isEqualTo(isInTheFuture ? 0 : 2_000);
  }

  private static NodeStatus electedAt(Path path, long millis) throws IOException {
    KafkaFolder folder = new KafkaFolder(path);
    Path log = Files.createDirectory(folder.controllerLog());
    var first =
        MemoryRecords.withLeaderChangeMessage(
            0, millis, 4, ByteBuffer.allocate(1 << 10), new LeaderChangeMessage());
    Files.write(log.resolve("%020d.log".formatted(0)), Utils.toArray(first.buffer()));
    ControllerLogReader reader = new ControllerLogReader(folder);
    RaftPosition end = reader.read().position();
    return new NodeStatus(
        "cluster",
        end,
        new Election(4, 2),
        false,
        true,
        false,
        LogNodeHealth.ABSENT,
        Holdings.NONE,
        Optional.empty(),
        new QuorumView("", Map.of(), RaftPosition.NONE, List.of(), reader.history()));
  }

  private static NodeStatus starting(String clusterId, Holdings holdings) {
    return new NodeStatus(
        clusterId,
        new RaftPosition(4, 90),
        new Election(4, 1),
        false,
        true,
        false,
        LogNodeHealth.ABSENT,
        holdings);
  }

  private FutureTask<Void> awaitVote() throws Exception {
    KafkaFolder folder = new KafkaFolder(root);
    Files.writeString(folder.identityFile(), "cluster.id=cluster\n");
    Peers peers = new Peers(settings, Optional.empty(), () -> own);
    Pledges pledges = new Pledges(peers, new RaftFilter(peers::controller), Optional::empty);
    admission = new Admission(settings, folder, peers, pledges);
    admission.repair();
    admission.survey();
    FutureTask<Void> vote =
        new FutureTask<>(
            () -> {
              admission.awaitVote();
              return null;
            });
    Thread.ofPlatform().daemon().start(vote);
    return vote;
  }

  private static NodeStatus at(long endOffset, boolean running) {
    return new NodeStatus(
        "cluster",
        new RaftPosition(4, endOffset),
        new Election(4, 2),
        running,
        true,
        running,
        LogNodeHealth.ABSENT,
        Holdings.NONE);
  }

  private static NodeStatus status(boolean serving, boolean holdsPledge) {
    Map<Integer, Receipt> receipts = Map.of(0, new Receipt(7, holdsPledge));
    return new NodeStatus(
        "cluster",
        new RaftPosition(4, 90),
        new Election(4, 1),
        serving,
        true,
        serving,
        LogNodeHealth.ABSENT,
        new Holdings(Map.of(), Set.of()),
        Optional.of(new PledgeStatus(1, PledgeStatus.NOBODY, Set.of(2), receipts)),
        QuorumView.UNKNOWN);
  }
}
