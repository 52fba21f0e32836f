package baton.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The HTTP port of a worker on this host. */
class WorkerEndpoint implements AutoCloseable {
  static final ObjectMapper JSON = new ObjectMapper();

  private final int port;
  private final HttpClient http = HttpClient.newHttpClient();

  WorkerEndpoint(int port) {
    this.port = port;
  }

  /** Sends the requests together until none needs a retry, and returns their replies. */
  JsonNode call(List<? extends JsonNode> requests) throws Exception {
    var body = HttpRequest.BodyPublishers.ofByteArray(JSON.writeValueAsBytes(requests));
    while (true) {
      JsonNode replies = send(to("/v1/batch").POST(body));
      if (!replies.findValuesAsText("status").contains("retry")) {
        return replies;
      }
      Await.pause();
    }
  }

  /** Sends one request with a user's token, once. */
  JsonNode callAs(String token, JsonNode request) throws Exception {
    var body = HttpRequest.BodyPublishers.ofByteArray(JSON.writeValueAsBytes(List.of(request)));
    return send(to("/v1/batch").header("Authorization", "Bearer " + token).POST(body));
  }

  String url() {
    return "http://127.0.0.1:" + port;
  }

  /** Asks again after each 503, as a change of generation may give at any moment. */
  JsonNode get(String path) throws Exception {
    while (true) {
      JsonNode answer = send(to(path).header("Authorization", authorizationAt(port)));
      if (!answer.path("status").asText().equals("retry")) {
        return answer;
      }
      Await.pause();
    }
  }

  /** The value of an operator's header, at a worker that has no token. */
  static String authorizationAt(int port) throws Exception {
    try (WorkerEndpoint worker = new WorkerEndpoint(port)) {
      JsonNode file = worker.send(worker.to("/v1/admin/status")).path("tokenFile");
      return "Bearer "
          + (file.isTextual() ? Files.readString(Path.of(file.asText())).strip() : "none");
    }
  }

  @Override
  public void close() {
    http.shutdownNow();
  }

  private HttpRequest.Builder to(String path) {
    return HttpRequest.newBuilder(URI.create(url() + path));
  }

  private JsonNode send(HttpRequest.Builder request) throws Exception {
    return JSON.readTree(http.send(request.build(), HttpResponse.BodyHandlers.ofString()).body());
  }
}
