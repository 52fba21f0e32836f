package baton.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Runs through a real process: their routes and commands, a crash, and deploys. */
@Tag("processes")
@Timeout(300)
class RunCommandsTest {
  private static final String SOURCE =
      """
      import baton.*;

      public class Job extends Run<Job.Ending> {
        public sealed interface Ending {}
        public record Signed(Job of, String by, int copies) implements Ending {}

        String signer;

        Job(String key) { super(key); }

        @Workflow public static void open(String key) { new Job(key).start(); }
        @Workflow public static void draft(String key) { new Job(key); }
        @Workflow public void sign(String name) { signer = name; }

        protected Ending run() {
          int copies = key().length();
          try {
            await("signature", () -> signer != null);
          } catch (Cancelled cancelled) {
            await("regret", () -> false);
          }
          return new Signed(this, signer, copies);
        }
      }
      """;

  private final int port = FreePorts.run(1);
  private final String url = "http://127.0.0.1:" + port;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  @Test
  void runsAreReadCountedAndCancelledAndOutliveACrashAndDeploys() throws Exception {
    Path app = sources("first", SOURCE);
    try (DevProcess dev = new DevProcess(port, app, folder.resolve("data"))) {
      dev.call(
          IntStream.range(0, 5)
              .mapToObj(n -> DevProcess.request("open" + n, "Job", "open", "j/" + n))
              .toList());
      dev.call(List.of(DevProcess.request("draft", "Job", "draft", "draft")));
      assertThat(dev.get("/v1/runs/Job/draft").path("state").asText()).isEqualTo("new");
      assertThat(dev.get("/v1/runs/Job/j%2F0?wait=0.1").toString())
          .matches("\\{\"state\":\"waiting\",\"at\":\"signature\",\"asOf\":\\d+}");
      assertThat(errorOf(dev.get("/v1/runs/Job/none?wait=20"))).contains("there is no");
      assertThat(errorOf(dev.get("/v1/runs/Nothing/j"))).contains("no class of runs");
      assertThat(errorOf(dev.get("/v1/runs/Job/draft?wait=-1"))).contains("number of seconds");

      assertThat(command("cancel", "Job/j/1")).contains("\"committed\"", "\"result\":true");
      assertThat(command("cancel", "Job/j/1")).contains("\"result\":false");
      assertThat(command("cancel", "Job/j/2", "--force")).contains("\"result\":true");
      assertThat(Commands.run("cancel", "Job/none", "--url", url).errors()).contains("NotFound");
      Await.until(() -> dev.get("/v1/runs/Job/j%2F1").path("at").asText().equals("regret"));
      assertThat(command("runs", "Job")).startsWith("{\"waiting\":{\"regret\":1,\"signature\":3},");
      assertThat(command("inspect", "Job/j/0"))
          .contains(
              "\"$run\":{\"state\":\"waiting\",\"at\":\"signature\",\"variables\":{\"copies\":3}}");
    }

    try (DevProcess dev = new DevProcess(port, app, folder.resolve("data"))) {
      String edited =
          SOURCE
              .replace("await(\"regret\", () -> false);", "throw cancelled;")
              .replace("\"signature\"", "\"ink\"")
              .replace("signer, copies", "signer, 2 * copies");
      Path next = sources("second", edited);
      assertThat(command("deploy", next.toString(), "--drop-wait", "Job.regret"))
          .contains("Drops the wait Job.regret", "Keeps version ");
      dev.call(List.of(DevProcess.request("open-new", "Job", "open", "new")));

      JsonNode versions = dev.get("/v1/admin/runs/Job").path("versions");
      String old =
          versions.properties().stream()
              .map(Map.Entry::getKey)
              .filter(each -> !each.equals("current"))
              .findAny()
              .orElseThrow();
      assertThat(command("runs", "Job"))
          .startsWith("{\"waiting\":{\"ink\":1,\"signature\":3},")
          .contains("\"current\":{\"ink\":1}", "\"" + old + "\":{\"signature\":3}");
      assertThat(command("runs", "Job", "--keys", "--in", old).lines())
          .containsExactly("j/0", "j/3", "j/4");
      assertThat(command("runs", "Job", "--keys", "--at", "ink").lines()).containsExactly("new");
      assertThat(dev.get("/v1/admin/runs/Job?keys&limit=2&after=j%2F0").toString())
          .contains("\"keys\":[\"j/3\",\"j/4\"],\"next\":\"j/4\"");
      assertThat(dev.get("/v1/runs/Job/j%2F1").path("state").asText()).isEqualTo("cancelled");

      FutureTask<JsonNode> ending = new FutureTask<>(() -> dev.get("/v1/runs/Job/j%2F0?wait=999"));
      Thread.startVirtualThread(ending);
      dev.call(List.of(DevProcess.request("sign", "Job/j/0", "sign", "ada")));
      assertThat(ending.get().toString())
          .startsWith(
              "{\"state\":\"done\",\"result\":{\"@type\":\"Signed\",\"of\":\"j/0\",\"by\":\"ada\",\"copies\":3},");
    }
  }

  @Test
  void aRunAtADroppedWaitIsDeletedThoughNothingTouchesIt() throws Exception {
    String deletable =
        SOURCE
            .replace("Run<Job.Ending> {", "Run<Job.Ending> implements Deletable {")
            .replace("Job of, ", "")
            .replace("this, ", "")
            .replace(
                "String signer;",
                "String signer; protected java.time.Duration keepFor() { return java.time.Duration.ofSeconds(1); }");
    try (DevProcess dev =
        new DevProcess(port, sources("first", deletable), folder.resolve("data"))) {
      dev.call(List.of(DevProcess.request("o1", "Job", "open", "old")));
      Path next = sources("second", deletable.replace("signer, copies", "signer, 2 * copies"));
      command("deploy", next.toString(), "--drop-wait", "Job.signature");
      dev.call(List.of(DevProcess.request("o2", "Job", "open", "new")));

      Await.until(() -> errorOf(dev.get("/v1/runs/Job/old")).contains("there is no"));

      assertThat(dev.get("/v1/runs/Job/new").path("at").asText()).isEqualTo("signature");
    }
  }

  private Path sources(String name, String source) throws Exception {
    Path app = Files.createDirectories(folder.resolve(name));
    Files.writeString(app.resolve("Job.java"), source);
    return app;
  }

  private static String errorOf(JsonNode reply) {
    return reply.at("/error/message").asText();
  }

  private String command(String... arguments) {
    return Commands.outputAt(url, arguments);
  }
}
