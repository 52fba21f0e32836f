package baton.server.http;

import static baton.server.http.RawClient.get;
import static baton.server.http.RawClient.post;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.server.http.calls.HttpMetrics;
import baton.server.http.exchange.MemoryBudget;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SecurityTest extends ServerFixture {
  private static final String SAY = "/v1/call/Echo/say";

  /** A 409 is the test's backend declining a change, so the request was let in. */
  @ParameterizedTest
  @CsvSource(
      textBlock =
          """
          POST, /v1/call/Echo/fail,             401, 422, 403
          POST, /v1/batch,                      401, 400, 403
          GET,  /v1/requests/r,                 401, 404, 404
          GET,  /metrics,                       401, 403, 200
          GET,  /v1/admin/status,               401, 403, 200
          POST, /v1/admin/deploy?replaces=any,  401, 403, 409
          POST, /v1/admin/leave,                401, 403, 409
          GET,  /v1/admin/application,          401, 403, 200
          GET,  /v1/admin/entities/Door/d,      401, 403, 404
          GET,  /v1/openapi.json,               401, 200, 200
          GET,  /console/main.js,               200, 200, 200
          GET,  /console/..%2Fopenapi.json,     404, 404, 404
          GET,  /readyz,                        200, 200, 200
          """)
  void eachTokenOpensOnlyItsOwnRoutes(
      String method, String path, int stranger, int caller, int operator) throws IOException {
    Tokens tokens = tokens(List.of("old", "call"), List.of("admin"), List.of("watch"));
    start(tokens, Optional.empty(), HttpLimits.forThisMachine());

    for (String header : List.of("X: y", "Authorization: Bearer cal", "Authorization: call")) {
      assertThat(status(method, path, header)).isEqualTo(stranger);
    }
    assertThat(backend.submitted).hasValue(0);
    assertThat(status(method, path, "Authorization: Bearer call")).isEqualTo(caller);
    assertThat(status(method, path, "Authorization: bearer admin")).isEqualTo(operator);
    int monitor = path.equals("/metrics") ? 200 : stranger == 401 ? 403 : stranger;
    assertThat(status(method, path, "Authorization: Bearer watch")).isEqualTo(monitor);
  }

  /** A new route needs an admin token, unless it is added to one of these lists on purpose. */
  @Test
  void everyRouteOfTheRouterAsksForItsToken() throws IOException {
    List<String> open =
        List.of(
            "GET /healthz",
            "GET /readyz",
            "GET /startupz",
            "GET /",
            "GET /console",
            "GET /console/*",
            "POST /v1/webhooks/*"); // It asks for a signature instead.
    List<String> forCallers =
        List.of(
            "POST /v1/batch",
            "POST /v1/check",
            "POST /v1/call/*/*",
            "POST /v1/call/*/*/*",
            "POST /v1/requests",
            "POST /v1/notes/*",
            "GET /v1/requests/*",
            "GET /v1/runs/*/*",
            "GET /v1/watch/*/*",
            "GET /v1/watch/*/*/*",
            "GET /v1/openapi.json");
    start(
        tokens(List.of("call"), List.of("admin"), List.of("watch")),
        Optional.empty(),
        HttpLimits.forThisMachine());
    MemoryBudget budget = new MemoryBudget(0);
    var metrics = new HttpMetrics(new PrometheusMeterRegistry(PrometheusConfig.DEFAULT), budget);
    List<String> routes =
        new HttpRouter(HttpSettings.loopback(0), backend, budget, metrics).routeNames();

    assertThat(routes).containsAll(open).containsAll(forCallers).contains("POST /v1/admin/deploy");
    for (String route : routes.stream().filter(each -> !open.contains(each)).toList()) {
      String[] parts = route.replace('*', 'x').split(" ");
      assertThat(status(parts[0], parts[1], "Host: localhost")).as(route).isEqualTo(401);
      if (!forCallers.contains(route)) {
        assertThat(status(parts[0], parts[1], "Authorization: Bearer call"))
            .as(route)
            .isEqualTo(403);
      }
      if (!route.equals("GET /metrics")) {
        assertThat(status(parts[0], parts[1], "Authorization: Bearer watch"))
            .as(route)
            .isEqualTo(403);
      }
    }
    assertThat(backend.submitted).hasValue(0);
  }

  @Test
  void aCallTokenAloneLocksOperatorsOut() throws IOException {
    start(
        tokens(List.of("call"), List.of(), List.of()),
        Optional.empty(),
        HttpLimits.forThisMachine());
    assertThat(status("POST", "/v1/admin/deploy", "Authorization: Bearer ")).isEqualTo(401);
  }

  /** This connection is the worker's own user's, as that of a proxy would be. */
  @Test
  void withoutTokensEveryAdminRouteNeedsTheWorkersSecret() throws IOException {
    var refusal = connect().ask(post("/v1/admin/leave", ""));
    var here = new InetSocketAddress(InetAddress.getLoopbackAddress(), server.port());
    var elsewhere = new InetSocketAddress(InetAddress.getLoopbackAddress(), 1);
    MemoryBudget budget = new MemoryBudget(1 << 20, 1 << 20);
    var metrics = new HttpMetrics(new PrometheusMeterRegistry(PrometheusConfig.DEFAULT), budget);

    assertThat(refusal.body())
        .contains("\"tokenFile\":\"/data/baton-admin-token\"")
        .doesNotContain(secret.token());
    assertThat(new HttpRouter(HttpSettings.loopback(0), backend, budget, metrics).routeNames())
        .filteredOn(route -> route.contains(" /v1/admin/"))
        .hasSizeGreaterThan(15)
        .allSatisfy(
            route ->
                assertThat(status(route.split(" ", -1)[0], route.split(" ", -1)[1]))
                    .isEqualTo(401));
    assertThat(status("POST", "/v1/admin/leave", asOperator())).isEqualTo(409);
    assertThat(status("POST", "/v1/admin/leave", "Authorization: Bearer " + secret.tokenFor(here)))
        .isEqualTo(409);
    assertThat(
            status(
                "POST", "/v1/admin/leave", "Authorization: Bearer " + secret.tokenFor(elsewhere)))
        .isEqualTo(401);
  }

  @Test
  void aSwitchMustSayWhatItReplaces() throws IOException {
    assertThat(status("POST", "/v1/admin/deploy", asOperator())).isEqualTo(400);
    assertThat(status("POST", "/v1/admin/deploy?preview", asOperator())).isEqualTo(409);
    assertThat(status("POST", "/v1/admin/deploy?replaces=ab", asOperator())).isEqualTo(409);
  }

  @Test
  void aWebPageCannotUseAWorkerWithoutTokens() throws IOException {
    String local = "Host: localhost:80";
    assertThat(status("POST", "/v1/batch", local, "Origin: http://evil.test")).isEqualTo(403);
    assertThat(status("GET", "/v1/admin/status", "Host: evil.test")).isEqualTo(403);
    assertThat(status("GET", "/metrics", local, "Origin: http://localhost:80")).isEqualTo(200);
  }

  @Test
  void anAdminTokenAloneLeavesCallsGuardedAgainstWebPages() throws IOException {
    Tokens tokens = tokens(List.of(), List.of("admin"), List.of());
    start(tokens, Optional.empty(), HttpLimits.forThisMachine());
    String rebound = "Host: evil.test";

    assertThat(status("POST", SAY, "Host: localhost", "Origin: http://evil.test")).isEqualTo(403);
    assertThat(status("POST", SAY, rebound, "Origin: http://evil.test")).isEqualTo(403);
    assertThat(status("GET", "/v1/requests/r", rebound)).isEqualTo(403);
    assertThat(status("GET", "/v1/openapi.json", rebound)).isEqualTo(403);
    assertThat(backend.submitted).hasValue(0);
    assertThat(status("GET", "/v1/openapi.json", rebound, "Authorization: Bearer admin"))
        .isEqualTo(200);
    assertThat(status("POST", "/v1/call/Echo/fail", "Host: localhost")).isEqualTo(422);
  }

  @Test
  void tlsServesThoseWhoSpeakIt(@TempDir Path folder) throws Exception {
    SelfSigned identity = SelfSigned.in(folder);
    var swapped = new HttpSettings.Tls(identity.files().key(), identity.files().certificates());
    HttpLimits limits = HttpLimits.forThisMachine();
    assertThatThrownBy(() -> start(Tokens.NONE, Optional.of(swapped), limits))
        .hasMessageContaining("must be a PEM certificate");
    start(Tokens.NONE, Optional.of(identity.files()), limits);
    assertThat(registry.scrape()).contains("baton_certificate_renewal_seconds{file=");

    assertThatThrownBy(() -> connect().ask(post(SAY, "[\"a\"]"))).isInstanceOf(Exception.class);
    assertThat(backend.submitted).hasValue(0);
    try (var client = new RawClient(identity.sockets().createSocket("127.0.0.1", server.port()))) {
      assertThat(client.ask(post(SAY, "[\"a\"]", "Connection: close")).status()).isEqualTo(200);
    }
  }

  private int status(String method, String path, String... headers) throws IOException {
    return connect()
        .ask(method.equals("GET") ? get(path, headers) : post(path, "", headers))
        .status();
  }
}
