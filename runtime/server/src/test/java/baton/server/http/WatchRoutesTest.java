package baton.server.http;

import static baton.server.http.RawClient.get;
import static baton.server.http.RawClient.post;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import baton.engine.batch.SubmissionReply;
import baton.server.http.backend.CallGroup;
import baton.server.http.exchange.CallRights;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Each test plays the engine, and answers every read itself. */
@Timeout(120)
class WatchRoutesTest extends ServerFixture {
  private static final String SHOW = "/v1/watch/Meter/show";
  private static final String SHOP = "Authorization: Bearer shop";
  private static final int MAX_WATCHERS = 10;

  private final Tokens tokens = tokens(List.of("shop"), List.of(), List.of());
  private final HttpClient http = HttpClient.newHttpClient();
  private HttpClient.Version version = HttpClient.Version.HTTP_1_1;

  @BeforeEach
  void startSmall() throws IOException {
    allowsH2cUpgrade = true; // Java's client has no other way to HTTP/2 in the clear.
    Duration never = Duration.ofMinutes(10);
    start(tokens, Optional.empty(), new HttpLimits(1, 2 * MAX_WATCHERS, 64 << 20, never, never));
    backend.keepsCallGroups = true;
  }

  @AfterEach
  void closeClient() {
    http.shutdownNow();
  }

  @ParameterizedTest
  @EnumSource
  void onlyChangesAreSentAndNoneGoesBackInTime(HttpClient.Version spoken) throws Exception {
    version = spoken;
    BufferedReader events = watch(SHOW, 5, "1");
    answerRead(6, "1");
    answerRead(4, "0");
    backend.kept.take().retryRest();
    answerRead(7, "2");
    backend.kept.take().answer(0, reply(SubmissionReply.Status.READ_FAILED, 8, "{}"));
    answerRead(9, "2");

    assertThat(List.of(next(events), next(events), next(events), next(events)))
        .containsExactly(
            event(5, "1"), event(7, "2"), event(8, "{}").replace("result", "error"), event(9, "2"));
  }

  @Test
  void watchesOfOneCallShareEachReadHoweverTheyAreSpelt() throws Exception {
    BufferedReader byPosition = watch("/v1/watch/Meter/of?args=%5B%22a%22%5D", 1, "1");
    CallGroup shared = backend.kept.take();
    BufferedReader byName = watch("/v1/watch/Meter/of?args=%7B%22name%22:%22a%22%7D", 3, "3");
    shared.answer(0, reply(SubmissionReply.Status.READ, 2, "2"));
    answerRead(4, "4");

    assertThat(List.of(next(byPosition), next(byPosition), next(byPosition)))
        .containsExactly(event(1, "1"), event(2, "2"), event(4, "4"));
    assertThat(List.of(next(byName), next(byName))).containsExactly(event(3, "3"), event(4, "4"));
  }

  @Test
  void itsHeaderSaysHowExactTheArgumentsAre() throws Exception {
    backend.keepsCallGroups = false;

    assertThat(connect().ask(get(SHOW, SHOP, "Baton-Exact: described")).body())
        .contains("the description is missing");
  }

  @Test
  void aSemicolonInTheQueryIsText() throws Exception {
    BufferedReader events = watch("/v1/watch/Meter/of?args=%5B%22a;b%22%5D", 1, "1");

    assertThat(next(events)).isEqualTo(event(1, "1"));
  }

  @Test
  void watchersThatDoNotReadHoldUpNobodyAndAreEvictedAtTheBound() throws Exception {
    BufferedReader quick = watch(SHOW, 0, "0");
    assertThat(next(quick)).isEqualTo(event(0, "0"));
    List<RawClient> stuck = new ArrayList<>();
    for (int round = 1; round <= 4; round++) {
      String large = "\"" + ("" + round).repeat(15 << 20) + "\"";
      CallGroup shared = backend.kept.take();
      stuck.add(connect());
      stuck.getLast().send(get(SHOW, SHOP));
      answerRead(round, large);
      shared.answer(0, reply(SubmissionReply.Status.READ, round, "" + round));
      assertThat(next(quick)).isEqualTo(event(round, "" + round));
    }

    awaitMeter("baton.watch.evictions", 2);
    assertThat(stuck.getFirst().socket.getInputStream().readAllBytes().length).isLessThan(15 << 20);
    answerRead(5, "5");
    assertThat(next(quick)).isEqualTo(event(5, "5"));
  }

  @Test
  void aFullWorkerRefusesWatchesButNotCallsUntilOneLeaves() throws Exception {
    BufferedReader first = watch(SHOW, 1, "1");
    backend.kept.take();
    for (int i = 1; i < MAX_WATCHERS; i++) {
      assertThat(next(watch(SHOW, 1, "1"))).isEqualTo(event(1, "1"));
    }
    backend.keepsCallGroups = false;

    assertThat(connect().ask(get(SHOW, SHOP)).body()).contains("retry", "as many watchers");
    assertThat(connect().ask(post("/v1/call/Echo/say", "[\"a\"]", SHOP)).status()).isEqualTo(200);
    first.close();
    awaitMeter("baton.watch.watchers", MAX_WATCHERS - 1);
    backend.keepsCallGroups = true;
    assertThat(next(watch(SHOW, 2, "2"))).isEqualTo(event(2, "2"));
  }

  @ParameterizedTest
  @EnumSource
  void aTokenThatLosesTheWorkflowOrIsRevokedGetsNothingMore(HttpClient.Version spoken)
      throws Exception {
    version = spoken;
    BufferedReader narrowed = watch(SHOW, 1, "1");
    assertThat(next(narrowed)).isEqualTo(event(1, "1"));
    CallGroup underWay = backend.kept.take();
    tokens.replace(
        Tokens.Kind.CALL, List.of(new Tokens.Grant("shop", CallRights.only(Set.of("Meter.of")))));
    underWay.answer(0, reply(SubmissionReply.Status.READ, 2, "2"));

    assertThatIOException().isThrownBy(() -> next(narrowed));
    assertThat(connect().ask(get(SHOW, SHOP)).status()).isEqualTo(403);

    awaitMeter("baton.watch.watchers", 0);
    backend.kept.clear();
    BufferedReader quiet = watch("/v1/watch/Meter/of?args=%5Bnull%5D", 3, "3");
    assertThat(List.of(next(quiet), quiet.readLine())).containsExactly(event(3, "3"), "");
    tokens.replace(Tokens.Kind.CALL, List.of());
    assertThatIOException().isThrownBy(quiet::readLine);
  }

  @Test
  void aDeployEndsTheStream() throws Exception {
    BufferedReader events = watch(SHOW, 1, "1");
    assertThat(List.of(next(events), events.readLine())).containsExactly(event(1, "1"), "");
    backend.redeploy();

    assertThatIOException().isThrownBy(events::readLine);
  }

  @Test
  void aQuietStreamHasHeartbeatsAndEndsIfItsWorkerCannotRead() throws Exception {
    BufferedReader events = watch(SHOW, 1, "1");
    backend.isReady = false;

    assertThat(List.of(events.readLine(), events.readLine(), events.readLine()))
        .containsExactly(event(1, "1"), "", ":");
    assertThatIOException().isThrownBy(() -> next(events));
  }

  @Test
  void whatIsNoGoodReadIsRefusedAndNeverRuns() throws IOException {
    backend.keepsCallGroups = false;
    RawClient client = connect();

    assertThat(client.ask(get("/v1/watch/Door/d/knock", SHOP)).body())
        .contains("rejected", "not read-only");
    assertThat(client.ask(get("/v1/watch/Meter/gone", SHOP)).status()).isEqualTo(404);
    for (String query : List.of("args=[1]", "args=[", "args=%zz", "args=[\"é\"]", "name=a")) {
      assertThat(client.ask(get("/v1/watch/Meter/of?" + query, SHOP)).status())
          .as(query)
          .isEqualTo(400);
    }
    assertThat(backend.called).hasValue(0);
  }

  /** No other read may be due, since this answers the next one. */
  private BufferedReader watch(String path, long position, String result) throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + server.port() + path))
            .header("Authorization", "Bearer shop")
            .version(version)
            .build();
    var pending = http.sendAsync(request, HttpResponse.BodyHandlers.ofInputStream());
    answerRead(position, result);
    var response = pending.get();
    assertThat(response.version()).isEqualTo(version);
    assertThat(response.headers().firstValue("content-type")).hasValue("text/event-stream");
    return new BufferedReader(new InputStreamReader(response.body(), UTF_8));
  }

  private void answerRead(long position, String result) throws InterruptedException {
    backend.kept.take().answer(0, reply(SubmissionReply.Status.READ, position, result));
  }

  private void awaitMeter(String name, int value) throws InterruptedException {
    while (registry.get(name).meter().measure().iterator().next().getValue() != value) {
      Thread.sleep(10);
    }
  }

  private static SubmissionReply reply(SubmissionReply.Status status, long position, String body) {
    return new SubmissionReply(status, position, 99, body.getBytes(UTF_8));
  }

  private static String event(long position, String result) {
    return "data: {\"status\":\"read\",\"asOf\":%d,\"time\":99,\"result\":%s}"
        .formatted(position, result);
  }

  private static String next(BufferedReader events) throws IOException {
    String line = events.readLine();
    return line.startsWith("data:") ? line : next(events);
  }
}
