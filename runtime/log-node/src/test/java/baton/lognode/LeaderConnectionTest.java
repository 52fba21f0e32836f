package baton.lognode;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.server.net.Address;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.FutureTask;
import kafka.server.BrokerBlockingSender;
import kafka.server.KafkaConfig;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.requests.ApiVersionsRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.requests.ResponseHeader;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.LogContext;
import org.apache.kafka.server.network.BrokerEndPoint;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class LeaderConnectionTest {
  private static final int ANSWER_MILLIS = 3_000;

  @TempDir Path folder;

  @Test
  void aSilentLeaderIsLeftAndASlowOneIsWaitedFor() throws Exception {
    try (ServerSocket leader = new ServerSocket(0, 2, InetAddress.getByName("127.0.0.1"))) {
      FutureTask<Void> answers =
          new FutureTask<>(
              () -> {
                try (Socket _ = leader.accept();
                    Socket second = leader.accept()) {
                  answerByteByByte(second);
                }
                return null;
              });
      Thread.ofPlatform().daemon().start(answers);
      LeaderConnection connection = connectTo(leader.getLocalPort());
      try {
        var request = new ApiVersionsRequest.Builder();
        assertThatThrownBy(() -> connection.sendRequest(request)).isInstanceOf(IOException.class);
        assertThat(connection.sendRequest(request).hasResponse()).isTrue();
      } finally {
        connection.close();
      }
      answers.get();
    }
  }

  private LeaderConnection connectTo(int port) {
    List<Address> nodes = List.of(Address.loopback(1), Address.loopback(4), Address.loopback(7));
    var config =
        KafkaConfig.fromProps(
            new LogNodeSettings(nodes, 0, folder, new Properties()).forKafka(), false);
    var leader = new BrokerEndPoint(1, "127.0.0.1", port);
    return new LeaderConnection(
        config.replicaSocketTimeoutMs(),
        metrics ->
            new BrokerBlockingSender(
                leader, config, metrics, Time.SYSTEM, 0, "follower", new LogContext()));
  }

  private static void answerByteByByte(Socket socket) throws IOException, InterruptedException {
    var in = new DataInputStream(socket.getInputStream());
    var out = new DataOutputStream(socket.getOutputStream());
    RequestHeader request = RequestHeader.parse(ByteBuffer.wrap(in.readNBytes(in.readInt())));
    ResponseHeader header = request.toResponseHeader();
    byte[] answer =
        Utils.toArray(
            RequestUtils.serialize(
                header.data(),
                header.headerVersion(),
                new ApiVersionsResponseData(),
                request.apiVersion()));
    socket.setTcpNoDelay(true);
    out.writeInt(answer.length);
    for (byte each : answer) {
      Thread.sleep(ANSWER_MILLIS / answer.length);
      out.write(each);
    }
    in.readAllBytes();
  }
}
