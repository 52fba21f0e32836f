package baton.lognode;

import static org.assertj.core.api.Assertions.assertThat;

import baton.server.kafka.status.Holdings;
import baton.server.kafka.status.LogNodeHealth;
import baton.server.kafka.status.LogNodePorts;
import baton.server.kafka.status.NodeStatus;
import baton.server.kafka.status.NodeStatus.Election;
import baton.server.kafka.status.PledgeStatus;
import baton.server.kafka.status.QuorumView;
import baton.server.kafka.status.RaftPosition;
import baton.server.kafka.status.StatusServer;
import baton.server.net.Address;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchSnapshotRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.raft.RaftMessage;
import org.apache.kafka.raft.RaftRequest;
import org.apache.kafka.raft.RaftResponse;
import org.apache.kafka.raft.RaftUtil;
import org.apache.kafka.raft.internals.BlockingMessageQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** When node 0 takes a peer for down, and when it asks for its pledge back. */
@Timeout(60)
class PledgesTest {
  private static final RaftPosition OWN = new RaftPosition(4, 90);

  private final int firstPort = LogNodes.freePorts(3 * LogNodePorts.COUNT);
  private final List<Address> addresses =
      IntStream.range(0, 3)
          .mapToObj(node -> Address.loopback(firstPort + node * LogNodePorts.COUNT))
          .toList();
  private final LogNodeSettings settings =
      new LogNodeSettings(addresses, 0, Path.of("unused"), new Properties());
  private final RaftFilter filter = new RaftFilter(_ -> Address.loopback(1));
  private final Pledges pledges =
      new Pledges(
          new Peers(settings, Optional.empty(), () -> status(OWN)), filter, () -> Optional.of(OWN));

  @Test
  void aNodeWhoseControllerIsHeardIsNotDown() throws Exception {
    filter.standInFor(new BlockingMessageQueue());
    var fetch = new FetchSnapshotRequestData().setReplicaId(2);
    var _ = filter.add(new RaftRequest.Inbound(null, 1, (short) 1, fetch, 0));
    assertThat(filter.poll(0)).as("what the controller takes from an ignored node").isEmpty();
    pledges.poll(2);
    assertThat(said().missing()).doesNotContain(2);

    pledges.poll(2);
    assertThat(said().missing()).contains(2);
  }

  /** A firewall can refuse too, and the node behind it may be needed the moment it is back. */
  @Test
  void aRefusalMeansDeathOnlyOnceTheNodesConnectionsAreClosed() throws Exception {
    byte[] answer = encoded(status(OWN));
    try (ServerSocket controller = listen(settings.controller(2))) {
      try (ServerSocket statusPort = listen(settings.statusServer(2))) {
        Thread answering = Thread.ofPlatform().start(() -> answerOnce(statusPort, answer));
        pollUntilFound(2);
        answering.join();
      }
      try (Socket _ = controller.accept()) {
        pledges.poll(2);
        assertThat(said().missing()).doesNotContain(2);
      }
    }
    while (!said().missing().contains(2)) {
      pledges.poll(2);
    }
  }

  /** Until it has heard both peers, a node that has started ignores one of them. */
  @Test
  void aSlowNodeIsHeard() throws Exception {
    StatusServer.serve(
        settings.statusServer(2),
        Optional.empty(),
        () -> {
          LockSupport.parkNanos(Duration.ofMillis(600).toNanos());
          return status(OWN);
        });
    pollUntilFound(2);
  }

  /** The voucher had records that it could not commit alone, and has lost them with its disk. */
  @Test
  void aPledgeIsRecalledEvenIfNoNodeIsAsFarAsItsHolderWas() throws Exception {
    pledges.admittedBy(1, new RaftPosition(4, 95));
    StatusServer.serve(
        settings.statusServer(2), Optional.empty(), () -> status(new RaftPosition(4, 50)));
    pollUntilFound(2);
    assertThat(said().holder()).as("while the holder may still have them").isEqualTo(1);

    StatusServer.serve(settings.statusServer(1), Optional.empty(), () -> status(RaftPosition.NONE));
    pollUntilFound(1);
    assertThat(said().holder()).isEqualTo(PledgeStatus.NOBODY);
  }

  @Test
  void butNotWhileOnlyTheHolderIs() throws Exception {
    RaftPosition mark = new RaftPosition(4, 95);
    pledges.admittedBy(1, mark);
    StatusServer.serve(settings.statusServer(1), Optional.empty(), () -> status(mark));
    StatusServer.serve(settings.statusServer(2), Optional.empty(), () -> status(OWN));
    pollUntilFound(1);
    pollUntilFound(2);
    assertThat(said().holder()).isEqualTo(1);
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void aMarkerOutlastsAllButAMessageThatMayBeFromTheThirdNode() {
    var answer = new FetchResponseData();
    var timeout = RaftUtil.errorResponse(ApiKeys.FETCH, Errors.BROKER_NOT_AVAILABLE);
    assertThat(markerAfter(requestFrom(1))).hasValue(7);
    assertThat(markerAfter(responseFrom(1, answer))).hasValue(7);
    assertThat(markerAfter(responseFrom(2, timeout))).hasValue(7);
    assertThat(markerAfter(requestFrom(2))).isEmpty();
    assertThat(markerAfter(responseFrom(2, answer))).isEmpty();
    assertThat(markerAfter(responseFrom(-2, answer))).isEmpty();
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void onlyTheNextRunTakesAMarkerOver() {
    PledgeMarker marker = PledgeMarker.of(settings);
    assertThat(marker.set(7)).isTrue();
    pledges.takeOverFromLastRun();
    assertThat(said().serial()).isEqualTo(Pledge.serialAfterKept(7));
    assertThat(marker.take()).isEmpty();
  }

  @AfterEach
  void removeMarker() {
    filter.unmark();
  }

  private OptionalLong markerAfter(RaftMessage message) {
    PledgeMarker marker = PledgeMarker.of(settings);
    RaftFilter watching = new RaftFilter(_ -> Address.loopback(1));
    watching.standInFor(new BlockingMessageQueue());
    assertThat(watching.markUntilHeard(2, marker, 7)).isTrue();
    var _ = watching.add(message);
    assertThat(watching.poll(0).orElseThrow().message()).isSameAs(message);
    return marker.take();
  }

  private static RaftMessage requestFrom(int node) {
    var fetch = new FetchSnapshotRequestData().setReplicaId(node);
    return new RaftRequest.Inbound(null, 1, (short) 1, fetch, 0);
  }

  private static RaftMessage responseFrom(int node, ApiMessage data) {
    return new RaftResponse.Inbound(1, data, new Node(node, "localhost", 1));
  }

  private void pollUntilFound(int peer) throws Exception {
    while (said().missing().contains(peer)) {
      pledges.poll(peer);
    }
  }

  private PledgeStatus said() {
    return pledges.status().orElseThrow();
  }

  private byte[] encoded(NodeStatus status) throws IOException {
    Address address = settings.statusServer(0);
    StatusServer.serve(address, Optional.empty(), () -> status);
    try (Socket socket = new Socket(address.host(), address.port())) {
      return socket.getInputStream().readAllBytes();
    }
  }

  private static ServerSocket listen(Address address) throws IOException {
    ServerSocket server = new ServerSocket();
    server.bind(address.resolve());
    return server;
  }

  private static void answerOnce(ServerSocket server, byte[] answer) {
    try (Socket socket = server.accept()) {
      socket.getOutputStream().write(answer);
    } catch (IOException failure) {
      throw new AssertionError(failure);
    }
  }

  private static NodeStatus status(RaftPosition position) {
    return new NodeStatus(
        "cluster",
        position,
        new Election(4, 1),
        true,
        true,
        true,
        LogNodeHealth.ABSENT,
        Holdings.NONE,
        Optional.of(new PledgeStatus(1, PledgeStatus.NOBODY, Set.of(), Map.of())),
        QuorumView.UNKNOWN);
  }
}
