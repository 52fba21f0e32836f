package baton.server.http;

import static baton.server.http.RawClient.get;
import static baton.server.http.RawClient.post;
import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.cluster.code.DeployResult;
import baton.server.http.exchange.Response;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No answer rests on a token, a version of the code or a cached response that is out of date. */
@Timeout(120)
class StaleAnswersTest extends ServerFixture {
  @Test
  void aTokenThatIsRevokedBeforeTheBodyEndsRunsNothing() throws Exception {
    Tokens tokens = tokens(List.of("call"), List.of(), List.of());
    start(tokens, Optional.empty(), HttpLimits.forThisMachine());
    RawClient client = connect();
    String request =
        post("/v1/call/Echo/say", "[\"a\"]", "Authorization: Bearer call", "Expect: 100-continue");
    client.send(request.substring(0, request.length() - 1));
    client.socket.getInputStream().skipNBytes("HTTP/1.1 100 Continue\r\n\r\n".length());

    tokens.replace(Tokens.Kind.CALL, List.of());

    assertThat(client.ask("]").status()).isEqualTo(401);
    assertThat(backend.submitted).hasValue(0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"/v1/batch", "/v1/check", "/v1/runs/Loan/l"})
  void aWorkerThatCannotConfirmItsCodeDoesNotSayUnknown(String path) throws Exception {
    String request =
        path.contains("runs")
            ? get(path)
            : post(path, "[{\"class\":\"Loan\",\"method\":\"rate\"}]");
    assertThat(connect().ask(request).body()).contains("there is no");

    backend.isReady = false;

    assertThat(connect().ask(request).status()).isEqualTo(503);
  }

  @Test
  void norDoesItSayThatItsCodeRunsAlready() throws Exception {
    backend.deployOutcome =
        CompletableFuture.completedFuture(new DeployResult(List.of(), Optional.empty(), true, "a"));
    assertThat(connect().ask(post("/v1/admin/deploy?replaces=any", "jar", asOperator())).body())
        .contains("already");

    backend.isReady = false;

    assertThat(connect().ask(post("/v1/admin/deploy?replaces=any", "jar", asOperator())).status())
        .isEqualTo(503);
  }

  @Test
  void noCacheMayKeepALookUp() throws Exception {
    assertThat(connect().ask(get("/v1/requests/r")).headers())
        .containsEntry("cache-control", "no-store");
  }

  @Test
  void noProxyMayHoldAStreamBack() {
    Map<String, String> headers = new HashMap<>();
    Response.streaming("text/plain", _ -> {})
        .forEachHeader((name, value) -> headers.put(name.toString(), value.toString()));

    assertThat(headers)
        .containsEntry("x-accel-buffering", "no")
        .containsEntry("cache-control", "no-store, no-transform");
  }
}
