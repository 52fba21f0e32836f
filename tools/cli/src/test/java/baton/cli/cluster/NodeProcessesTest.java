package baton.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class NodeProcessesTest {
  @TempDir Path path;

  @Test
  void aNodeRunsOnlyOnceItIsListed() throws Exception {
    ClusterFolder folder = ClusterFolder.create(path);
    NodeProcesses processes = new NodeProcesses(folder);
    NodeEntry node =
        new NodeEntry(
            "w",
            NodeEntry.WORKER,
            NodeEntry.NO_PID,
            path.resolve("w").toString(),
            null,
            "",
            List.of("-version"),
            List.of());
    List<ProcessHandle> before = ProcessHandle.current().children().toList();

    // To the new process, a failure to list it looks just like the death of this one.
    Path obstacle = Files.createDirectory(path.resolve("cluster.json.draft"));
    assertThatThrownBy(() -> processes.startAndList(List.of(node))).isInstanceOf(IOException.class);
    awaitChildrenOtherThan(before);
    assertThat(folder.outputOf(node)).isEmptyFile();

    Files.delete(obstacle);
    assertThat(processes.startAndList(List.of(node))).isEqualTo(folder.nodes());
    awaitChildrenOtherThan(before);
    assertThat(folder.outputOf(node)).content().contains("Runtime Environment");
  }

  /** The JDK lists no arguments for a command line of over 4,096 bytes. */
  @Test
  void aNodeWithAVeryLongCommandLineIsStopped() throws Exception {
    NodeEntry node =
        new NodeEntry("w", NodeEntry.WORKER, 0, path + "/w", null, "", List.of(), List.of());
    Process process =
        new ProcessBuilder("sh", "-c", "echo; read line", node.marker(), "x".repeat(10_000))
            .start();
    try {
      assertThat(process.getInputStream().read()).isEqualTo('\n');

      new NodeProcesses(ClusterFolder.create(path)).stop(List.of(node.withPid(process.pid())));

      assertThat(process.waitFor(30, TimeUnit.SECONDS)).isTrue();
    } finally {
      process.destroyForcibly();
    }
  }

  private static void awaitChildrenOtherThan(List<ProcessHandle> before) {
    ProcessHandle.current()
        .children()
        .filter(child -> !before.contains(child))
        .forEach(child -> child.onExit().join());
  }
}
