package baton.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A running {@code baton dev}. Closing it kills the process, as a crash would. */
final class DevProcess implements AutoCloseable {
  private static final ObjectMapper JSON = new ObjectMapper();

  private final int port;
  private final HttpClient http = HttpClient.newHttpClient();
  private final Process process;

  /** Returns once it serves. Its output is in a file beside the data. */
  DevProcess(Path application, Path data, String... flags) throws Exception {
    this(FreePorts.run(1), application, data, flags);
  }

  DevProcess(int port, Path application, Path data, String... flags) throws Exception {
    this(port, List.of(), application, data, flags);
  }

  DevProcess(int port, List<String> javaOptions, Path application, Path data, String... flags)
      throws Exception {
    this.port = port;
    Path output = Files.createTempFile(data.getParent(), "output", null);
    List<Object> arguments =
        new ArrayList<>(List.of("dev", application, "--dir", data, "--port", port));
    arguments.addAll(List.of(flags));
    process = Commands.start(output, javaOptions, arguments);
    try {
      Await.until(() -> !process.isAlive() || Files.readString(output).contains("Serving"));
      assertThat(process.isAlive()).as("%s", Files.readString(output)).isTrue();
    } catch (Exception | AssertionError failure) {
      close();
      throw failure;
    }
  }

  /** An entry of {@code /v1/batch}. The target is {@code Class} or {@code Class/key}. */
  static ObjectNode request(String id, String target, String method, Object... arguments) {
    String[] classAndKey = target.split("/", 2);
    ObjectNode request = JSON.createObjectNode().put("id", id).put("class", classAndKey[0]);
    if (classAndKey.length > 1) {
      request.put("key", classAndKey[1]);
    }
    return request.put("method", method).set("args", JSON.valueToTree(arguments));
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

  JsonNode get(String path) throws Exception {
    return send(to(path));
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
    http.shutdownNow();
  }

  private HttpRequest.Builder to(String path) {
    return HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + path));
  }

  private JsonNode send(HttpRequest.Builder request) throws Exception {
    return JSON.readTree(http.send(request.build(), HttpResponse.BodyHandlers.ofString()).body());
  }
}
