package baton.server.http;

import static baton.server.http.RawClient.get;
import static baton.server.http.RawClient.post;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.engine.cluster.code.DeployResult;
import baton.server.http.backend.CallGroup;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class HttpConnectionTest extends ServerFixture {
  /** A prompt request must arrive within it too, even on a busy machine. */
  private static final Duration BRIEF = Duration.ofSeconds(2);

  private static final Duration LONG = Duration.ofMinutes(5);
  private static final String SAY = "/v1/call/Echo/say";

  @Test
  void pipelinedRequestsRunTogetherAndAreAnsweredInOrder() throws Exception {
    backend.keepsCallGroups = true;
    RawClient client = connect();
    client.send(post(SAY, "[\"first\"]") + post(SAY, "[bad]") + post(SAY, "[\"third\"]"));
    client.socket.shutdownOutput();
    CallGroup first = backend.kept.take();
    CallGroup lookUpOfTheBad = backend.kept.take();
    EchoBackend.answer(backend.kept.take());
    EchoBackend.answer(lookUpOfTheBad);
    EchoBackend.answer(first);

    assertThat(client.read().body()).contains("first");
    assertThat(client.read().status()).isEqualTo(400);
    assertThat(client.read().body()).contains("third");
    assertThat(client.isHungUp()).isTrue();
  }

  @Test
  void theCallsOfAClientThatClosesItsSocketAreNoLongerAwaited() throws Exception {
    start(Tokens.NONE, Optional.empty(), new HttpLimits(1, 10, 1 << 20, LONG, LONG));
    backend.keepsCallGroups = true;
    RawClient client = connect();
    client.send(post(SAY, "[\"a\"]"));
    CallGroup calls = backend.kept.take();
    assertThat(calls.isAwaited()).isTrue();

    client.socket.close();

    while (calls.isAwaited()) {
      Thread.sleep(10); // The test's time limit fails it.
    }
  }

  @Test
  void aLongPipelineIsServedToItsEnd() throws Exception {
    RawClient client = connect();
    client.send(post(SAY, "[\"a\"]").repeat(1_000));
    for (int i = 0; i < 1_000; i++) {
      assertThat(client.read().status()).isEqualTo(200);
    }
  }

  /** Parsing would have found that it is not JSON. */
  @Test
  void aPostIsNotParsedIfTheRoomHasGoneWhileItWaitedForAParser() throws IOException {
    backend.looksWithRoom.set(1);

    assertThat(connect().ask(post("/v1/batch", "x".repeat(100_000))).status()).isEqualTo(503);
  }

  @Test
  void aRefusalNamesTheReasonThatWillLastLongest() throws IOException {
    backend.looksWithRoom.set(0);
    assertThat(connect().ask(post("/v1/batch", "[]")).body()).contains("overloaded");

    backend.isResting = true;
    assertThat(connect().ask(post("/v1/batch", "[]")).body()).contains("rests");

    backend.hasOutdatedCode = true;
    assertThat(connect().ask(post("/v1/batch", "[]")).body()).contains("baton deploy APP");
  }

  @Test
  void aRestingWorkerThatTakesCallsIsNotReadyOnlyForALoadBalancer() throws IOException {
    backend.isResting = true;

    assertThat(connect().ask(get("/readyz")).status()).isEqualTo(503);
    assertThat(connect().ask(get("/readyz?once")).status()).isEqualTo(200);
    assertThat(connect().ask(post("/v1/batch", "[]")).status()).isEqualTo(200);
  }

  @Test
  void aWorkerThatShedsLoadParsesOnlyThePostsThatAreShortOrHaveWaited() throws IOException {
    backend.shedsBelowMillis = 40;
    String longPost = "x".repeat(1_000);
    RawClient client = connect();

    assertThat(client.ask(post("/v1/batch", longPost)).status()).isEqualTo(503);
    assertThat(client.ask(post("/v1/batch", longPost, "Baton-Waited: 39")).status()).isEqualTo(503);
    assertThat(client.ask(post("/v1/batch", longPost, "Baton-Waited: 40")).status()).isEqualTo(400);
    assertThat(client.ask(post("/v1/batch", "[]")).status()).isEqualTo(200);
    assertThat(client.ask(post("/v1/batch", "[]", "Baton-Waited: -1")).body())
        .contains("Baton-Waited");
  }

  @Test
  void aBatchThatTheEngineRefusesGetsOne503() throws Exception {
    backend.keepsCallGroups = true;
    RawClient client = connect();
    String batch = "[{\"id\":\"a\",\"class\":\"Echo\",\"method\":\"fail\"}]";
    client.send(post("/v1/batch", batch, "Baton-Waited: 7"));
    CallGroup calls = backend.kept.take();
    calls.refuse();

    assertThat(calls.waitedMillis()).isEqualTo(7);
    assertThat(client.read().status()).isEqualTo(503);
  }

  @Test
  void chunkedBodiesAndContinueWork() throws IOException {
    RawClient client = connect();
    String head = "POST " + SAY + " HTTP/1.1\r\nExpect: 100-continue\r\n";

    assertThat(client.ask(head + "Transfer-Encoding: chunked\r\n\r\n").status()).isEqualTo(100);
    assertThat(client.ask("2\r\n[\"\r\n3\r\na\"]\r\n0\r\n\r\n").status()).isEqualTo(200);
    assertThat(client.ask(head + "Content-Length: 9999999999\r\n\r\n").status()).isEqualTo(413);
    assertThat(client.isHungUp()).isTrue();
  }

  @Test
  void whatIsNotHttpEndsTheConnection() throws IOException {
    RawClient garbage = connect();
    assertThat(garbage.ask("hello\r\n\r\n" + post(SAY, "[\"a\"]")).status()).isEqualTo(400);
    assertThat(garbage.isHungUp()).isTrue();
    assertThat(connect().ask(get("/" + "x".repeat(100_000))).status()).isEqualTo(413);
    assertThat(connect().ask(get("/healthz", "a: b\r\n".repeat(100) + "a: b")).status())
        .isEqualTo(413);
    assertThat(backend.submitted).hasValue(0);
  }

  @Test
  void slowClientsAreDropped() throws Exception {
    start(Tokens.NONE, Optional.empty(), new HttpLimits(1, 10, 1 << 20, BRIEF, LONG));
    RawClient idle = connect();
    idle.ask(get("/healthz"));
    RawClient slowBody = connect();
    RawClient slowHead = connect();
    slowBody.send(post(SAY, "[\"a\"]     ").strip());
    slowHead.send("POST " + SAY + " HTTP/1.1\r\nX-Slow: ");

    assertThatThrownBy(() -> trickle(slowHead)).isInstanceOf(IOException.class);
    assertThat(slowBody.read().status()).isEqualTo(408);
    assertThat(slowBody.isHungUp()).isTrue();
    assertThat(backend.submitted).hasValue(0);
    assertThat(idle.ask(get("/healthz")).status()).isEqualTo(200);
  }

  @Test
  void aSilentWorkerMeansRetry() throws IOException {
    start(Tokens.NONE, Optional.empty(), new HttpLimits(1, 10, 1 << 20, BRIEF, BRIEF));
    backend.keepsCallGroups = true;
    assertThat(connect().ask(post(SAY, "[\"a\"]")).status()).isEqualTo(503);
  }

  /** Its caller would ask again, and be refused for the very deploy that then takes effect. */
  @Test
  void aLongDeployIsAnsweredWhenItEnds() throws IOException {
    start(Tokens.NONE, Optional.empty(), new HttpLimits(1, 10, 1 << 20, BRIEF, BRIEF));
    backend.keepsCallGroups = true;
    backend.deployOutcome = new CompletableFuture<>();
    RawClient operator = connect();
    operator.send(post("/v1/admin/deploy?replaces=any", "jar", asOperator()));
    for (int i = 0; i < 2; i++) {
      assertThat(connect().ask(post(SAY, "[\"a\"]")).status()).isEqualTo(503);
    }

    backend.deployOutcome.complete(new DeployResult(List.of(), Optional.empty(), false, ""));

    assertThat(operator.read().status()).isEqualTo(200);
  }

  @Test
  void fullMemoryMeansRetryUntilItIsFreed() throws Exception {
    start(Tokens.NONE, Optional.empty(), new HttpLimits(1, 10, 1 << 20, LONG, LONG));
    backend.keepsCallGroups = true;
    String large = post(SAY, "[\"" + "x".repeat(400_000) + "\"]");
    RawClient first = connect();
    RawClient second = connect();
    first.send(large);
    CallGroup held = backend.kept.take();

    assertThat(second.ask(large).status()).isEqualTo(503);
    backend.keepsCallGroups = false;
    held.retryRest();
    first.read();
    assertThat(second.ask(large).status()).isEqualTo(200);
  }

  @Test
  void connectionsAreBounded() throws Exception {
    start(Tokens.NONE, Optional.empty(), new HttpLimits(1, 1, 1 << 20, LONG, LONG));
    backend.keepsCallGroups = true;
    RawClient idle = connect();
    assertThat(idle.ask(get("/healthz")).status()).isEqualTo(200);
    RawClient waiting = connect();
    assertThat(idle.isHungUp()).isTrue();
    waiting.send(post(SAY, "[\"a\"]"));
    CallGroup call = backend.kept.take();

    assertThat(connect().isHungUp()).isTrue();
    EchoBackend.answer(call);
    assertThat(waiting.read().status()).isEqualTo(200);
  }

  @Test
  void aConnectionThatWeEndedIsFreedWhetherOrNotItsClientCloses() throws Exception {
    start(Tokens.NONE, Optional.empty(), new HttpLimits(1, 10, 1 << 20, BRIEF, LONG));
    RawClient polite = connect();
    polite.ask(get("/healthz", "Connection: close"));
    polite.close();
    connect().ask("GET /healthz HTTP/1.0\r\n\r\n");

    while (registry.get("baton.http.connections").gauge().value() > 0) {
      Thread.sleep(10);
    }
  }

  @Test
  void aBatchThatCouldNeverFitIsTooLargeAndNotWorthARetry() throws IOException {
    start(Tokens.NONE, Optional.empty(), new HttpLimits(1, 10, 1 << 20, LONG, LONG));
    String entry = "{\"id\":\"i\",\"class\":\"Echo\",\"method\":\"say\",\"args\":[\"\"]}";
    String batch = "[" + (entry + ",").repeat(5_000) + entry + "]";

    assertThat(connect().ask(post("/v1/batch", batch)).status()).isEqualTo(413);
    assertThat(backend.submitted).hasValue(0);
  }

  @Test
  void aBatchThatALargerWorkerMayHaveRunIsNotRejected() throws IOException {
    start(Tokens.NONE, Optional.empty(), new HttpLimits(1, 10, 1 << 20, 64 << 20, LONG, LONG));
    String entry = "{\"id\":\"i\",\"class\":\"Echo\",\"method\":\"say\",\"args\":[\"\"]}";
    String batch = "[" + (entry + ",").repeat(5_000) + entry + "]";

    assertThat(connect().ask(post("/v1/batch", batch)).status()).isEqualTo(503);
    assertThat(backend.submitted).hasValue(0);
  }

  private static void trickle(RawClient client) throws IOException, InterruptedException {
    for (int i = 0; i < 2_000; i++) {
      client.send("x");
      Thread.sleep(20);
    }
  }
}
