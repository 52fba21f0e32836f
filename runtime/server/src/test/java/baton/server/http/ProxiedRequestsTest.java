package baton.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ProxiedRequestsTest extends ServerFixture {
  private static final String FROM_A_CLIENT = "Connection: Upgrade, HTTP2-Settings";

  @Test
  void onlyARequestThatNamesBothHeadersAsHopByHopIsUpgraded() throws IOException {
    allowsH2cUpgrade = true;
    assertThat(statusOfUpgrade(FROM_A_CLIENT, "Accept: */*")).isEqualTo(101);
    assertThat(statusOfUpgrade("Connection: upgrade", "Accept: */*")).isEqualTo(200);
    assertThat(statusOfUpgrade("Connection: keep-alive", "Accept: */*")).isEqualTo(200);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Forwarded: for=192.0.2.1",
        "x-forwarded-for: 192.0.2.1",
        "X-Real-IP: 192.0.2.1",
        "Via: 1.1 edge"
      })
  void aForwardedRequestIsNeitherUpgradedNorLocal(String header) throws IOException {
    allowsH2cUpgrade = true;
    assertThat(statusOfUpgrade(FROM_A_CLIENT, header)).isEqualTo(200);
    assertThat(connect().ask(RawClient.get("/v1/admin/status", header)).status()).isEqualTo(403);
  }

  /** Nothing tells a client's request from that of a proxy which relays it and adds no header. */
  @Test
  void nothingIsUpgradedByDefault() throws IOException {
    assertThat(statusOfUpgrade(FROM_A_CLIENT, "Accept: */*")).isEqualTo(200);
  }

  private int statusOfUpgrade(String connection, String other) throws IOException {
    RawClient client = connect();
    client.send(
        RawClient.get("/healthz", connection, other, "Upgrade: h2c", "HTTP2-Settings: AAMAAABk"));
    byte[] start = client.socket.getInputStream().readNBytes("HTTP/1.1 200".length());
    return Integer.parseInt(
        new String(start, StandardCharsets.US_ASCII).substring("HTTP/1.1 ".length()));
  }
}
