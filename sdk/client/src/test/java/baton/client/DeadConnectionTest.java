package baton.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

class DeadConnectionTest {
  /** Empty settings, and then a 200 that ends the first stream. */
  private static final byte[] FIRST_FRAMES =
      HexFormat.of().parseHex("000000040000000000" + "00000101050000000188");

  private static final String REPLY =
      "[{\"id\":\"r\",\"status\":\"committed\",\"position\":1,\"time\":2,\"result\":7}]";

  @Test
  void aRetryLeavesAnHttp2ConnectionThatHasFallenSilent() throws Exception {
    try (ServerSocket balancer = new ServerSocket(0, 10, InetAddress.getLoopbackAddress());
        BatonClient client = BatonClient.connect("http://127.0.0.1:" + balancer.getLocalPort())) {
      balancer.setSoTimeout(40_000);
      var result =
          client.submit(
              Call.named("Shop", null, "count", ClientJson.MAPPER.createArrayNode()).withId("r"));
      try (Socket frozen = balancer.accept()) {
        assertThat(headOf(frozen)).contains("Upgrade: h2c");
        write(frozen, "HTTP/1.1 101 Switching\r\nConnection: Upgrade\r\nUpgrade: h2c\r\n\r\n");
        frozen.getOutputStream().write(FIRST_FRAMES);

        try (Socket fresh = balancer.accept()) {
          assertThat(headOf(fresh)).contains("POST /v1/batch HTTP/1.1");
          write(fresh, "HTTP/1.1 200 OK\r\nContent-Length: " + REPLY.length() + "\r\n\r\n" + REPLY);
          assertThat(result.join().asInt()).isEqualTo(7);
        }
      }
    }
  }

  private static List<String> headOf(Socket socket) throws IOException {
    var reader = new BufferedReader(new InputStreamReader(socket.getInputStream(), ISO_8859_1));
    return reader.lines().takeWhile(line -> !line.isEmpty()).toList();
  }

  private static void write(Socket socket, String text) throws IOException {
    socket.getOutputStream().write(text.getBytes(ISO_8859_1));
  }
}
