package baton.cli.users;

import static baton.cli.users.NodeProjects.require;
import static org.assertj.core.api.Assertions.assertThat;

import baton.cli.Await;
import baton.cli.FreePorts;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Kestrel sells by card to signed-in buyers, on a cluster with no gateway, against its mocks. */
@Tag("processes")
@Timeout(900)
class CardSaleTest {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final String API_KEY = "sk_test_" + "k".repeat(24);
  private static final String WEBHOOK_SECRET = "whsec_" + "w".repeat(24);
  private static final String ODD_CARD = "tok&amount=1 é/../?#";
  private static final int BUYER_COUNT = 20;

  /** The mocks have ports that a small cluster leaves free. */
  private static final int ISSUER_OFFSET = 300;

  private static final int PROVIDER_OFFSET = 301;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  private final int port = FreePorts.run(1_000);
  private final String issuer = "http://127.0.0.1:" + (port + ISSUER_OFFSET);
  private final String provider = "http://127.0.0.1:" + (port + PROVIDER_OFFSET);
  private final HttpClient http = HttpClient.newHttpClient();
  private Terminal terminal;

  @AfterEach
  void stop() throws IOException {
    if (terminal != null) {
      terminal.run("baton cluster down --dir cluster; baton cluster down --dir copy");
      terminal.close();
    }
    http.close();
  }

  @Test
  void aPurchaseItsWebhookAndItsRefundEachHappenOnceThroughKills() throws Exception {
    start();
    List<String> tokens =
        IntStream.range(0, BUYER_COUNT).mapToObj(i -> tokenOf("buyer" + i)).toList();
    String ada = tokens.get(0);
    String bob = tokens.get(1);

    assertThat(buy(ada, "sale", ODD_CARD).statusCode()).isEqualTo(200);
    Await.until(() -> require(terminal, "baton pending").contains("no receiver"));
    assertThat(send(bob, "/v1/runs/CardSale/sale", null, null).statusCode()).isEqualTo(404);
    assertThat(send(bob, "/v1/requests/sale", null, null).statusCode()).isEqualTo(404);
    assertThat(send(bob, "/v1/call/Setup/event", "e", "[\"x\",1]").statusCode()).isEqualTo(404);
    setTheProviders();
    JsonNode tickets = outcomeOf(ada, "sale");
    assertThat(tickets.at("/hold/cents").asLong()).isEqualTo(28_000);
    assertThat(tickets.path("sale").asText())
        .isEqualTo(require(terminal, "baton user-id buyer0 sale"));

    require(terminal, "kill $issuer");
    for (int i = 1; i < BUYER_COUNT; i++) {
      assertThat(buy(tokens.get(i), "sale", i == 1 ? "bad" : i == 2 ? "late" : "tok").statusCode())
          .isEqualTo(200);
      if (i == BUYER_COUNT / 2) {
        require(terminal, "kill -9 " + pidOf("worker-0"));
      }
    }
    for (int i = 1; i < BUYER_COUNT; i++) {
      assertThat(outcomeOf(tokens.get(i), "sale").isObject()).isEqualTo(i > 2);
    }

    // The receivers outlast every worker, and so do the keys of an issuer that is down.
    require(terminal, "baton cluster down --dir cluster && " + up("cluster"));
    String refund = "/v1/call/CardSale/" + tickets.path("sale").asText() + "/refund";
    assertThat(send(bob, refund, "r1", "[]").statusCode()).isEqualTo(422);
    assertThat(send(ada, refund, "r1", "[]").statusCode()).isEqualTo(200);
    assertThat(send(ada, refund, "r2", "[]").statusCode()).isEqualTo(422);
    Await.until(() -> books().path(0).path("refunds").asInt() > 0);
    Await.until(
        () -> books().valueStream().allMatch(each -> each.path("webhooksTaken").asInt() == 2));

    assertThat(books()).hasSize(BUYER_COUNT - 1);
    assertThat(books().path(0).path("card").asText()).isEqualTo(ODD_CARD);
    assertThat(books().valueStream().mapToInt(each -> each.path("refunds").asInt()).sum()).isOne();
    assertThat(require(terminal, "baton call Event/gala.availability"))
        .isEqualTo("" + (500 - 2 * (BUYER_COUNT - 3)));
    assertThat(
            terminal.run("grep -rlF -e %s -e %s cluster".formatted(API_KEY, WEBHOOK_SECRET)).text())
        .isEmpty();

    aCopyUsesNoReceiverOfTheOriginal(ada);
  }

  private void aCopyUsesNoReceiverOfTheOriginal(String token) throws Exception {
    require(terminal, "baton cluster down --dir cluster && cp -a cluster copy && " + up("copy"));

    assertThat(buy(token, "staging", "tok").statusCode()).isEqualTo(200);

    Await.until(() -> require(terminal, "baton pending").contains("no receiver"));
    assertThat(require(terminal, "baton effect list")).contains("this folder is a copy");
    assertThat(books()).hasSize(BUYER_COUNT - 1);
  }

  private void start() throws Exception {
    terminal = NodeProjects.copyTo(folder);
    Map<String, String> files =
        Map.of(
            "call-token",
            "c".repeat(32),
            "admin-token",
            "a".repeat(32),
            "provider-headers",
            "Authorization: Bearer " + API_KEY,
            "webhook-secret",
            WEBHOOK_SECRET);
    for (var file : files.entrySet()) {
      Files.writeString(folder.resolve(file.getKey()), file.getValue());
    }
    String webhookUrls = urlsOfWorkers("/v1/webhooks/payments", " ");
    require(terminal, "export BATON_URL=" + urlsOfWorkers("", ","));
    require(terminal, "export BATON_CALL_TOKEN=$(<call-token) BATON_ADMIN_TOKEN=$(<admin-token)");
    require(
        terminal,
        "node examples/kestrel/mocks/issuer.mjs %d >issuer.log & issuer=$!"
            .formatted(port + ISSUER_OFFSET));
    require(
        terminal,
        "node examples/kestrel/mocks/provider.mjs %d %s %s %s >provider.log &"
            .formatted(port + PROVIDER_OFFSET, API_KEY, WEBHOOK_SECRET, webhookUrls));
    Await.until(() -> terminal.run("test -s issuer.log -a -s provider.log").status() == 0);
    require(terminal, up("cluster"));
    require(terminal, "baton call Setup.event gala 1 && baton call Setup.sections gala 0 1");
  }

  private String up(String name) {
    return ("baton cluster up examples/kestrel/src/main/java --dir %s --workers 3 --worker-memory 400 --port %d"
            + " -- --oidc-issuer %s --oidc-audience kestrel")
        .formatted(name, port, issuer);
  }

  private void setTheProviders() throws Exception {
    String flags = " " + provider + "/v1 --headers-file provider-headers";
    assertThat(require(terminal, "baton effect list")).contains("Pay\tno receiver");
    assertThat(terminal.run("baton effect set Pay --rate fast" + flags).text())
        .contains("--rate for Pay must be");
    assertThat(require(terminal, "baton effect set Pya" + flags)).contains("no such effect");
    require(terminal, "baton effect remove Pya");
    require(terminal, "baton effect set Pay --answers 402 --rate 100" + flags);
    require(terminal, "baton effect set PayBack" + flags);
    require(
        terminal,
        "baton webhook set payments CardSale.onNotice --signature stripe --secret-file webhook-secret");

    assertThat(require(terminal, "baton effect list"))
        .contains("Pay\t" + provider, "--answers 402 --rate 100")
        .doesNotContain("Pya");
    assertThat(require(terminal, "baton webhook list")).startsWith("payments\tCardSale.onNotice");
    require(
        terminal,
        "cp -r examples/kestrel/src/main/java next && sed -i 's/MAX_SEATS = 8/MAX_SEATS = 6/' next/kestrel/CardSale.java");
    assertThat(require(terminal, "baton deploy next --dry-run"))
        .contains("The effect Inquire has no receiver")
        .doesNotContain("The effect Pay");
  }

  private long pidOf(String node) throws IOException {
    return JSON.readTree(folder.resolve("cluster/cluster.json").toFile())
        .path("nodes")
        .valueStream()
        .filter(each -> each.path("name").asText().equals(node))
        .findAny()
        .orElseThrow()
        .path("pid")
        .asLong();
  }

  private String urlsOfWorkers(String path, String separator) {
    return IntStream.range(0, 3)
        .mapToObj(worker -> "http://127.0.0.1:" + (port + worker) + path)
        .collect(Collectors.joining(separator));
  }

  private String tokenOf(String name) {
    var request =
        HttpRequest.newBuilder(URI.create(issuer + "/token"))
            .POST(BodyPublishers.ofString("grant_type=password&username=" + name));
    return jsonAt(request).path("access_token").asText();
  }

  private JsonNode books() {
    return jsonAt(HttpRequest.newBuilder(URI.create(provider + "/books")));
  }

  private JsonNode jsonAt(HttpRequest.Builder request) {
    try {
      return JSON.readTree(http.send(request.build(), BodyHandlers.ofString()).body());
    } catch (IOException | InterruptedException failure) {
      throw new IllegalStateException(failure);
    }
  }

  private HttpResponse<String> buy(String token, String id, String card) throws Exception {
    return send(
        token, "/v1/call/CardSale/buy", id, JSON.writeValueAsString(List.of("gala", 2, card)));
  }

  private JsonNode outcomeOf(String token, String id) throws Exception {
    while (true) {
      HttpResponse<String> response =
          send(token, "/v1/runs/CardSale/" + id + "?wait=10", null, null);
      assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
      JsonNode run = JSON.readTree(response.body());
      if (run.path("state").asText().equals("done")) {
        return run.path("result");
      }
    }
  }

  /** Goes round the workers until one has an answer. With no body, it is a GET. */
  private HttpResponse<String> send(String token, String path, String id, String body)
      throws InterruptedException {
    for (int worker = 0; ; worker = (worker + 1) % 3) {
      var request =
          HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + (port + worker) + path))
              .header("Authorization", "Bearer " + token);
      if (body != null) {
        request.header("Idempotency-Key", id).POST(BodyPublishers.ofString(body));
      }
      try {
        HttpResponse<String> response = http.send(request.build(), BodyHandlers.ofString());
        if (response.statusCode() != 503) {
          return response;
        }
      } catch (IOException down) {
        // Another worker may be up.
      }
      Thread.sleep(50);
    }
  }
}
