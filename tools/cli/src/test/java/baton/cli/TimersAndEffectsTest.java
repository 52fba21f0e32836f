package baton.cli;

import static org.assertj.core.api.Assertions.assertThat;

import baton.client.BatonClient;
import baton.client.Call;
import baton.client.ClientSettings;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.standardwebhooks.Webhook;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.http.HttpHeaders;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Timers and effects through a real process, real HTTP, the Java client and the commands. */
@Tag("processes")
@Timeout(300)
class TimersAndEffectsTest {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final String SECRET = "whsec_MfKQ9r8GKYqrTwjUPD8ILPZIo2LaLaSw";
  private static final String SOURCE =
      """
      import baton.*;

      public class Job extends Entity implements Timed, Sender, Deletable {
        public record Ask(Job of) implements Effect<Integer> {
          public void onAnswer(Integer number) { of.total += number; }
        }
        public record Hang() implements Effect<Void> {}
        public record Lost() implements Effect<Void> {}

        int total;

        Job(String key, long millis) { super(key); wakeAt(Request.time().plusMillis(millis)); }

        @Workflow public static void open(String key, long millis) { new Job(key, millis); }
        @Workflow public int total() { return total; }
        @Workflow public void strand() { send(new Hang()); send(new Lost()); }
        @Workflow public void end() { delete(); }

        public void wake() {
          if (key().equals("broken")) throw new IllegalStateException("cannot wake");
          send(new Ask(this));
        }
      }
      """;

  private final int port = FreePorts.run(1);
  private final String url = "http://127.0.0.1:" + port;
  private final BatonClient client = new BatonClient(ClientSettings.of(List.of(url)));
  private final List<JsonNode> asked = new CopyOnWriteArrayList<>();
  private volatile String answer = "\"nonsense\"";
  private HttpServer receiver;
  private Process dev;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  @Test
  void whatIsPendingOutlivesACrashAndWhatIsStuckIsShownAndHoldsUpNothingElse() throws Exception {
    Files.writeString(Files.createDirectories(folder.resolve("app")).resolve("Job.java"), SOURCE);
    Files.writeString(folder.resolve("secret"), SECRET);
    receiver = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    receiver.createContext("/ask", this::ask);
    receiver.createContext("/hang", exchange -> exchange.sendResponseHeaders(200, 10));
    receiver.start();
    start();
    Await.until(() -> Files.readString(folder.resolve("output")).contains("Serving"));
    call(null, "open", "broken", 0);
    call(null, "open", "stranded", 3_600_000);
    call("stranded", "strand");
    call(null, "open", "a/b", 100);

    Await.until(
        () ->
            Stream.of("cannot wake", "does not fit", "no answer within", "effect set Lost")
                .allMatch(command("pending")::contains));
    assertThat(command("pending", "--limit=1").lines())
        .singleElement()
        .asString()
        .contains("Job/broken");
    assertThat(command("inspect", "Job/stranded")).contains("$wakeAt", "\"type\":\"Lost\"");

    dev.destroyForcibly().waitFor();
    answer = "5";
    start();
    Await.until(() -> call("a/b", "total").asInt() == 5);
    assertThat(asked).hasSizeGreaterThan(1).containsOnly(asked.getFirst());
    assertThat(asked.getFirst().toString())
        .contains("\"subject\":\"Job/a/b\"", "\"data\":{\"of\":\"a/b\"}");

    for (String line :
        command("pending").lines().filter(each -> each.contains("stranded")).toList()) {
      String id = JSON.readTree(line).path("effect").asText();
      assertThat(Commands.run("answer", "Job/stranded", id, "7", "--url", url).errors())
          .contains("must be empty");
      assertThat(command("answer", "Job/stranded", id)).contains("committed");
      assertThat(Commands.run("answer", "Job/stranded", id, "--url", url).errors())
          .contains("no pending effect");
    }
    call("stranded", "end");
    call("broken", "end");
    assertThat(command("pending")).isEmpty();
  }

  @AfterEach
  void stop() {
    client.close();
    dev.destroyForcibly().onExit().join();
    receiver.stop(0);
  }

  private void ask(HttpExchange exchange) throws IOException {
    String body = new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8);
    try {
      new Webhook(SECRET)
          .verify(body, HttpHeaders.of(exchange.getRequestHeaders(), (_, _) -> true));
    } catch (Exception forged) {
      throw new IOException(forged);
    }
    asked.add(JSON.readTree(body));
    exchange.sendResponseHeaders(200, 0);
    exchange.getResponseBody().write(answer.getBytes(StandardCharsets.UTF_8));
    exchange.close();
  }

  private void start() throws IOException {
    String base = "http://127.0.0.1:" + receiver.getAddress().getPort();
    dev =
        Commands.start(
            folder.resolve("output"),
            List.of(
                "dev",
                folder.resolve("app"),
                "--dir",
                folder.resolve("data"),
                "--port",
                port,
                "--effect=Ask=" + base + "/ask",
                "--effect=Hang=" + base + "/hang",
                "--effect-timeout=1",
                "--effect-secret-file",
                folder.resolve("secret")));
  }

  private JsonNode call(String key, String method, Object... arguments) {
    return client.call(Call.named("Job", key, method, JSON.valueToTree(arguments)));
  }

  private String command(String... arguments) {
    return Commands.outputAt(url, arguments);
  }
}
