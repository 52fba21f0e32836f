package baton.server.http;

import static baton.server.http.RawClient.get;
import static baton.server.http.RawClient.post;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.batch.SubmissionReply;
import baton.server.http.calls.HttpMetrics;
import baton.server.http.exchange.CallRights;
import baton.server.http.exchange.MemoryBudget;
import com.fasterxml.jackson.databind.JsonNode;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LimitedTokensTest extends ServerFixture {
  private static final String SAY = "/v1/call/Echo/say";
  private static final String SHOP = "Authorization: Bearer shop";

  private final Tokens tokens =
      new Tokens(
          Map.of(
              Tokens.Kind.CALL,
              List.of(
                  new Tokens.Grant(
                      "shop", CallRights.only(Set.of("Echo.say", "Door.knock", "runs/Trip")))),
              Tokens.Kind.FEED,
              List.of(new Tokens.Grant("feed", CallRights.ALL))));

  @BeforeEach
  void startWithTokens() throws IOException {
    start(tokens, Optional.empty(), HttpLimits.forThisMachine());
  }

  /** A new route is closed to these tokens, unless it is added here on purpose. */
  @Test
  void eachOpensOnlyTheRoutesThatEnforceItsLimits() throws IOException {
    assertThat(routesOpenedBy("Authorization: Bearer feed")).containsExactly("GET /v1/admin/feed");
    assertThat(routesOpenedBy(SHOP))
        .containsExactly("POST /v1/batch", "POST /v1/check", "GET /v1/openapi.json");
    assertThat(backend.called).hasValue(0);
  }

  @Test
  void onlyWhatIsListedCanBeCalledReadOrSeen() throws IOException {
    RawClient client = connect();

    assertThat(client.ask(post("/v1/call/Echo/fail", "", SHOP)).body())
        .contains("forbidden", "Echo.fail");
    assertThat(client.ask(post("/v1/call/Meter/show", "", SHOP)).status()).isEqualTo(403);
    assertThat(client.ask(get("/v1/runs/Door/d", SHOP)).status()).isEqualTo(403);
    assertThat(backend.submitted).hasValue(0);
    assertThat(client.ask(get("/v1/runs/Trip/t", SHOP)).body()).contains("no class of runs");
    assertThat(backend.called).hasValue(0);
    assertThat(client.ask(post(SAY, "[\"a\"]", SHOP)).status()).isEqualTo(200);
    assertThat(client.ask(post("/v1/call/Door/d/knock", "", SHOP)).status()).isEqualTo(200);
    assertThat(client.ask(get("/v1/openapi.json", SHOP)).body())
        .contains("Echo/say")
        .doesNotContain("Echo/buy", "Receipt");
  }

  @Test
  void eachEntryOfABatchIsJudgedByTheWorkflowThatWouldRun() throws IOException {
    String batch =
        """
        [{"id":"1","class":"Echo","method":"say","args":["a"]},
         {"id":"2","class":"Echo","method":"buy","args":["b",1,"e",2]},
         {"id":"3","class":"Echo","method":"say","args":["a"],"method":"fail"},
         {"id":"4","class":"Echo","method":"buy","args":["b",1,"e",2],"method":"say"},
         {"class":"Meter","method":"show"},
         {"id":"6","class":"Nobody","method":"say","args":[]}]
        """;
    JsonNode replies = connect().ask(post("/v1/batch", batch, SHOP)).json();

    assertThat(replies.valueStream().map(reply -> reply.at("/error/type").asText()))
        .containsExactly("", "forbidden", "forbidden", "malformed", "forbidden", "forbidden");
    assertThat(backend.called).hasValue(1);
    assertThat(connect().ask(post("/v1/check", batch, SHOP)).json()).hasSize(5);
  }

  @Test
  void aLookUpTellsOnlyTheHorizon() throws Exception {
    backend.keepsCallGroups = true;
    RawClient.Answer unknown = lookUp(SubmissionReply.Status.UNKNOWN);

    assertThat(unknown.status()).isEqualTo(403);
    assertThat(lookUp(SubmissionReply.Status.COMMITTED)).isEqualTo(unknown);
    assertThat(lookUp(SubmissionReply.Status.ABORTED)).isEqualTo(unknown);
    assertThat(lookUp(SubmissionReply.Status.EXPIRED).json().get("horizon").asLong()).isEqualTo(99);
  }

  @Test
  void aReplacementCountsOnOpenConnectionsAndNeverOpensTheWorker() throws IOException {
    RawClient client = connect();
    assertThat(client.ask(post(SAY, "[\"a\"]", SHOP)).status()).isEqualTo(200);

    tokens.replace(Tokens.Kind.CALL, List.of());
    tokens.replace(Tokens.Kind.FEED, List.of());

    assertThat(client.ask(post(SAY, "[\"a\"]", SHOP)).status()).isEqualTo(401);
    assertThat(client.ask(post(SAY, "[\"a\"]")).status()).isEqualTo(401);
    assertThat(client.ask(get("/v1/admin/status")).status()).isEqualTo(401);
  }

  private RawClient.Answer lookUp(SubmissionReply.Status found) throws Exception {
    RawClient client = connect();
    client.send(get("/v1/requests/r", SHOP));
    backend.kept.take().answer(0, new SubmissionReply(found, 7, 99, "\"secret\"".getBytes(UTF_8)));
    return client.read();
  }

  private List<String> routesOpenedBy(String header) throws IOException {
    MemoryBudget budget = new MemoryBudget(0);
    var metrics = new HttpMetrics(new PrometheusMeterRegistry(PrometheusConfig.DEFAULT), budget);
    List<String> opened = new ArrayList<>();
    for (String route :
        new HttpRouter(HttpSettings.loopback(0), backend, budget, metrics).routeNames()) {
      if (status(route, "X: y") == 401 && status(route, header) != 403) {
        opened.add(route);
      }
    }
    return opened;
  }

  private int status(String route, String header) throws IOException {
    String path = route.substring(route.indexOf('/')).replace('*', 'x');
    return connect()
        .ask(route.startsWith("GET") ? get(path, header) : post(path, "", header))
        .status();
  }
}
