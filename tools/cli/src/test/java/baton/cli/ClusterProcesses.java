package baton.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Two workers and three log nodes under {@code baton cluster}. Closing it stops them all. */
final class ClusterProcesses extends WorkerEndpoint {
  private final int firstPort;
  private final Path application;
  private final Path folder;

  ClusterProcesses(Path application, Path folder) throws Exception {
    this(FreePorts.run(1_000), application, folder);
  }

  ClusterProcesses(int firstPort, Path application, Path folder) {
    super(firstPort);
    this.firstPort = firstPort;
    this.application = application;
    this.folder = folder;
  }

  void up(String... flags) {
    List<Object> words = new ArrayList<>(List.of("cluster", "up", application, "--dir", folder));
    words.addAll(List.of("--port", firstPort, "--workers", 2, "--worker-memory", 700));
    words.addAll(List.of(flags));
    var outcome = Commands.run(words.toArray());
    assertThat(outcome.status()).as("%s", outcome.errors()).isZero();
  }

  /** Starts only the log nodes, and returns their addresses. */
  String startLog() throws IOException {
    up("--log-only");
    return log();
  }

  /** The addresses of the log nodes. */
  String log() throws IOException {
    return String.join(
        ",", JSON.readTree(folder.resolve("cluster.json").toFile()).findValuesAsText("address"));
  }

  /** As a crash would. */
  void kill(String name) throws IOException {
    for (JsonNode node :
        JSON.readTree(folder.resolve("cluster.json").toFile()).findParents("pid")) {
      if (node.path("name").asText().equals(name)) {
        ProcessHandle process = ProcessHandle.of(node.path("pid").asLong()).orElseThrow();
        process.destroyForcibly();
        process.onExit().join();
        return;
      }
    }
    throw new IllegalArgumentException("no node is named " + name);
  }

  @Override
  public void close() {
    Main.commandLine().execute("cluster", "down", "--dir", folder.toString());
    super.close();
  }
}
