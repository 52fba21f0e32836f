import baton.client.BatonClient;
import baton.client.Call;
import baton.client.ClientSettings;
import baton.client.InDoubt;
import baton.client.Rejected;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * The ways to ask, over HTTPS with tokens. Each repeats until it has a definite reply, and records
 * that.
 */
final class Wire {
  private record Response(long sentNanos, long receivedNanos, int status, JsonNode body) {}

  private final List<String> workers;
  private final History history;
  private final String callToken;
  private final String adminToken;
  private final HttpClient http;
  private final BatonClient library;

  Wire(List<String> workers, Path secrets, History history) throws IOException {
    this.workers = workers;
    this.history = history;
    callToken = Files.readAllLines(secrets.resolve("call.tokens")).getLast();
    adminToken = Files.readString(secrets.resolve("admin.tokens")).strip();
    ClientSettings settings =
        ClientSettings.of(workers).withToken(callToken).withTrusted(secrets.resolve("ca.pem"));
    http = settings.newHttpClient();
    library = new BatonClient(settings.withDeadline(Duration.ofSeconds(15)));
  }

  void batch(List<ObjectNode> calls, String way) {
    while (!calls.isEmpty()) {
      Response response =
          exchange("/v1/batch", Traffic.JSON.valueToTree(calls), null, callToken, calls.size());
      List<ObjectNode> again = new ArrayList<>();
      for (int i = 0; i < calls.size(); i++) {
        JsonNode reply = response.body.isArray() ? response.body.get(i) : response.body;
        if (reply.path("status").asText().equals("retry")) {
          again.add(calls.get(i));
        } else {
          history.reply(
              id(calls.get(i)), response.sentNanos, response.receivedNanos, way, 0, reply);
        }
      }
      if (!again.isEmpty()) {
        backOff(again.size());
      }
      calls = again;
    }
  }

  void single(ObjectNode call) {
    single(call, "single", callToken);
  }

  void lookUp(String id) {
    record(id, "lookup", exchange("/v1/requests/" + id, null, null, callToken, 1));
  }

  /**
   * Asks under an ID for a call that must be refused, and that would spoil every later reply if it
   * ran.
   */
  void trespass(String id, String way) {
    ObjectNode call =
        Traffic.JSON
            .createObjectNode()
            .put("id", id)
            .put("class", "Arcade")
            .put("method", "trespass");
    call.set("args", Traffic.JSON.valueToTree(way.equals("unfit") ? List.of(1) : List.of()));
    single(
        call,
        way,
        switch (way) {
          case "no-token" -> callToken.substring(1);
          case "admin-token" -> adminToken;
          default -> callToken;
        });
  }

  void throughLibrary(ObjectNode json) {
    Call<JsonNode> call =
        Call.named(
                json.get("class").asText(),
                json.path("key").textValue(),
                json.get("method").asText(),
                json.get("args"))
            .withId(id(json));
    for (long sent = System.nanoTime(); ; ) {
      try {
        JsonNode reply = library.replyTo(call).json();
        history.reply(id(json), sent, System.nanoTime(), "library", 0, reply);
        return;
      } catch (InDoubt doubt) {
        history.doubt(1);
      } catch (Rejected rejected) {
        history.reply(
            id(json),
            sent,
            System.nanoTime(),
            "library",
            0,
            Traffic.JSON.valueToTree(rejected.toString()));
        return;
      }
    }
  }

  private void single(ObjectNode call, String way, String token) {
    String key = call.has("key") ? call.get("key").asText() + "/" : "";
    String path =
        "/v1/call/" + call.get("class").asText() + "/" + key + call.get("method").asText();
    record(id(call), way, exchange(path, call.get("args"), id(call), token, 1));
  }

  private void record(String id, String way, Response response) {
    history.reply(
        id, response.sentNanos, response.receivedNanos, way, response.status, response.body);
  }

  /** One attempt in twenty gives up almost at once, so that its retry meets it while it runs. */
  private Response exchange(String path, JsonNode body, String id, String token, int calls) {
    for (ThreadLocalRandom random = ThreadLocalRandom.current(); ; ) {
      boolean isHasty = random.nextInt(20) == 0;
      HttpRequest.Builder request =
          HttpRequest.newBuilder(URI.create(workers.get(random.nextInt(workers.size())) + path))
              .header("Authorization", "Bearer " + token)
              .timeout(Duration.ofMillis(isHasty ? random.nextInt(5, 60) : 4000));
      if (id != null) {
        request.header("Idempotency-Key", id);
      }
      if (body != null) {
        request.POST(HttpRequest.BodyPublishers.ofString(body.toString()));
      }
      try {
        long sent = System.nanoTime();
        HttpResponse<byte[]> response =
            http.send(request.build(), HttpResponse.BodyHandlers.ofByteArray());
        long received = System.nanoTime();
        if (response.statusCode() != 503 && response.statusCode() != 408) {
          return new Response(sent, received, response.statusCode(), parse(response.body()));
        }
        backOff(calls);
      } catch (IOException | InterruptedException broken) {
        history.doubt(calls);
        Drive.sleep(isHasty ? 0 : 100);
      }
    }
  }

  private static JsonNode parse(byte[] body) {
    try {
      return Traffic.JSON.readTree(body);
    } catch (IOException garbled) {
      return Traffic.JSON.valueToTree(garbled.toString());
    }
  }

  private void backOff(int calls) {
    history.doubt(calls);
    Drive.sleep(ThreadLocalRandom.current().nextInt(100, 400));
  }

  static String id(JsonNode call) {
    return call.get("id").asText();
  }
}
