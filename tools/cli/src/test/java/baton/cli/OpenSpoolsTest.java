package baton.cli;

import static baton.cli.DevProcess.request;
import static org.assertj.core.api.Assertions.assertThat;

import baton.lognode.LogNodeMain;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Starts on the log disks of a cluster of 0.4.0 that was killed with its spools open. It had
 * answered seven calls, the last five while log-2 was frozen, so only the spools of log-0 and log-1
 * have the last. The workers' disks are gone, so nothing else can show a loss.
 */
@Tag("processes")
@Timeout(600)
class OpenSpoolsTest {
  private static final int ANSWERED_COUNT = 7;
  private static final String WAITING = "may both have lost the last commits";
  private static final String SOURCE =
      """
      import baton.*;

      public class Counter extends Entity {
        private int count;

        Counter(String key) {
          super(key);
        }

        @Workflow
        public static int add(String key) {
          return Entity.find(Counter.class, key).orElseGet(() -> new Counter(key)).next();
        }

        int next() {
          return ++count;
        }
      }
      """;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  private Path application;
  private Path nodes;

  @BeforeEach
  void unpack() throws IOException {
    application = Files.createDirectory(folder.resolve("app"));
    Files.writeString(application.resolve("Counter.java"), SOURCE);
    nodes = folder.resolve("cluster");
    CompatibilityData.unzip(CompatibilityData.FOLDER.resolve("0.4.0/open-spools.zip"), nodes);
  }

  @Test
  void whatOnlySpoolsHoldIsBackedUpAndAdoptedEvenIfOneOfThemIsLost() throws Exception {
    Utils.delete(spoolOf("log-0").toFile());
    try (var cluster = new ClusterProcesses(application, nodes)) {
      assertThat(backUp(cluster.startLog())).isZero();
      Path restored = folder.resolve("restored");
      assertThat(Commands.run("restore", folder.resolve("backup"), "--log", restored).status())
          .isZero();
      try (DevProcess dev = new DevProcess(application, restored)) {
        assertThat(add(dev)).isEqualTo(ANSWERED_COUNT + 1);
      }

      cluster.up("--", "--set", "commitByMajority=true");

      assertThat(add(cluster)).isEqualTo(ANSWERED_COUNT + 1);
      assertThat(backUp(cluster.log())).as("the log has gone on from that backup").isZero();
    }
  }

  @Test
  void noWorkerLeadsWithoutAnOperatorIfBothAreLost() throws Exception {
    Utils.delete(spoolOf("log-0").toFile());
    Utils.delete(nodes.resolve("log-1").toFile());
    try (var cluster = new ClusterProcesses(application, nodes)) {
      Process worker = startWorker(cluster.startLog());
      try {
        Await.until(() -> workersOutput().matches("(?s).*(" + WAITING + "|entered generation).*"));
        assertThat(workersOutput()).contains(WAITING).doesNotContain("entered generation");

        cluster.kill("log-0");
        String disk = nodes.resolve("log-0").toString();
        assertThat(LogNodeMain.commandLine().execute("trust-disk", "--dir", disk)).isZero();
        assertThat(Commands.run("cluster", "start", "log-0", "--dir", nodes).status()).isZero();

        Await.until(() -> workersOutput().contains("entered generation"));
      } finally {
        worker.destroyForcibly().waitFor();
      }
    }
  }

  @Test
  void aPurgeErasesThem() throws Exception {
    assertThat(isTheLastCallInASpool()).isTrue();
    try (var cluster = new ClusterProcesses(application, nodes)) {
      cluster.up();

      assertThat(Commands.run("purge", "--dir", nodes).status()).isZero();

      Await.until(() -> !isTheLastCallInASpool());
    }
  }

  private boolean isTheLastCallInASpool() throws IOException {
    try (Stream<Path> files = Files.list(spoolOf("log-1"))) {
      for (Path file : files.filter(each -> each.toString().contains(".log")).toList()) {
        if (Files.readString(file, StandardCharsets.ISO_8859_1).contains("add-7")) {
          return true;
        }
      }
      return false;
    } catch (NoSuchFileException _) {
      return isTheLastCallInASpool(); // Kafka has just renamed or deleted it.
    }
  }

  private Process startWorker(String log) throws Exception {
    int port = FreePorts.run(10);
    return Commands.start(
        System.getProperty("java.class.path"),
        folder.resolve("worker.txt"),
        List.of("-Xmx400m"),
        List.of(
            "worker",
            "--name=worker",
            "--dir=" + folder.resolve("worker"),
            "--log=" + log,
            "--address=127.0.0.1:" + (port + 1),
            "--port=" + port,
            "--set=coldStartMillis=1000"));
  }

  private String workersOutput() throws IOException {
    return Files.readString(folder.resolve("worker.txt"));
  }

  private static int add(WorkerEndpoint worker) throws Exception {
    return worker.call(List.of(request("next", "Counter", "add", "a"))).at("/0/result").asInt();
  }

  private int backUp(String log) {
    return Commands.run("backup", "--log", log, "-o", folder.resolve("backup")).status();
  }

  private Path spoolOf(String node) throws IOException {
    try (var found = Files.newDirectoryStream(nodes.resolve(node), "baton-spools-*")) {
      return found.iterator().next();
    }
  }
}
