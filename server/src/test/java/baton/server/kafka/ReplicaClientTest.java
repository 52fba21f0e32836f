package baton.server.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.cluster.port.LogUnavailable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.common.message.ApiMessageType.ListenerType;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsTopicResponse;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.requests.ApiVersionsResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.requests.ResponseHeader;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Against a fake broker, which has just come to lead the only replica of a stream. */
@Timeout(60)
class ReplicaClientTest {
  private static final long END = 446;

  /** Its first answer was read just before a follower's fetch, and checked just after. */
  private final AtomicLong nextEnd = new AtomicLong(END - 1);

  @Test
  void aNewLeadersFirstEndIsNotBelieved() throws IOException {
    try (ServerSocket server = new ServerSocket(0, 10, InetAddress.getByName("127.0.0.1"));
        ReplicaClient client =
            new ReplicaClient(
                new KafkaSettings(
                    "127.0.0.1:" + server.getLocalPort(), "baton", new Properties()))) {
      Thread.ofPlatform().daemon().start(() -> acceptAll(server));
      assertThat(patientEnd(client)).isEqualTo(END);
    }
  }

  private static long patientEnd(ReplicaClient client) {
    while (!Thread.interrupted()) {
      try {
        return client.trueEnd(0);
      } catch (LogUnavailable slowMachine) {
        // The test's timeout ends this.
      }
    }
    throw new AssertionError("The fake broker never answered.");
  }

  private void acceptAll(ServerSocket server) {
    try {
      while (true) {
        Socket socket = server.accept();
        Thread.ofPlatform().daemon().start(() -> answerAll(socket));
      }
    } catch (IOException closed) {
      // The test is over.
    }
  }

  private void answerAll(Socket socket) {
    try (socket) {
      var in = new DataInputStream(socket.getInputStream());
      var out = new DataOutputStream(socket.getOutputStream());
      while (true) {
        RequestHeader request = RequestHeader.parse(ByteBuffer.wrap(in.readNBytes(in.readInt())));
        ResponseHeader header = request.toResponseHeader();
        ApiMessage body = answer(request, socket.getLocalPort());
        byte[] bytes =
            Utils.toArray(
                RequestUtils.serialize(
                    header.data(), header.headerVersion(), body, request.apiVersion()));
        out.writeInt(bytes.length);
        out.write(bytes);
      }
    } catch (IOException closed) {
      // The client has gone.
    }
  }

  private ApiMessage answer(RequestHeader request, int port) {
    return switch (request.apiKey()) {
      case API_VERSIONS ->
          new ApiVersionsResponseData()
              .setApiKeys(ApiVersionsResponse.filterApis(ListenerType.BROKER, false, false));
      case METADATA -> metadata(port);
      case LIST_OFFSETS -> {
        var end = new ListOffsetsPartitionResponse().setOffset(nextEnd.getAndSet(END));
        var topic = new ListOffsetsTopicResponse().setName("baton").setPartitions(List.of(end));
        yield new ListOffsetsResponseData().setTopics(List.of(topic));
      }
      default -> throw new AssertionError(request);
    };
  }

  private static MetadataResponseData metadata(int port) {
    var stream = new MetadataResponsePartition().setLeaderEpoch(54).setReplicaNodes(List.of(0));
    MetadataResponseData metadata = new MetadataResponseData();
    metadata.brokers().add(new MetadataResponseBroker().setHost("127.0.0.1").setPort(port));
    metadata
        .topics()
        .add(new MetadataResponseTopic().setName("baton").setPartitions(List.of(stream)));
    return metadata;
  }
}
