package baton.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.server.http.backend.CallGroup;
import io.netty.handler.codec.http2.Http2FrameTypes;
import java.io.EOFException;
import java.io.IOException;
import java.net.SocketException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(30)
class Http2Test extends ServerFixture {
  /** A prompt request must arrive within it too, even on a busy machine. */
  private static final Duration BRIEF = Duration.ofSeconds(2);

  private static final Duration LONG = Duration.ofMinutes(5);
  private static final String SAY = "/v1/call/Echo/say";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          /v1/call/Echo/say         | ["a"] | authorization: Bearer call  | 200
          /v1/call/Door/a%2Fb/knock | []    | authorization: Bearer call  | 200
          /v1/call/Echo/fail        | []    | authorization: Bearer call  | 422
          /v1/batch                 | [7,   | authorization: Bearer call  | 400
          /v1/nothing               | []    | authorization: Bearer call  | 404
          /v1/admin/deploy          | jar   | authorization: Bearer call  | 403
          /v1/admin/leave           | body  | authorization: Bearer admin | 413
          /v1/call/Echo/say         | ["a"] | authorization: Bearer admin | 403
          /v1/call/Echo/say         | ["a"] | x: y                        | 401
          """)
  void aRequestGetsWhatItGetsInHttp1(String path, String body, String header, int status)
      throws Exception {
    start(
        tokens(List.of("call"), List.of("admin"), List.of()),
        Optional.empty(),
        HttpLimits.forThisMachine());
    String id = "idempotency-key: r";
    RawClient.Answer answer = frames().ask("POST", path, body, header, id);

    assertThat(answer.status()).isEqualTo(status);
    assertThat(answer).isEqualTo(connect().ask(RawClient.post(path, body, header, id)));
  }

  @Test
  void theHeadIsLimitedAndAWebPageIsKeptOut() throws Exception {
    FrameClient client = frames();
    String[] many = IntStream.range(0, 101).mapToObj(i -> "h" + i + ": v").toArray(String[]::new);

    assertThat(client.ask("GET", "/" + "x".repeat(40_000), "").status()).isEqualTo(413);
    assertThat(client.ask("GET", "/healthz", "", many).status()).isEqualTo(413);
    assertThat(client.ask("GET", "/healthz", "", "h: " + "x".repeat(20_000)).status())
        .isEqualTo(413);
    assertThat(client.ask("GET", "/v1/admin/status", "", ":authority: evil.test").status())
        .isEqualTo(403);
    assertThat(
            client
                .ask("GET", "/v1/admin/status", "", "authorization: Bearer " + secret.token())
                .status())
        .isEqualTo(200);
    assertThat(client.ask("HEAD", "/healthz", "").body()).isEmpty();
  }

  @Test
  void aSlowCallHoldsUpNoOther() throws Exception {
    backend.keepsCallGroups = true;
    FrameClient client = frames();
    int slow = client.send("POST", SAY, "[\"slow\"]");
    int quick = client.send("POST", SAY, "[\"quick\"]");
    CallGroup first = backend.kept.take();

    EchoBackend.answer(backend.kept.take());
    assertThat(client.read(quick).body()).contains("quick");
    EchoBackend.answer(first);
    assertThat(client.read(slow).body()).contains("slow");
  }

  @Test
  void javasClientUpgradesWithItsFirstCallAndThenNeedsOneConnection() throws Exception {
    allowsH2cUpgrade = true;
    start(Tokens.NONE, Optional.empty(), HttpLimits.forThisMachine());
    String large = "x".repeat(1_000_000);
    try (HttpClient http = HttpClient.newHttpClient()) {
      assertThat(say(http, large).join().version()).isEqualTo(HttpClient.Version.HTTP_2);
      var largeCalls = IntStream.range(0, 5).mapToObj(_ -> say(http, large)).toList();
      largeCalls.forEach(call -> assertThat(call.join().body().contains(large)).isTrue());

      backend.keepsCallGroups = true;
      var calls = IntStream.range(0, 1_000).mapToObj(i -> say(http, "n" + i)).toList();
      while (backend.kept.size() < calls.size()) {
        Thread.sleep(10);
      }
      assertThat(gauge("baton.http.connections")).isEqualTo(1);
      backend.kept.forEach(EchoBackend::answer);
      for (int i = 0; i < calls.size(); i++) {
        assertThat(calls.get(i).join().body()).contains("\"n" + i + "\"");
      }
    }
  }

  @Test
  void tlsOffersIt(@TempDir Path folder) throws Exception {
    SelfSigned identity = SelfSigned.in(folder);
    start(Tokens.NONE, Optional.of(identity.files()), HttpLimits.forThisMachine());
    try (var socket = (SSLSocket) identity.sockets().createSocket("127.0.0.1", server.port())) {
      SSLParameters offer = socket.getSSLParameters();
      offer.setApplicationProtocols(new String[] {"h2", "http/1.1"});
      socket.setSSLParameters(offer);

      assertThat(new FrameClient(socket).ask("POST", SAY, "[\"a\"]").status()).isEqualTo(200);
      assertThat(socket.getApplicationProtocol()).isEqualTo("h2");
    }
  }

  @Test
  void streamsAreBoundedByMemoryAndFreeItWhenTheyEnd() throws Exception {
    start(Tokens.NONE, Optional.empty(), new HttpLimits(1, 10, 1 << 20, LONG, LONG));
    backend.keepsCallGroups = true;
    RawClient socket = connect();
    FrameClient client = new FrameClient(socket.socket);
    for (int i = 0; i < 1_100; i++) {
      client.send("POST", SAY, "[\"a\"]");
    }

    assertThat(client.ask("POST", SAY, "[\"a\"]").status()).isEqualTo(503);
    assertThat(backend.kept.size()).isBetween(500, 1_024);
    client.frame(Http2FrameTypes.RST_STREAM, 0, 1, new byte[4]);
    client.ask("GET", "/healthz", "");
    assertThat(backend.kept.take().isAwaited()).isFalse();
    assertThat(backend.kept.element().isAwaited()).isTrue();
    socket.close();
    while (gauge("baton.http.held") + gauge("baton.http.buffered") + gauge("baton.http.connections")
        > 0) {
      Thread.sleep(10);
    }
    assertThat(backend.kept).noneMatch(CallGroup::isAwaited);
  }

  @Test
  void aSlowRequestAndASilentWorkerAreAnswered() throws Exception {
    start(Tokens.NONE, Optional.empty(), new HttpLimits(1, 10, 1 << 20, BRIEF, BRIEF));
    backend.keepsCallGroups = true;
    FrameClient client = frames();

    assertThat(client.read(client.open("POST", SAY)).status()).isEqualTo(408);
    assertThat(backend.submitted).hasValue(0);
    assertThat(client.ask("POST", SAY, "[\"a\"]").status()).isEqualTo(503);
  }

  @Test
  void aClientThatTakesNoRepliesOrNeverEndsItsHeadersIsDropped() throws Exception {
    start(Tokens.NONE, Optional.empty(), new HttpLimits(1, 10, 64 << 20, BRIEF, LONG));
    FrameClient deaf = frames();
    for (int i = 0; i < 5; i++) {
      deaf.send("POST", SAY, "[\"" + "x".repeat(16_000) + "\"]");
    }
    FrameClient endless = frames();
    endless.frame(Http2FrameTypes.HEADERS, 0, 1, new byte[16_000]);

    assertDropped(deaf);
    assertDropped(endless);
  }

  @Test
  void unreadRepliesAreBoundedOverAllConnections() throws Exception {
    start(Tokens.NONE, Optional.empty(), new HttpLimits(1, 10, 1 << 20, LONG, LONG));
    List<FrameClient> clients = List.of(frames(), frames());
    for (FrameClient client : clients) {
      long before = backend.submitted.get();
      for (int i = 0; i < 32; i++) {
        client.send("POST", SAY, "[\"" + "x".repeat(16_000) + "\"]");
      }
      while (backend.submitted.get() < before + 32) {
        Thread.sleep(10);
      }
    }

    assertThat(clients.getFirst().read(63)).isEqualTo(FrameClient.RESET);
    assertThat(gauge("baton.http.buffered")).isLessThan(1 << 20);
  }

  @Test
  void aClientWithoutATokenGetsSixteenRequests() throws Exception {
    start(
        tokens(List.of("call"), List.of(), List.of()),
        Optional.empty(),
        new HttpLimits(1, 10, 1 << 20, BRIEF, LONG));
    FrameClient client = frames();
    for (int i = 0; i < 16; i++) {
      assertThat(client.ask("POST", SAY, "[\"a\"]").status()).isEqualTo(401);
    }

    assertDropped(client);
    assertThat(client.lastServedStream).isEqualTo(31);

    FrameClient hasty = frames();
    for (int i = 0; i < 50; i++) {
      hasty.open("POST", SAY);
    }
    assertDropped(hasty);
    assertThat(hasty.lastServedStream).as("the one that was under way is served too").isEqualTo(33);
  }

  @Test
  void oneThatShowsThatItReadsKeepsItsConnection() throws Exception {
    FrameClient client = frames();
    client.echoesPings = true;
    for (int i = 0; i < 100; i++) {
      assertThat(client.ask("GET", "/healthz", "").status()).isEqualTo(200);
    }
  }

  private static void assertDropped(FrameClient client) {
    assertThatThrownBy(() -> client.read(0))
        .isInstanceOfAny(EOFException.class, SocketException.class);
  }

  private FrameClient frames() throws IOException {
    return new FrameClient(connect().socket);
  }

  private double gauge(String name) {
    return registry.get(name).gauge().value();
  }

  private CompletableFuture<HttpResponse<String>> say(HttpClient http, String text) {
    return http.sendAsync(
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + server.port() + SAY))
            .POST(HttpRequest.BodyPublishers.ofString("[\"" + text + "\"]"))
            .build(),
        HttpResponse.BodyHandlers.ofString());
  }
}
