package baton.cli;

import static org.assertj.core.api.Assertions.assertThat;

import baton.cli.data.BucketStores;
import baton.server.backup.BackupStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A cluster of real processes whose bases lie in a real bucket. */
@Tag("processes")
@Timeout(900)
class BucketBasesTest {
  private static final String PREFIX = "bank/bases/";
  private static final String PLACE = "s3://" + BucketServer.BUCKET + "/" + PREFIX;
  private static final List<String> WORKERS = List.of("worker-0", "worker-1");

  private final int port = FreePorts.run(1_000);
  private final Bank bank = new Bank(port, WORKERS.size());

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  private BucketServer server;

  @Test
  void theStateOutlastsLostDisksAnOutageAPurgeAndARestore() throws Exception {
    Path application = Bank.writeSource(folder.resolve("app"), "one");
    Path backup = folder.resolve("backup");
    Path nodes = folder.resolve("cluster");
    try (BucketServer started = new BucketServer(folder.resolve("server"));
        ClusterProcesses cluster = new ClusterProcesses(port, application, nodes)) {
      server = started;
      BackupStore bucket = BucketStores.at(server, PREFIX);
      up(application, nodes);
      String log = cluster.log();
      moveUntilMore("layer committed", 3, nodes);
      run("backup", "--log", log, "-o", backup);
      long earlierLayerCount = layerCountIn(backup);
      assertThat(Commands.run("export", "--log", log, "-o", folder.resolve("refused")).errors())
          .contains("--bucket");

      server.close();
      moveUntilMore("the bucket fails", 1, nodes);
      server.start();
      moveUntilMore("layer committed", 3, nodes);
      for (String worker : WORKERS) {
        cluster.kill(worker);
        delete(nodes.resolve(worker).resolve("store"));
      }
      up(application, nodes);
      bank.audit();
      run("export", "--log", log, "-o", folder.resolve("export"));
      assertThat(Files.readAllLines(folder.resolve("export/Account.jsonl"))).hasSize(200);
      // A new base may replace the layers at any time, though ever more rarely as the state grows.
      do {
        moveUntilMore("layer committed", 3, nodes);
        run("backup", "--log", log, "-o", backup);
      } while (layerCountIn(backup) == earlierLayerCount);

      Set<String> beforeTheRestore = new HashSet<>(bucket.sizes().keySet());
      assertThat(beforeTheRestore.removeIf(name -> name.contains("-sitemark-"))).isTrue();
      run("restore", backup, "--log", log, "--topic", "copy");
      List<String> ofTheCopy = new ArrayList<>(bucket.sizes().keySet());
      ofTheCopy.removeIf(name -> name.startsWith(beforeTheRestore.iterator().next().split("-")[0]));
      assertThat(Commands.run("purge", "--dir", nodes).status()).isZero();
      assertThat(bucket.sizes().keySet())
          .containsAll(ofTheCopy)
          .doesNotContainAnyElementsOf(beforeTheRestore);

      for (String worker : WORKERS) {
        cluster.kill(worker);
        delete(nodes.resolve(worker));
      }
      up(application, nodes, "--topic", "copy");
      bank.audit();
      awaitMarksBesideACopy(bucket, ofTheCopy.getFirst());
    }
  }

  /** After a deploy, a purge searches the state for the keys that an index has dropped. */
  @Test
  void aPurgeReplacesLostFilesBeforeItSearchesThem() throws Exception {
    Path nodes = folder.resolve("cluster");
    Path application = indexedApplication("one");
    try (BucketServer started = new BucketServer(folder.resolve("server"));
        ClusterProcesses cluster = new ClusterProcesses(port, application, nodes)) {
      server = started;
      BackupStore bucket = BucketStores.at(server, PREFIX);
      up(application, nodes);
      assertThat(Commands.run("purge", "--dir", nodes).status()).isZero();
      assertThat(Commands.run("deploy", indexedApplication("two"), "--dir", nodes).status())
          .isZero();
      for (String name : bucket.sizes().keySet()) {
        bucket.delete(name);
      }

      assertThat(Commands.run("purge", "--dir", nodes).status()).isZero();

      run("export", "--log", cluster.log(), "-o", folder.resolve("export"));
      assertThat(Commands.run("purge", "--dir", nodes, "--own-bucket").status()).isZero();
    }
  }

  private Path indexedApplication(String version) throws IOException {
    Path sources = Files.createDirectories(folder.resolve(version));
    Files.writeString(
        sources.resolve("Names.java"),
        """
        import baton.*;

        public class Names {
          static final Index<String> NAMES = Index.named("names");

          @Workflow
          public static void name(String key) {
            NAMES.put(key, "%s");
          }
        }
        """
            .formatted(version));
    return sources;
  }

  @Test
  void aBucketNeedsItsEndpointAndALogOfNodes() {
    assertThat(Commands.run("backup", "--log", "a:1", "-o", folder, "--bucket", PLACE).errors())
        .contains("needs --bucket-endpoint");
    assertThat(Commands.run("backup", "--log", folder, "-o", folder, "--bucket", PLACE).errors())
        .contains("leave out --bucket");
  }

  /** No request comes, so only the copy's file can move the marks on again and again. */
  private static void awaitMarksBesideACopy(BackupStore bucket, String ownFile) throws Exception {
    String[] words = ownFile.split("-");
    try (BackupStore.Upload file =
        bucket.create(String.join("-", words[0], words[1], "7" + "f".repeat(15), "other-1"))) {
      file.write(new byte[1]);
      file.finish();
    }
    Set<String> positions = new HashSet<>();
    Await.until(
        () -> {
          bucket.sizes().keySet().stream()
              .filter(name -> name.startsWith(words[0]) && name.contains("-mark-"))
              .forEach(name -> positions.add(name.split("-")[2]));
          return positions.size() >= 5;
        });
  }

  private void moveUntilMore(String text, int count, Path nodes) throws Exception {
    long wanted = countOf(text, nodes) + count;
    Await.until(
        () -> {
          bank.moveSome();
          return countOf(text, nodes) >= wanted;
        });
  }

  private static long layerCountIn(Path backup) throws IOException {
    try (Stream<Path> files = Files.list(backup)) {
      return files.filter(file -> file.getFileName().toString().startsWith("layer-")).count();
    }
  }

  private static long countOf(String text, Path nodes) throws IOException {
    long count = 0;
    for (String worker : WORKERS) {
      count +=
          Files.readAllLines(nodes.resolve("output").resolve(worker + ".log")).stream()
              .filter(line -> line.contains(text))
              .count();
    }
    return count;
  }

  private void up(Path application, Path nodes, Object... workerFlags) throws Exception {
    List<Object> words = new ArrayList<>(List.of("cluster", "up", application, "--dir", nodes));
    words.addAll(List.of("--port", port, "--workers", 2, "--worker-memory", 700, "--"));
    words.addAll(List.of("--set", "minBytesBetweenBases=30000", "--set", "layerMillis=1000"));
    words.addAll(List.of("--set", "trimMillis=500", "--set", "rehearsalSeconds=0"));
    words.addAll(List.of(workerFlags));
    run(words.toArray());
  }

  /** As a process that has the bucket. */
  private void run(Object... arguments) throws Exception {
    List<Object> all = new ArrayList<>(List.of(arguments));
    all.addAll(List.of("--bucket", PLACE, "--bucket-endpoint", server.endpoint()));
    Path output = folder.resolve("output.txt");
    ProcessBuilder builder =
        Commands.builder(System.getProperty("java.class.path"), output, List.of(), all);
    builder.environment().keySet().removeIf(name -> name.matches("AWS_.*|(?i).*_proxy"));
    builder.environment().put("BATON_BUCKET_ACCESS_KEY_ID", BucketServer.KEYS.accessKeyId());
    builder
        .environment()
        .put("BATON_BUCKET_SECRET_ACCESS_KEY", BucketServer.KEYS.secretAccessKey());
    assertThat(builder.start().waitFor()).as(() -> textOf(output)).isZero();
  }

  private static String textOf(Path file) {
    try {
      return Files.readString(file);
    } catch (IOException unreadable) {
      return unreadable.toString();
    }
  }

  private static void delete(Path folder) throws IOException {
    try (Stream<Path> files = Files.walk(folder)) {
      for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(file);
      }
    }
  }
}
