package baton.lognode;

import static org.assertj.core.api.Assertions.assertThat;

import baton.server.kafka.status.Holdings;
import baton.server.kafka.status.LogNodeHealth;
import baton.server.kafka.status.LogNodePorts;
import baton.server.kafka.status.NodeStatus;
import baton.server.kafka.status.NodeStatus.Election;
import baton.server.kafka.status.PledgeStatus;
import baton.server.kafka.status.PledgeStatus.Receipt;
import baton.server.kafka.status.QuorumView;
import baton.server.kafka.status.RaftPosition;
import baton.server.kafka.status.StatusServer;
import baton.server.net.Address;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.common.requests.EndQuorumEpochRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.raft.RaftUtil;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** One real node on an empty disk. Its peers give only their statuses, so it can fetch nothing. */
@Tag("processes")
@Timeout(200)
class ResignationTest {
  private static final String CLUSTER_ID = new Uuid(1, 2).toString();
  private static final Election ELECTION = new Election(4, 1);

  private volatile long pledgeSerial;

  @Test
  void aNodeWithNoListOfVotersSurvivesTheControllersResignation(@TempDir Path folder)
      throws Exception {
    try (LogNodes nodes = new LogNodes(folder)) {
      for (int peer : List.of(1, 2)) {
        StatusServer.serve(
            LogNodePorts.status(nodes.address(peer)), Optional.empty(), this::serving);
      }
      nodes.start(0);
      for (NodeStatus own = nodes.status(0); !own.election().equals(ELECTION); Thread.sleep(100)) {
        pledgeSerial = own.pledge().orElseThrow().serial();
        resignTo(LogNodePorts.controller(nodes.address(0)));
        assertThat(nodes.output()).doesNotContain("Unknown leader endpoints");
        own = nodes.ask(0).orElse(own);
      }
    }
  }

  private NodeStatus serving() {
    Map<Integer, Receipt> release = Map.of(0, new Receipt(pledgeSerial, false));
    return new NodeStatus(
        CLUSTER_ID,
        new RaftPosition(4, 90),
        ELECTION,
        true,
        true,
        true,
        LogNodeHealth.ABSENT,
        Holdings.NONE,
        Optional.of(new PledgeStatus(1, PledgeStatus.NOBODY, Set.of(), release)),
        QuorumView.UNKNOWN);
  }

  /** Sends the request that Kafka's own leader builds. */
  private static void resignTo(Address controller) {
    var data =
        RaftUtil.singletonEndQuorumEpochRequest(
            Topic.CLUSTER_METADATA_TOPIC_PARTITION,
            CLUSTER_ID,
            ELECTION.epoch(),
            ELECTION.leader(),
            List.of());
    var request = new EndQuorumEpochRequest.Builder(data).build();
    var header = new RequestHeader(request.apiKey(), request.version(), "leader", 1);
    byte[] bytes = Utils.toArray(request.serializeWithHeader(header));
    try (Socket socket = new Socket(controller.host(), controller.port())) {
      socket.setSoTimeout(2_000);
      DataOutputStream out = new DataOutputStream(socket.getOutputStream());
      out.writeInt(bytes.length);
      out.write(bytes);
      socket.getInputStream().read();
    } catch (IOException notListening) {
      // The caller tries again.
    }
  }
}
