package baton.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.server.archive.Mark;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A backup, an export or a feed is complete and of one history, or fails. */
@Tag("processes")
@Timeout(300)
@EnabledIfSystemProperty(named = "baton.long", matches = "true")
class OneHistoryTest {
  private static final String[] OFTEN = {"--set", "snapshotMillis=100"};
  private static final String[] SELDOM = {"--set", "snapshotMillis=60000"};

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  private Path application;
  private Path data;
  private Path backup;

  /** Leaves a log with one snapshot, and an old copy of it. */
  @BeforeEach
  void begin() throws Exception {
    application = Tallies.writeSource(folder.resolve("app"), "one");
    data = folder.resolve("data");
    backup = folder.resolve("backup");
    try (DevProcess dev = new DevProcess(application, data, OFTEN)) {
      addAndAwaitSnapshot(dev, "first");
    }
    Path copy = Files.createDirectories(folder.resolve("copy/log"));
    try (Stream<Path> files = Files.list(data.resolve("log"))) {
      for (Path file : files.toList()) {
        Files.copy(file, copy.resolve(file.getFileName()));
      }
    }
  }

  @Test
  void aBackupRefusesALogThatWasPutBackAndHasPassedIt() throws Exception {
    try (DevProcess dev = new DevProcess(application, data, OFTEN)) {
      addAndAwaitSnapshot(dev, "abandoned");
      assertThat(backUp(data).status()).isZero();
    }
    Path copy = folder.resolve("copy");
    try (DevProcess dev = new DevProcess(application, copy, OFTEN)) {
      for (int i = 0; i < 3; i++) {
        addAndAwaitSnapshot(dev, "other");
      }
    }

    assertThat(backUp(copy).errors()).contains("use a new folder");
    assertThat(backUp(data).status()).isZero();
  }

  @Test
  void devFoundsNothingWhereItsLogWasLostSoABackupCanFillIt() throws Exception {
    assertThat(backUp(data).status()).isZero();
    Files.move(data.resolve("log"), folder.resolve("lost"));

    assertThatThrownBy(() -> new DevProcess(application, data).close())
        .hasMessageContaining("the log is empty");
    assertThat(Commands.run("restore", backup, "--log", data).status()).isZero();
  }

  /** Damage that destroys the last records and their seal leaves just such a log. */
  @Test
  void devRefusesALogThatLacksOnlyItsLastRequest() throws Exception {
    try (DevProcess dev = new DevProcess(application, data, SELDOM)) {
      add(dev, "last");
    }
    swapLog(Files.createDirectory(folder.resolve("own")), folder.resolve("copy"));

    assertThatThrownBy(() -> new DevProcess(application, data).close())
        .hasMessageContaining("the log has gone back");
  }

  @Test
  void requestsThatNoSnapshotHoldsCountForBackupsAndExports() throws Exception {
    Path copy = folder.resolve("copy");
    for (Path each : List.of(data, copy)) {
      try (DevProcess dev = new DevProcess(application, each, SELDOM)) {
        for (int i = 0; i < (each == data ? 3 : 6); i++) {
          add(dev, each.getFileName().toString());
        }
      }
    }
    assertThat(backUp(data).status()).isZero();
    assertThat(backUp(copy).errors()).contains("use a new folder");

    Path export = folder.resolve("export");
    var allowed =
        CompletableFuture.supplyAsync(
            () ->
                Commands.run(
                    "export", "--log", copy, "-o", folder.resolve("old"), "--allow-incomplete"));
    Commands.Outcome refused = Commands.run("export", "--log", data, "-o", export);
    assertThat(refused.status()).isOne();
    assertThat(refused.errors()).contains("--allow-incomplete");
    assertThat(export).isEmptyDirectory();
    assertThat(allowed.get().status()).isZero();
  }

  @Test
  void aFeedStopsAtARestoreAndTheOldDiskDoesNot() throws Exception {
    assertThat(backUp(data).status()).isZero();
    Path restored = folder.resolve("restored");
    assertThat(Commands.run("restore", backup, "--log", restored).status()).isZero();

    HeldOutput out = new HeldOutput();
    StringWriter errors = new StringWriter();
    CompletableFuture<Integer> status;
    int port = FreePorts.run(1);
    try (DevProcess dev = new DevProcess(port, application, data, OFTEN)) {
      long abandoned = addAndAwaitSnapshot(dev, "abandoned");
      String[] feed = {
        "feed",
        "--url",
        "http://127.0.0.1:" + port,
        "--after",
        "" + Marks.at(abandoned - 1, data),
        "--until",
        "" + (abandoned + 5)
      };
      status =
          CompletableFuture.supplyAsync(
              () ->
                  Main.commandLine()
                      .setOut(new PrintWriter(out))
                      .setErr(new PrintWriter(errors, true))
                      .execute(feed));
      out.begun.await();
    }
    Files.move(data.resolve("store"), restored.resolve("store"));
    try (DevProcess dev = new DevProcess(port, application, restored, OFTEN)) {
      for (int i = 0; i < 10; i++) {
        addAndAwaitSnapshot(dev, "restored");
      }
      out.released.complete(null);

      assertThat(status.get()).isOne();
      assertThat(errors.toString()).contains("before a restore");
    }
  }

  @Test
  void aDiskGivesWayToALaterRestoreButNotToAnEarlierOne() throws Exception {
    assertThat(backUp(data).status()).isZero();
    Path earlier = restore("earlier");
    Path later = restore("later");
    try (DevProcess dev = new DevProcess(application, earlier, OFTEN)) {
      addAndAwaitSnapshot(dev, "abandoned");
    }
    Files.move(earlier.resolve("store"), later.resolve("store"));
    try (DevProcess dev = new DevProcess(application, later, OFTEN)) {
      addAndAwaitSnapshot(dev, "kept");
      addAndAwaitSnapshot(dev, "stored");
    }
    Files.move(later.resolve("store"), earlier.resolve("store"));

    assertThatThrownBy(() -> new DevProcess(application, earlier, OFTEN).close())
        .hasMessageContaining("an earlier restore than the disk");
  }

  @Test
  void aWorkerReturnsFromAStagingCopyAndADamagedStoreIsStillAWitness() throws Exception {
    assertThat(backUp(data).status()).isZero();
    try (DevProcess dev = new DevProcess(application, data, OFTEN)) {
      addAndAwaitSnapshot(dev, "kept");
      addAndAwaitSnapshot(dev, "stored");
    }
    Path own = Files.createDirectory(folder.resolve("own"));
    Path staging = restore("staging");
    swapLog(own, staging);
    try (DevProcess dev = new DevProcess(application, data, OFTEN)) {
      addAndAwaitSnapshot(dev, "staged");
      addAndAwaitSnapshot(dev, "staged too");
    }
    assertThat(data).isDirectoryContaining("glob:**/store-set-aside-*");
    swapLog(staging, own);
    assertThatThrownBy(() -> new DevProcess(application, data, OFTEN).close())
        .hasMessageContaining("from before the restore");
    Files.move(data.resolve("store"), staging.resolve("given-up"));
    try (DevProcess dev = new DevProcess(application, data, OFTEN)) {
      assertThat(dev.get("/v1/admin/entities/Tally").path("keys").toString())
          .contains("kept")
          .doesNotContain("staged");
      addAndAwaitSnapshot(dev, "back");
    }

    Files.createFile(data.resolve("store/DAMAGED"));
    swapLog(own, folder.resolve("copy"));
    assertThatThrownBy(() -> new DevProcess(application, data, OFTEN).close())
        .hasMessageContaining("the log has gone back");
  }

  @Test
  void aNewFeedStopsAtARestore() throws Exception {
    assertThat(backUp(data).status()).isZero();
    long mark;
    try (DevProcess dev = new DevProcess(application, data, OFTEN)) {
      mark = addAndAwaitSnapshot(dev, "abandoned");
    }
    Path restored = restore("restored");
    int port = FreePorts.run(1);
    try (DevProcess dev = new DevProcess(port, application, restored, OFTEN)) {
      long last = 0;
      for (int i = 0; i < 2 || last <= mark; i++) {
        last = addAndAwaitSnapshot(dev, "restored");
      }
      String feed = "feed --url http://127.0.0.1:%d --until %d --after ".formatted(port, last);
      assertThat(run(feed + exportedMarkOf(data)).errors()).contains("before a restore");
      assertThat(run(feed + Marks.at(last - 1, restored)).status()).isZero();
      Mark borrowed = new Mark(last - 1, Marks.at(mark, data).history());
      assertThat(run(feed + borrowed).errors()).contains("before a restore");
      assertThat(run(feed + mark).errors()).contains("not a whole mark");
    }
  }

  @Test
  void theFirstRequestAfterARestoreIsReplayedAndRestoredLikeAnyOther() throws Exception {
    long end = Long.parseLong(outputOf("backup --log " + data + " -o " + backup).strip());
    Path restored = folder.resolve("restored");
    assertThat(Commands.run("restore", backup, "--log", restored).errors())
        .contains("--after " + Marks.at(end, restored));
    long first;
    try (DevProcess dev = new DevProcess(application, restored, SELDOM)) {
      first = add(dev, "after");
    }
    assertThat(first).isGreaterThan(end + 1_000_000_000);
    backup = folder.resolve("second backup");
    assertThat(backUp(restored).status()).isZero();

    for (Path each : List.of(restored, restore("again"))) {
      int port = FreePorts.run(1);
      try (DevProcess dev = new DevProcess(port, application, each, OFTEN)) {
        long last = addAndAwaitSnapshot(dev, "last");
        String feed = "feed --url http://127.0.0.1:" + port + " --until " + last + " --after ";
        assertThat(outputOf(feed + Marks.at(end, each))).contains("Tally/after", "Tally/last");
        assertThat(run(feed + Marks.at(end + 1, data)).errors()).contains("before a restore");
      }
    }
  }

  @Test
  void aLogThatWasPutBackAndPurgedIsToldFromTheOneBefore() throws Exception {
    int port = FreePorts.run(1);
    String url = " --url http://127.0.0.1:" + port;
    long mark;
    String token;
    String cursor;
    try (DevProcess dev = new DevProcess(port, application, data, OFTEN)) {
      mark = addAndAwaitSnapshot(dev, "abandoned");
      token =
          outputOf("feed --until " + mark + url).replaceFirst("(?s).*\"mark\":\"([^\"]+).*", "$1");
      cursor = dev.get("/v1/admin/entities/Tally?limit=1").path("cursor").asText();
      assertThat(backUp(data).status()).isZero();
    }
    Path copy = folder.resolve("copy");
    try (DevProcess dev = new DevProcess(port, application, copy, OFTEN)) {
      for (long last = 0; last <= mark + 1; ) {
        last = addAndAwaitSnapshot(dev, "other");
      }
      String feed = "feed --until " + (mark + 1) + url + " --after ";
      assertThat(run(feed + token).errors()).contains("put back");
      assertThat(dev.get("/v1/admin/entities/Tally?cursor=" + cursor).toString())
          .contains("put back");
      assertThat(run(feed + mark).errors()).contains("not a whole mark");
      assertThat(run("purge" + url).status()).isZero();
    }
    assertThat(backUp(copy).errors()).contains("use a new folder");
  }

  private String exportedMarkOf(Path log) throws IOException {
    Path export = Files.createTempDirectory(folder, "export");
    return outputOf("export --log " + log + " -o " + export).strip();
  }

  private static Commands.Outcome run(String line) {
    return Commands.run((Object[]) line.split(" ", -1));
  }

  private static String outputOf(String line) {
    StringWriter out = new StringWriter();
    assertThat(Main.commandLine().setOut(new PrintWriter(out, true)).execute(line.split(" ", -1)))
        .isZero();
    return out.toString();
  }

  private void swapLog(Path keeper, Path source) throws IOException {
    Files.move(data.resolve("log"), keeper.resolve("log"));
    Files.move(source.resolve("log"), data.resolve("log"));
  }

  private Path restore(String name) {
    Path restored = folder.resolve(name);
    assertThat(Commands.run("restore", backup, "--log", restored).status()).isZero();
    return restored;
  }

  private Commands.Outcome backUp(Path log) {
    return Commands.run("backup", "--log", log, "-o", backup);
  }

  private static long add(DevProcess dev, String key) throws Exception {
    var request = DevProcess.request(UUID.randomUUID().toString(), "Tally", "add", key, 0, 1);
    return dev.call(List.of(request)).at("/0/position").asLong();
  }

  private static long addAndAwaitSnapshot(DevProcess dev, String key) throws Exception {
    long position = add(dev, key);
    assertThat(dev.get("/v1/admin/entities/Tally").path("keys").toString()).contains(key);
    return position;
  }

  /** Holds up its writer, as a slow consumer would. */
  private static final class HeldOutput extends Writer {
    final CountDownLatch begun = new CountDownLatch(1);
    final CompletableFuture<Void> released = new CompletableFuture<>();

    @Override
    public void write(char[] text, int from, int length) throws IOException {
      begun.countDown();
      released.join();
    }

    @Override
    public void flush() {}

    @Override
    public void close() {}
  }
}
