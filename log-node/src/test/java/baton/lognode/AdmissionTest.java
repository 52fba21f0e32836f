package baton.lognode;

import static baton.lognode.RejoinCheck.isMajorityServingWithout;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.lognode.folder.KafkaFolder;
import baton.server.kafka.status.Holdings;
import baton.server.kafka.status.LogNodeHealth;
import baton.server.kafka.status.LogNodePorts;
import baton.server.kafka.status.NodeStatus;
import baton.server.kafka.status.NodeStatus.Election;
import baton.server.kafka.status.PledgeStatus;
import baton.server.kafka.status.PledgeStatus.Receipt;
import baton.server.kafka.status.RaftPosition;
import baton.server.kafka.status.StatusServer;
import baton.server.net.Address;
import java.io.IOException;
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
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class AdmissionTest {
  @TempDir Path root;

  LogNodeSettings settings;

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

  /** Expected to fail, as the README's known issues say. The first may be back on an old disk. */
  @Test
  void knownIssueAPeerThatHasGoneSinceItAnsweredCountsAsHeard() throws Exception {
    AtomicInteger questionsToFirst = new AtomicInteger();
    StatusServer.serve(
        settings.statusServer(1),
        Optional.empty(),
        () -> statusIf(questionsToFirst.incrementAndGet() <= 5));
    StatusServer.serve(
        settings.statusServer(2), Optional.empty(), () -> statusIf(questionsToFirst.get() > 10));
    FutureTask<Void> vote = awaitVote();

    assertThatThrownBy(
            () ->
                assertThatThrownBy(() -> vote.get(30, SECONDS))
                    .isInstanceOf(TimeoutException.class))
        .isInstanceOf(AssertionError.class);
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
    assertThat(isMajorityServingWithout(0, List.of(none, serving, serving, serving, none)))
        .isTrue();
    assertThat(isMajorityServingWithout(0, List.of(none, none, serving, serving, serving)))
        .isFalse();
    assertThat(isMajorityServingWithout(0, List.of(serving, serving, serving, none, none)))
        .isFalse();
    assertThat(isMajorityServingWithout(0, List.of(serving, serving, none))).isFalse();
  }

  /** In the README's known issues. The two that are left are no majority, and have no pledges. */
  @Test
  void knownIssueOneOfFourWaitsWhileAnotherIsDown() throws Exception {
    choosePorts(4);
    StatusServer.serve(settings.statusServer(1), Optional.empty(), () -> status(true, false));
    StatusServer.serve(settings.statusServer(2), Optional.empty(), () -> status(true, false));
    FutureTask<Void> vote = awaitVote();
    assertThatThrownBy(() -> assertThat(vote).succeedsWithin(1, SECONDS))
        .isInstanceOf(AssertionError.class);
    vote.cancel(true);
  }

  private FutureTask<Void> awaitVote() throws IOException {
    KafkaFolder folder = new KafkaFolder(root);
    Files.writeString(folder.identityFile(), "cluster.id=cluster\n");
    Peers peers = new Peers(settings, Optional.empty(), () -> status(false, false));
    Pledges pledges = new Pledges(peers, new RaftFilter(), Optional::empty);
    FutureTask<Void> vote =
        new FutureTask<>(
            () -> {
              new Admission(settings, folder, peers, pledges).awaitVote();
              return null;
            });
    Thread.ofPlatform().daemon().start(vote);
    return vote;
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
        Optional.of(new PledgeStatus(1, PledgeStatus.NOBODY, Set.of(2), receipts)));
  }
}
