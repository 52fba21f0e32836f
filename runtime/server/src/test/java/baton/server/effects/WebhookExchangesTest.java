package baton.server.effects;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.cluster.port.EffectReceivers;
import baton.engine.cluster.port.EffectReceivers.Accepted;
import baton.engine.cluster.port.EffectReceivers.Response;
import baton.engine.state.StateKey;
import baton.server.spans.Spans;
import baton.steps.PendingEffect;
import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class WebhookExchangesTest {
  private static final String ANSWER = "{\"name\":\"Zoë Müller\"}";

  private final BlockingQueue<Runnable> workerTasks = new LinkedBlockingQueue<>();
  private final List<Headers> requests = new CopyOnWriteArrayList<>();
  private HttpServer provider;
  private EffectReceivers receivers;

  @BeforeEach
  void start() throws IOException {
    provider = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    provider.start();
    aimAt(provider.getAddress().getPort());
  }

  private void aimAt(int port) {
    Destination destination =
        new Destination(
            URI.create("http://127.0.0.1:" + port),
            Map.of(
                "Request-Id",
                "shop-{idempotencyKey}",
                "X-Api-Key",
                "sk_live_0123456789/abcdefghij",
                "Authorization",
                "Basic YW5uOmh1bnRlcjItaHVudGVyMg==",
                "Shop-Account",
                "acct_0123456789012345678901234",
                "X-Auth-Email",
                "ops@kestrel-tickets.example",
                "Shop-Version",
                "2027-01-10"),
            true,
            Set.of(402),
            EffectReceivers.Allowance.UNLIMITED);
    receivers =
        new Webhooks(Map.of("Charge", destination), List.of(), Webhooks.USUAL_TIMEOUT)
            .answeringOn(workerTasks::add, Spans.NONE);
  }

  @AfterEach
  void stop() {
    provider.stop(0);
  }

  @ParameterizedTest
  @CsvSource({
    "application/json, UTF-8",
    "application/json; charset=utf8mb4, UTF-8",
    "application/json; charset=ISO-8859-1, ISO-8859-1",
    "text/json;Charset=\"windows-1252\"; v=2, windows-1252",
    "application/json; charset=utf-16, x-UTF-16LE-BOM"
  })
  void aBodyIsDecodedByItsDeclaredCharset(String type, String charset) throws Exception {
    respondWith(200, "Content-Type", type, ANSWER.getBytes(charset));

    assertThat(post(1)).containsExactly(new Accepted(200, ANSWER));
  }

  @ParameterizedTest
  @CsvSource({
    "200, Content-Type, application/json, not UTF-8",
    "402, Content-Type, application/json; charset=us-ascii, not US-ASCII",
    "200, Content-Type, application/json; charset=runes, not UTF-8",
    "402, Content-Encoding, gzip, Content-Encoding"
  })
  void aBodyThatCannotBeDecodedSaysWhy(int status, String header, String value, String cause)
      throws Exception {
    respondWith(status, header, value, ANSWER.getBytes(ISO_8859_1));

    assertThat(((Accepted) post(1).getFirst()).bodyFault()).contains(cause);
  }

  @ParameterizedTest
  @CsvSource({"{\"note\":\"payé\"}, true", "{\"prénom\" :\"Ann\"}, false", "\"payé\", false"})
  void onlyAnObjectWhoseNamesAreLegibleMayStillAnswer(String body, boolean mayAnswer)
      throws Exception {
    respondWith(200, "Content-Type", "application/json", body.getBytes(ISO_8859_1));

    assertThat(((Accepted) post(1).getFirst()).isFaultInValues()).isEqualTo(mayAnswer);
  }

  @Test
  void theStatusOfAnIllegibleErrorPageStillCounts() throws Exception {
    respondWith(402, "Content-Type", "text/html", "<p>Refusé".getBytes(ISO_8859_1));

    assertThat(post(1)).containsExactly(new Accepted(402, ""));
  }

  @Test
  void aCompressedRefusalIsNoErrorPageThoughItBeginsWithALetter() throws Exception {
    respondWith(402, "Content-Encoding", "deflate", new byte[] {'x', (byte) 0x9c, 3, 0});

    assertThat(((Accepted) post(1).getFirst()).bodyFault()).contains("Content-Encoding");
  }

  @Test
  void theStatusOfAnOverlongResponseStillCounts() throws Exception {
    respondWith(200, "Content-Type", "text/html", new byte[300_000]);

    assertThat(post(1).getFirst())
        .isInstanceOfSatisfying(
            Accepted.class, answer -> assertThat(answer.bodyFault()).isNotNull());
  }

  @Test
  void anOverlongErrorPageIsIgnoredLikeAShortOne() throws Exception {
    respondWith(402, "Content-Type", "text/html", "<p>".repeat(100_000).getBytes(ISO_8859_1));

    assertThat(post(1)).containsExactly(new Accepted(402, ""));
  }

  @Test
  void jsonThatIsCutShortIsNoErrorPageWhateverItsType() throws Exception {
    respondWith(402, "Content-Type", "text/html", ANSWER.repeat(20_000).getBytes(ISO_8859_1));

    assertThat(((Accepted) post(1).getFirst()).bodyFault()).isNotNull();
  }

  @Test
  void theRetryAfterOfAnOverlongResponseStillCounts() throws Exception {
    respondWith(429, "Retry-After", "7", new byte[300_000]);

    assertThat(((EffectReceivers.Failed) post(1).getFirst()).retryAfterMillis()).isEqualTo(7_000);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"Content-Length: 2\r\n\r\nok", "Transfer-Encoding: chunked\r\n\r\n0\r\n\r\n"})
  void a204CountsThoughItHasABody(String end) throws Exception {
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      aimAt(server.getLocalPort());
      FutureTask<List<Response>> responses = new FutureTask<>(() -> post(1));
      Thread.ofVirtual().start(responses);
      try (Socket socket = server.accept()) {
        assertThat(socket.getInputStream().read()).isEqualTo('P');
        socket.getOutputStream().write(("HTTP/1.1 204 No Content\r\n" + end).getBytes(ISO_8859_1));

        assertThat(responses.get()).containsExactly(new Accepted(204, ""));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"HTTP/1.1 200", "HTTP/1.1 200 OK\r\nContent-Type: text/plain\r\n"})
  void aResponseThatBreaksOffInItsHeadIsNone(String head) throws Exception {
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      aimAt(server.getLocalPort());
      FutureTask<List<Response>> responses = new FutureTask<>(() -> post(1));
      Thread.ofVirtual().start(responses);
      try (Socket socket = server.accept()) {
        assertThat(socket.getInputStream().read()).isEqualTo('P');
        socket.getOutputStream().write(head.getBytes(ISO_8859_1));
        socket.shutdownOutput();

        assertThat(responses.get().getFirst()).isInstanceOf(EffectReceivers.Failed.class);
      }
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"m":"bad sk_live_0123456789/abcdefghij","n":1.50} | {"m":"bad [secret]","n":1.50}
          {"m":["sk_live_\\u0030123456789\\/abcdefghij…"]}   | {"m":["[secret]…"]}
          {"link":"?token=sk_live_0123456789/another","to":"ops@kestrel-tickets.example"} |
          {"hunter2-hunter2":"YW5uOmh1bnRlcjItaHVudGVyMg=="} | {"[secret]":"[secret]"}
          no key sk_live_0123456789/abcdefghij               | no key [secret]
          { "on": "2027-01-10", "to": "acct_0123456789012345678901234", "m": "sk_live_…\\n" } |
          """)
  void anAnswerLosesItsCredentialsAndNothingElse(String body, String shown) throws Exception {
    respondWith(402, "Content-Type", "application/json", body.getBytes(StandardCharsets.UTF_8));

    assertThat(post(1)).containsExactly(new Accepted(402, shown == null ? body : shown));
  }

  @Test
  void theKeyIsFilledInWithinAHeader() throws Exception {
    respondWith(200, "Content-Type", "text/plain", new byte[0]);
    post(1);

    assertThat(requests.getFirst().get("Request-Id")).containsExactly("shop-e1");
  }

  @Test
  void anEffectWhoseCallIsOpenIsNotPostedBesideIt() throws Exception {
    respondWith(200, "Content-Type", "text/plain", new byte[0]);

    assertThat(post(2)).containsExactly(new Accepted(200, ""), new Accepted(200, ""));
    assertThat(requests).hasSize(1);
    post(1);
    assertThat(requests).hasSize(2);
  }

  private List<Response> post(int times) throws InterruptedException {
    List<Response> responses = new ArrayList<>();
    for (int i = 0; i < times; i++) {
      receivers.post(
          new StateKey("Order", "o"), new PendingEffect("e1", "Charge", "{}"), responses::add);
    }
    while (responses.size() < times) {
      workerTasks.take().run();
    }
    return responses;
  }

  private void respondWith(int status, String header, String value, byte[] body) {
    provider.createContext(
        "/",
        exchange -> {
          try (exchange) {
            requests.add(exchange.getRequestHeaders());
            exchange.getResponseHeaders().add(header, value);
            exchange.sendResponseHeaders(status, 0);
            exchange.getResponseBody().write(body);
          }
        });
  }
}
