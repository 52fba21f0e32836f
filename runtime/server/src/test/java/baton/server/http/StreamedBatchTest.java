package baton.server.http;

import static baton.server.http.RawClient.get;
import static baton.server.http.RawClient.post;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.batch.SubmissionReply;
import baton.server.http.backend.CallGroup;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Iterator;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@Timeout(120)
class StreamedBatchTest extends ServerFixture {
  private static final String LINES = "application/x-ndjson";
  private static final String ACCEPT = "Accept: " + LINES + ", application/json";
  private static final Duration LONG = Duration.ofMinutes(5);

  @BeforeEach
  void keepCalls() {
    backend.keepsCallGroups = true;
  }

  @ParameterizedTest
  @EnumSource(HttpClient.Version.class)
  void eachCallIsAnsweredWhenItIsDone(HttpClient.Version version) throws Exception {
    allowsH2cUpgrade = true;
    start(Tokens.NONE, Optional.empty(), HttpLimits.forThisMachine());
    var request =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + server.port() + "/v1/batch"))
            .header("Accept", LINES)
            .POST(HttpRequest.BodyPublishers.ofString(batchOf(3)));
    try (HttpClient http = HttpClient.newBuilder().version(version).build()) {
      for (int round = 0; round < 2; round++) {
        var response = http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofLines());
        CallGroup calls = backend.kept.take();
        EchoBackend.answerOne(calls, 2);
        assertThat(response.get().version()).isEqualTo(version);
        assertThat(response.get().headers().firstValue("Content-Type")).hasValue(LINES);
        try (Stream<String> body = response.get().body()) {
          Iterator<String> lines = body.iterator();
          assertThat(lines.next()).isEqualTo(committed(2));
          calls.retry(0);
          assertThat(lines.next())
              .startsWith("{\"entry\":0,\"reply\":{\"id\":\"r0\",\"status\":\"retry\"");
          EchoBackend.answerOne(calls, 1);
          assertThat(lines.next()).isEqualTo(committed(1));
          assertThat(lines.hasNext()).isFalse();
        }
      }
      assertThat(registry.get("baton.http.connections").gauge().value()).isEqualTo(1);
    }
  }

  @Test
  void aRejectedEntryHasALineToo() throws Exception {
    RawClient client = connect();
    client.send(post("/v1/batch", "[7," + batchOf(2).substring(1), ACCEPT));
    CallGroup calls = backend.kept.take();
    EchoBackend.answerOne(calls, 1);

    assertThat(client.read().status()).isEqualTo(200);
    assertThat(client.readChunk()).startsWith("{\"entry\":2,\"reply\":{\"id\":\"r1\"");
    EchoBackend.answerOne(calls, 0);
    assertThat(client.readChunk().lines())
        .satisfiesExactly(
            line -> assertThat(line).startsWith("{\"entry\":0,\"reply\":{\"status\":\"rejected\""),
            line -> assertThat(line).startsWith("{\"entry\":1,\"reply\":{\"id\":\"r0\""));
    assertThat(client.readChunk()).isEmpty();
    assertThat(client.ask(get("/healthz")).status()).isEqualTo(200);
  }

  /** It may turn out to be the retry of a call that other code has read. */
  @Test
  void aConflictDoesNotGoAhead() throws Exception {
    RawClient client = connect();
    client.send(post("/v1/batch", batchOf(3), ACCEPT));
    CallGroup calls = backend.kept.take();
    calls.answer(0, new SubmissionReply(SubmissionReply.Status.CONFLICT, 1, 1, new byte[0]));
    EchoBackend.answerOne(calls, 1);
    client.read();

    assertThat(client.readChunk().lines()).containsExactly(committed(1));
    EchoBackend.answerOne(calls, 2);
    assertThat(client.readChunk()).contains("conflict", committed(2));
  }

  @Test
  void aPipelinedBatchWaitsForTheResponseBeforeIt() throws Exception {
    RawClient client = connect();
    client.send(post("/v1/call/Echo/say", "[\"first\"]") + post("/v1/batch", batchOf(2), ACCEPT));
    CallGroup first = backend.kept.take();
    CallGroup second = backend.kept.take();
    EchoBackend.answerOne(second, 1);
    EchoBackend.answer(first);

    assertThat(client.read().body()).contains("first");
    assertThat(client.read().headers()).containsEntry("transfer-encoding", "chunked");
    assertThat(client.readChunk().lines()).containsExactly(committed(1));
  }

  @Test
  void http10GetsAllLinesAtTheEnd() throws Exception {
    RawClient client = connect();
    client.send(post("/v1/batch", batchOf(2), ACCEPT).replace("HTTP/1.1", "HTTP/1.0"));
    CallGroup calls = backend.kept.take();
    EchoBackend.answerOne(calls, 1);
    connect().ask(get("/healthz"));
    EchoBackend.answerOne(calls, 0);

    assertThat(client.read().body().lines()).containsExactly(committed(0), committed(1));
  }

  @Test
  void aRefusalAfterAPartOnlyEndsTheBody() throws Exception {
    RawClient client = connect();
    String unknownRead = "[{\"class\":\"No\",\"method\":\"such\"},";
    client.send(post("/v1/batch", unknownRead + batchOf(2).substring(1), ACCEPT));
    CallGroup calls = backend.kept.take();
    EchoBackend.answerOne(calls, 0);
    client.read();
    client.readChunk();
    EchoBackend.answerOne(calls, 1);
    backend.kept.take().retryRest(); // The look-up that would show that its code is current.

    assertThat(client.readChunk()).isEmpty();
    assertThat(client.ask(get("/healthz")).status()).isEqualTo(200);
  }

  @Test
  void aClientThatDoesNotReadHoldsOnePartAndLosesNoReply() throws Exception {
    start(Tokens.NONE, Optional.empty(), new HttpLimits(1, 10, 256 << 20, LONG, LONG));
    int count = 4;
    byte[] result = ("\"" + "x".repeat(15 << 20) + "\"").getBytes(UTF_8);
    RawClient client = connect();
    client.send(post("/v1/batch", batchOf(count + 1), ACCEPT));
    CallGroup calls = backend.kept.take();
    for (int i = 0; i < count; i++) {
      calls.answer(i, new SubmissionReply(SubmissionReply.Status.COMMITTED, 1, 1, result));
    }
    client.read();

    RawClient other = connect();
    for (int look = 0; look < 10; look++) {
      other.ask(get("/healthz"));
      assertThat(registry.get("baton.http.buffered").gauge().value())
          .isLessThan(2.0 * result.length);
    }
    EchoBackend.answerOne(calls, count);
    assertThat(client.readChunk().lines().count() + client.readChunk().lines().count())
        .isEqualTo(count + 1);
  }

  private static String batchOf(int count) {
    return IntStream.range(0, count)
        .mapToObj(
            "{\"id\":\"r%1$d\",\"class\":\"Echo\",\"method\":\"say\",\"args\":[\"a\\n%1$d\"]}"
                ::formatted)
        .collect(joining(",", "[", "]"));
  }

  private static String committed(int entry) {
    return """
        {"entry":%1$d,"reply":{"id":"r%1$d","status":"committed","position":7,"time":99,\
        "result":"a\\u000a%1$d"}}"""
        .formatted(entry);
  }
}
