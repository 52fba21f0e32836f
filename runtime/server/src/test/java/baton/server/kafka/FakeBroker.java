package baton.server.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.message.ApiMessageType.ListenerType;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.requests.ApiVersionsResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.requests.ResponseHeader;
import org.apache.kafka.common.utils.Utils;

/** Leads the only replica of the first stream, and leaves some kinds of request to the test. */
final class FakeBroker implements AutoCloseable {
  final CompletableFuture<Void> firstReset = new CompletableFuture<>();

  /** An answer pauses this long after each full kilobyte, as on a slow link. */
  volatile long millisPerKilobyte;

  private final ServerSocket server;
  private final Map<ApiKeys, Callable<ApiMessage>> answers;

  FakeBroker(ApiKeys kind, Callable<ApiMessage> answers) throws IOException {
    this(Map.of(kind, answers));
  }

  FakeBroker(Map<ApiKeys, Callable<ApiMessage>> answers) throws IOException {
    this.answers = answers;
    server = new ServerSocket(0, 10, InetAddress.getByName("127.0.0.1"));
    Thread.ofPlatform().daemon().start(this::acceptAll);
  }

  KafkaSettings settings() {
    return new KafkaSettings("127.0.0.1:" + server.getLocalPort(), "baton", new Properties());
  }

  Node node() {
    return new Node(0, "127.0.0.1", server.getLocalPort());
  }

  private void acceptAll() {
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
        if (body == null) {
          awaitEndOf(in);
          return;
        }
        byte[] bytes =
            Utils.toArray(
                RequestUtils.serialize(
                    header.data(), header.headerVersion(), body, request.apiVersion()));
        out.writeInt(bytes.length);
        for (int sent = 0; sent < bytes.length; sent += 1024) {
          Thread.sleep(sent > 0 ? millisPerKilobyte : 0);
          out.write(bytes, sent, Math.min(1024, bytes.length - sent));
        }
      }
    } catch (IOException closed) {
      // The client has gone.
    } catch (Exception e) {
      throw new AssertionError(e);
    }
  }

  /** After a request that gets no answer. */
  private void awaitEndOf(DataInputStream in) throws IOException {
    try {
      var _ = in.readAllBytes();
    } catch (SocketException reset) {
      firstReset.complete(null);
    }
  }

  private ApiMessage answer(RequestHeader request, int port) throws Exception {
    return switch (request.apiKey()) {
      case API_VERSIONS ->
          new ApiVersionsResponseData()
              .setApiKeys(ApiVersionsResponse.filterApis(ListenerType.BROKER, false, false));
      case METADATA -> metadata(port);
      default -> {
        assertThat(answers).containsKey(request.apiKey());
        yield answers.get(request.apiKey()).call();
      }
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

  @Override
  public void close() throws IOException {
    server.close();
  }
}
