package baton.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The commands, against a real S3 server. */
@Tag("processes")
@Timeout(400)
class BucketBackupTest {
  private static final String PLACE = "s3://" + BucketServer.BUCKET + "/bank/site one";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  @Test
  void aFollowerOutlastsAnOutageAndWhatItPrintedIsRestoredAfterItsKill() throws Exception {
    Path application = Bank.writeSource(folder.resolve("app"), "one");
    Path data = folder.resolve("data");
    Path restored = folder.resolve("restored");
    int port = FreePorts.run(1);
    Bank bank = new Bank(port, 1);
    try (BucketServer server = new BucketServer(folder.resolve("server"));
        DevProcess dev =
            new DevProcess(port, application, data, "--set", "minBytesBetweenBases=10000")) {
      bank.moveSome();
      assertThat(start(server, "backup", "--log", data, "-o", PLACE).waitFor())
          .as(output())
          .isZero();
      Process follower = start(server, "backup", "--log", data, "-o", PLACE + "/", "--follow");
      try {
        moveUntil(bank, follower, () -> positions().size() > 5);
        server.close();
        moveUntil(bank, follower, () -> output().contains("tries again: Cannot use " + PLACE));
        server.start();
        int count = positions().size();
        moveUntil(bank, follower, () -> positions().size() > count + 3);
        long last =
            dev.call(List.of(DevProcess.request("last", "Account", "version")))
                .at("/0/position")
                .asLong();
        Await.until(() -> positions().getLast() >= last);
      } finally {
        follower.destroyForcibly().waitFor();
      }

      assertThat(start(server, "restore", PLACE + "/other", "--log", restored).waitFor())
          .isNotZero();
      assertThat(output()).contains(PLACE + "/other has no backup.json");
      assertThat(start(server, "restore", PLACE, "--log", restored).waitFor())
          .as(output())
          .isZero();
    }
    try (DevProcess _ = new DevProcess(port, application, restored)) {
      bank.audit();
    }
  }

  @Test
  void aBucketNeedsItsEndpointAndAFolderTakesNone() {
    assertThat(Commands.run("backup", "--log", folder, "-o", PLACE).errors())
        .contains("needs --s3-endpoint");
    assertThat(Commands.run("restore", "s3://", "--log", folder).errors())
        .contains("s3://BUCKET/PREFIX");
    assertThat(
            Commands.run(
                    "backup",
                    "--log",
                    folder,
                    "-o",
                    folder,
                    "--s3-endpoint",
                    "http://127.0.0.1:" + FreePorts.run(1))
                .errors())
        .contains("s3://BUCKET/PREFIX");
  }

  private void moveUntil(Bank bank, Process follower, Callable<Boolean> condition)
      throws Exception {
    Await.until(
        () -> {
          bank.moveSome();
          assertThat(follower.isAlive()).as(output()).isTrue();
          return condition.call();
        });
  }

  private Process start(BucketServer server, Object... arguments) throws Exception {
    List<Object> all = new ArrayList<>(List.of(arguments));
    all.add("--s3-endpoint=" + server.endpoint());
    ProcessBuilder builder =
        Commands.builder(
            System.getProperty("java.class.path"), folder.resolve("output.txt"), List.of(), all);
    builder.environment().keySet().removeIf(name -> name.matches("AWS_.*|(?i).*_proxy"));
    builder.environment().put("AWS_ACCESS_KEY_ID", BucketServer.KEYS.accessKeyId());
    builder.environment().put("AWS_SECRET_ACCESS_KEY", BucketServer.KEYS.secretAccessKey());
    return builder.start();
  }

  private String output() throws Exception {
    return Files.readString(folder.resolve("output.txt"));
  }

  private List<Long> positions() throws Exception {
    return output().lines().filter(line -> line.matches("[0-9]+")).map(Long::valueOf).toList();
  }
}
