package baton.server.kafka;

import static org.assertj.core.api.Assertions.assertThatCode;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.HexFormat;
import java.util.Properties;
import org.apache.kafka.clients.admin.Admin;
import org.junit.jupiter.api.Test;

class ResponseLimitTest {
  /** Without the limit it would allocate 352 MB, and wait for them until its request timed out. */
  @Test
  void aClientHangsUpOnATlsAlert() throws IOException {
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      Properties patient = new Properties();
      patient.setProperty("request.timeout.ms", "600000");
      patient.setProperty("default.api.timeout.ms", "600000");
      Admin admin =
          Admin.create(
              new KafkaSettings("127.0.0.1:" + server.getLocalPort(), "baton", patient).forAdmin());
      try (Socket caller = server.accept()) {
        caller.setSoTimeout(30_000);
        caller.getOutputStream().write(HexFormat.of().parseHex("15030300"));
        assertThatCode(caller.getInputStream()::readAllBytes)
            .as("the wait for the end")
            .doesNotThrowAnyException();
      } finally {
        admin.close(Duration.ZERO);
      }
    }
  }
}
