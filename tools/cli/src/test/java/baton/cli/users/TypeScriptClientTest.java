package baton.cli.users;

import static baton.cli.users.NodeProjects.require;
import static org.assertj.core.api.Assertions.assertThat;

import baton.cli.FreePorts;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Runs sdk/typescript/test in Node.js, with the packed client and a cluster of three workers. */
@Tag("processes")
class TypeScriptClientTest {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  @Test
  void thePackedClientPassesItsTestsAgainstACluster() throws IOException {
    try (Terminal terminal = NodeProjects.copyTo(folder)) {
      require(terminal, "(cd sdk/typescript && npm ci && npm pack && rm -r node_modules dist src)");
      require(terminal, "(cd sdk/typescript/test && npm install ../baton-client-*.tgz)");
      try {
        startCluster(terminal);
        String report = require(terminal, "(cd sdk/typescript/test && timeout 600 npm test)");
        System.out.println(report);
        assertThat(report).contains("while workers freeze and die", "fail 0", "skipped 0");
      } finally {
        terminal.run("baton cluster down --dir cluster");
      }
    }
  }

  private void startCluster(Terminal terminal) throws IOException {
    int port = FreePorts.run(1_000);
    require(
        terminal, "export TOKEN_FILE=$PWD/tokens; echo 3f9a61c07be2485d90c4e7a1b6d8f253 >tokens");
    require(terminal, "echo 5b0e8d2a97c1436fa8e35d7c20f9b641 >admin-token");
    require(
        terminal,
        "baton cluster up sdk/typescript/test/application --dir cluster --workers 3"
            + (" --worker-memory 400 --port " + port)
            + " -- --call-token-file $TOKEN_FILE --admin-token-file $PWD/admin-token"
            + " --set datedIdsOnly=true --set keepRepliesSeconds=3600");
    String workerPids =
        new ObjectMapper()
            .readTree(folder.resolve("cluster/cluster.json").toFile())
            .path("nodes")
            .valueStream()
            .filter(node -> node.path("name").asText().startsWith("worker"))
            .map(node -> node.path("pid").asText())
            .collect(Collectors.joining(","));
    require(terminal, "export BATON_CALL_TOKEN=$(cat tokens) WORKER_PIDS=" + workerPids);
    require(
        terminal,
        "export BATON_URL=http://127.0.0.1:%d,http://127.0.0.1:%d,http://127.0.0.1:%d"
            .formatted(port, port + 1, port + 2));
  }
}
