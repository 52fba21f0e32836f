package baton.cli;

import static org.assertj.core.api.Assertions.assertThat;

import baton.cli.compile.CompiledApplication;
import baton.command.Protections;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A command keeps to the files that Baton made, and to the cluster of its folder. */
@Tag("processes")
@Timeout(300)
class OwnFilesTest {
  @TempDir Path folder;

  @Test
  void compilingReplacesOnlyTheEarlierJar() throws IOException {
    List<String> names =
        List.of("application-prod.yml", "application-1.0.jar", "application-draft");
    for (String name : names) {
      write(name);
    }
    Path earlier = write("application-" + "0".repeat(24) + ".jar");
    CompiledApplication.in(folder, Bank.writeSource(folder.resolve("app"), "one"));

    names.forEach(name -> assertThat(folder.resolve(name)).hasContent("mine"));
    assertThat(earlier).doesNotExist();
  }

  @ParameterizedTest
  @ValueSource(strings = {"visits", "store/bounds"})
  void devDoesNotTakeAFileForItsOwn(String name) throws Exception {
    Path file = write(name);
    Path application = Files.createDirectory(folder.resolve("app"));

    assertThat(
            Commands.run("dev", application, "--dir", folder, "--port", FreePorts.run(1)).errors())
        .contains("is not Baton's");
    assertThat(file).hasContent("mine");
  }

  @Test
  void aFolderThatWasServedWithATokenIsNotServedWithout() throws Exception {
    Path application = Files.createDirectory(folder.resolve("app"));
    String dev =
        "dev %s --dir %s --port %d"
            .formatted(application, folder.resolve("data"), FreePorts.run(1));
    write("data/log"); // It ends each start, just after the point in question.

    assertThat(run(dev + " --call-token-file " + tokenFile())).contains("in the way");
    assertThat(run(dev)).contains("last served with a call token");
    Files.delete(folder.resolve("data/baton-protections"));
    assertThat(run(dev)).contains("in the way");
  }

  @Test
  void aLogNodeDoesNotTakeAFolderForAReplica() throws Exception {
    Path file = write("data/logs-2026/access.log");
    int port = FreePorts.run(9);
    String log = "127.0.0.1:%d,127.0.0.1:%d,127.0.0.1:%d".formatted(port, port + 3, port + 6);
    Path data = folder.resolve("data");

    assertThat(
            Commands.run("log", "--address", "127.0.0.1:" + port, "--log", log, "--dir", data)
                .errors())
        .contains("is not a log node's");
    assertThat(file).hasContent("mine");
  }

  @Test
  void aLogNodeLeavesWhatTheFileSystemHasFound() throws Exception {
    Path file = write("data/lost+found/#12");
    int port = FreePorts.run(9);
    String log = "127.0.0.1:%d,127.0.0.1:%d,127.0.0.1:%d".formatted(port, port + 3, port + 6);

    assertThat(
            run(
                "log --address 127.0.0.1:%d --log %s --dir %s"
                    .formatted(port, log, folder.resolve("data"))))
        .contains("give a folder within that disk");
    assertThat(file).hasContent("mine");
  }

  @Test
  void aLogNodeThatHadACertificateDoesNotStartWithout() throws Exception {
    new Protections()
        .with("--peer-cert", true)
        .keepIn(Files.createDirectories(folder.resolve("data")));
    int port = FreePorts.run(9);
    String log = "127.0.0.1:%d,127.0.0.1:%d,127.0.0.1:%d".formatted(port, port + 3, port + 6);

    assertThat(
            run(
                "log --address 127.0.0.1:%d --log %s --dir %s"
                    .formatted(port, log, folder.resolve("data"))))
        .contains("last served with --peer-cert");
  }

  @Test
  @Timeout(600)
  @EnabledIfSystemProperty(named = "baton.long", matches = "true")
  void aResumedClusterHasItsTopicAndTokensAndKeepsStrangersFromItsLog() throws Exception {
    Path tokens = tokenFile();
    Path application = Bank.writeSource(folder.resolve("app"), "one");
    Path cluster = folder.resolve("cluster");
    int port = FreePorts.run(1_000);
    String up =
        "cluster up %s --dir %s --port %d --workers 1 --worker-memory 700"
            .formatted(application, cluster, port);
    String init =
        "init %s --log 127.0.0.1:%d --topic shop --peer-cert %s.pem --peer-key %<s.key --peer-ca %<s.pem"
            .formatted(application, port + 990, cluster.resolve("cluster-secrets/peer"));
    try {
      assertThat(run(up + " --log-only -- --topic shop --call-token-file " + tokens)).isEmpty();
      assertThat(run(up)).as("as after a restore that failed").contains("the log is empty");
      assertThat(run(init)).isEmpty();
      assertThat(run(up)).isEmpty();

      assertThat(cluster.resolve("cluster.json")).content().contains("\"shop\"", "--peer-cert");
      assertThat(run("call Account.version --dir " + cluster)).contains("Authorization");
      assertThat(run("call Account.version --dir " + cluster + " --token-file " + tokens))
          .isEmpty();

      assertThat(run("cluster down --dir " + cluster)).isEmpty();
      for (String node : List.of("log-0", "log-1", "log-2", "worker-0")) {
        Files.move(cluster.resolve(node), folder.resolve(node));
      }
      assertThat(run(up)).as("on empty folders").contains("the log is empty", "baton init");
    } finally {
      run("cluster down --dir " + cluster);
    }
    assertThat(run("call Account.version --dir " + cluster)).contains("No worker");
  }

  private static String run(String command) {
    return Commands.run((Object[]) command.split(" ")).errors();
  }

  private Path tokenFile() throws IOException {
    return Files.writeString(folder.resolve("tokens"), "mine".repeat(8));
  }

  private Path write(String name) throws IOException {
    Files.createDirectories(folder.resolve(name).getParent());
    return Files.writeString(folder.resolve(name), "mine");
  }
}
