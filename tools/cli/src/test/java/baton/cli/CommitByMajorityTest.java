package baton.cli;

import static org.assertj.core.api.Assertions.assertThat;

import baton.server.kafka.status.StatusServer;
import baton.server.net.Address;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A purge, a backup and a takeover on real log nodes with spools, in one story. */
@Tag("processes")
@Timeout(900)
@EnabledIfSystemProperty(named = "baton.long", matches = "true")
class CommitByMajorityTest {
  private static final String EMAIL = "someone@example.org";

  private final int port = FreePorts.run(1_000);
  private final String url = "http://127.0.0.1:" + port;
  private int addCount;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  @Test
  void spoolsArePurgedAndWhatOnlyTheyHoldIsBackedUpAndAdopted() throws Exception {
    Path application = Tallies.writeSource(folder.resolve("app"), "one");
    up(application);
    add();
    Await.until(
        () -> {
          call("Tally.note", "a", EMAIL);
          return hasFileWithEmail("baton-spools-");
        });
    call("Tally.note", "a", "none");

    assertThat(Commands.run("purge", "--dir", cluster()).status()).isZero();
    Await.until(() -> !hasFileWithEmail("baton-"));

    // Until Kafka gives up on the frozen node, the control stream takes no copy.
    signal("STOP", "log-1");
    for (int i = 0; i < 3; i++) {
      add();
    }
    signal("KILL", "worker-0");
    signal("CONT", "log-1");
    assertThat(backUp().status()).isZero();

    Path restored = folder.resolve("restored");
    assertThat(Commands.run("restore", folder.resolve("backup"), "--log", restored).status())
        .isZero();
    try (DevProcess dev = new DevProcess(application, restored)) {
      JsonNode replies = dev.call(List.of(DevProcess.request("next", "Tally", "add", "a", 0, 1)));
      assertThat(replies.at("/0/result").asInt()).isEqualTo(addCount + 1);
    }

    assertThat(Commands.run("cluster", "start", "worker-0", "--dir", cluster()).status()).isZero();
    add();
    assertThat(backUp().status()).as("the log has gone on from that backup").isZero();

    // Kafka fences the dead node long before the next leader seals the other two spools.
    signal("KILL", "log-2");
    signal("KILL", "worker-0");
    assertThat(Commands.run("cluster", "start", "worker-0", "--dir", cluster()).status()).isZero();
    add();
  }

  @Test
  void whatOnlySpoolsHoldOutlastsNewDisksOnAllNodes() throws Exception {
    up(Tallies.writeSource(folder.resolve("app"), "one"));
    add();
    Await.until(
        () -> {
          call("Tally.note", "a", EMAIL);
          return hasFileWithEmail("baton-spools-");
        });
    signal("STOP", "log-1");
    for (int i = 0; i < 3; i++) {
      add();
    }
    signal("KILL", "worker-0");
    signal("CONT", "log-1");

    for (String log : List.of("log-0", "log-1", "log-2")) {
      Await.until(this::areLogNodesInSync);
      signal("KILL", log);
      startOnEmptyDisk(log);
      Await.until(() -> StatusServer.isServing(Address.parse(node(log).path("address").asText())));
    }
    startOnEmptyDisk("worker-0");

    add();
  }

  private void startOnEmptyDisk(String name) throws IOException {
    Files.move(Path.of(node(name).path("data").asText()), folder.resolve("disk-of-" + name));
    assertThat(Commands.run("cluster", "start", name, "--dir", cluster()).status()).isZero();
  }

  private boolean areLogNodesInSync() throws Exception {
    Map<String, Object> settings =
        Map.of("bootstrap.servers", node("log-0").path("address").asText());
    try (Admin admin = Admin.create(settings)) {
      return admin.describeTopics(List.of("baton")).allTopicNames().get().values().stream()
          .flatMap(topic -> topic.partitions().stream())
          .allMatch(stream -> stream.isr().size() == 3);
    }
  }

  @AfterEach
  void down() {
    Commands.run("cluster", "down", "--dir", cluster());
  }

  private void up(Path application) {
    Commands.Outcome outcome =
        Commands.run(
            "cluster",
            "up",
            application,
            "--dir",
            cluster(),
            "--workers",
            1,
            "--port",
            port,
            "--worker-memory",
            300,
            "--",
            "--set",
            "commitByMajority=true");
    assertThat(outcome.errors()).isEmpty();
  }

  private void add() {
    assertThat(call("Tally.add", "a", "0", "1")).isEqualTo(Integer.toString(++addCount));
  }

  private String call(String... words) {
    String[] arguments =
        Stream.concat(Stream.of("call", "--timeout=120"), Stream.of(words)).toArray(String[]::new);
    return Commands.outputAt(url, arguments).strip();
  }

  private Commands.Outcome backUp() throws IOException {
    return Commands.run(
        "backup", "--log", node("log-0").path("address").asText(), "-o", folder.resolve("backup"));
  }

  /** In the log nodes' partitions whose names begin so. */
  private boolean hasFileWithEmail(String prefix) throws IOException {
    for (int log = 0; log < 3; log++) {
      for (File replica : new File(node("log-" + log).path("data").asText()).listFiles()) {
        if (replica.isDirectory() && replica.getName().startsWith(prefix) && hasEmail(replica)) {
          return true;
        }
      }
    }
    return false;
  }

  private static boolean hasEmail(File replica) throws IOException {
    for (File file : replica.listFiles((_, name) -> name.contains(".log"))) {
      try {
        if (Files.readString(file.toPath(), StandardCharsets.ISO_8859_1).contains(EMAIL)) {
          return true;
        }
      } catch (NoSuchFileException _) {
        // Kafka has just deleted it.
      }
    }
    return false;
  }

  private void signal(String signal, String name) throws Exception {
    String pid = node(name).path("pid").asText();
    assertThat(new ProcessBuilder("sh", "-c", "kill -" + signal + " " + pid).start().waitFor())
        .isZero();
    if (signal.equals("KILL")) {
      ProcessHandle.of(Long.parseLong(pid)).ifPresent(process -> process.onExit().join());
    }
  }

  private JsonNode node(String name) throws IOException {
    return new ObjectMapper()
        .readTree(cluster().resolve("cluster.json").toFile())
        .path("nodes")
        .valueStream()
        .filter(node -> node.path("name").asText().equals(name))
        .findAny()
        .orElseThrow();
  }

  private Path cluster() {
    return folder.resolve("cluster");
  }
}
