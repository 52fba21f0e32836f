package baton.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

@Tag("processes")
@Timeout(300)
class OperatorRequestsTest {
  private static final String SOURCE =
      """
      import baton.*;
      import java.util.Optional;

      public class Loan extends Run<String> {
        public record Find() implements Effect<Optional<String>> {}

        Loan(String key) { super(key); }

        protected String run() {
          send(new Find());
          sleep("cooling off", java.time.Duration.ofDays(1));
          return "paid";
        }

        @Workflow public static void open() { new Loan("l").start(); }
        @Workflow public static void refuse(String why) { throw new IllegalStateException(why); }
      }
      """;

  private final int port = FreePorts.run(1);
  private final String url = "http://127.0.0.1:" + port;
  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private String token = "tulip".repeat(8);
  private DevProcess dev;

  @TempDir Path folder;

  @AfterEach
  void stop() {
    if (dev != null) {
      dev.close();
    }
    http.shutdownNow();
  }

  @Test
  void anEmptyOptionalIsAnAnswerAndItsRetryGetsTheFirstReply() throws Exception {
    start();
    token = Files.readString(folder.resolve("data/baton-admin-token")).strip();
    Await.until(() -> !dev.get("/v1/admin/pending").path("pending").isEmpty());
    String path =
        "/v1/admin/effects/Loan/l/" + dev.get("/v1/admin/pending").at("/pending/0/effect").asText();

    HttpResponse<String> first = send(path, "null", "once").join();

    assertThat(first.body()).contains("committed");
    assertThat(send(path, "null", "once").join().body()).isEqualTo(first.body());
    assertThat(send(path, "\"other\"", "once").join().statusCode()).isEqualTo(404);
  }

  @Test
  void aWaitForARunEndsWithItsToken() throws Exception {
    Path tokens = Files.writeString(folder.resolve("tokens"), token + "\n");
    start("--call-token-file=" + tokens);
    var wait = send("/v1/runs/Loan/l?wait=25", null, "wait");
    assertThat(send("/v1/runs/Loan/l", null, "look").join().statusCode()).isEqualTo(200);

    Files.writeString(tokens, "rose".repeat(8) + "\n");

    assertThat(wait.join().statusCode()).isEqualTo(401);
  }

  @Test
  void aClientsControlCharactersDoNotReachTheTerminal() throws Exception {
    start();

    assertThat(
            Commands.run("call", "Loan.refuse", "\"\\u001B[2K\\r\\u009B\"", "--url", url).errors())
        .contains("\\u001B[2K\\u000D\\u009B");
  }

  @Test
  void theHelpHasNoColoursToBeEscaped() {
    assertThat(Main.commandLine().getSubcommands().get("call").getColorScheme().ansi())
        .isEqualTo(CommandLine.Help.Ansi.OFF);
  }

  private void start(String... flags) throws Exception {
    Path app = Files.createDirectory(folder.resolve("app"));
    Files.writeString(app.resolve("Loan.java"), SOURCE);
    dev = new DevProcess(port, app, folder.resolve("data"), flags);
    assertThat(send("/v1/call/Loan/open", "[]", "open").join().statusCode()).isEqualTo(200);
  }

  private CompletableFuture<HttpResponse<String>> send(String path, String body, String id) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(url + path))
            .headers("Authorization", "Bearer " + token, "Idempotency-Key", id);
    if (body != null) {
      request.POST(HttpRequest.BodyPublishers.ofString(body));
    }
    return http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString());
  }
}
