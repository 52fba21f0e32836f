package baton.server.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.server.archive.LogReader;
import baton.server.filelog.FileLog;
import java.io.Closeable;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class BackupFollowerTest {
  @TempDir Path folder;

  private FileLog log;
  private MadeHistory history;
  private BackupStore store;

  @BeforeEach
  void begin() throws IOException {
    log = new FileLog(folder.resolve("log"));
    history = new MadeHistory(log).lead(1).batch(10, 1).cut();
    store = new FolderStore(folder.resolve("backup"));
  }

  @AfterEach
  void closeLog() throws IOException {
    log.close();
  }

  @Test
  void manyRunsLeaveFewFilesThatRestoreSnapshotsAndTheInputThatTheLogKept() throws IOException {
    try (BackupFollower follower = followerOf(store)) {
      follower.catchUp();
      for (int run = 0; run < 66; run++) {
        history
            .batch(10, 1)
            .cut()
            .batch(10, 2)
            .cut()
            .batch(10, 3)
            .cut()
            .batch(10, 4)
            .cut()
            .batch(10, 5);
        assertThat(follower.catchUp().position()).isEqualTo(59 + 50L * run);
      }
      settle(follower);
    }

    assertThat(new BackupFolder(store).verify().segments()).hasSizeLessThan(7);
    assertThat(store.sizes()).hasSizeLessThan(12);
    for (long position : new long[] {5, 45, 49, 1_229, 1_245, 3_219, 3_305, 3_309}) {
      assertThat(restoredEnd(OptionalLong.of(position))).isEqualTo(position + 1);
    }
  }

  @Test
  void everyReportedPositionCanBeRestoredAlthoughDeltasHaveNoInput() throws IOException {
    List<Long> reported = new ArrayList<>();
    history.withoutFeed();
    try (BackupFollower follower = followerOf(store)) {
      for (int run = 0; run < 9; run++) {
        history.batch(10, 1).batch(10, 2);
        reported.add(follower.catchUp().position());
        if (run % 2 == 0) {
          history.cutWithinLastBatch();
        }
        for (int i = 0; i < Backup.DELTAS_IN_A_SEGMENT / 8; i++) {
          history.batch(10, 3).cut();
        }
      }
      settle(follower);
    }

    assertThat(new BackupFolder(store).verify().segments()).hasSizeLessThan(6);
    for (long position : reported) {
      assertThat(restoredEnd(OptionalLong.of(position))).isEqualTo(position + 1);
    }
  }

  @Test
  void aRunDoesNotWaitForANewBase() throws IOException {
    try (BackupFollower follower = followerOf(store)) {
      follower.catchUp();
      history.trim().batch(10, 2);

      assertThat(follower.catchUp().position()).isEqualTo(19);
      assertThat(new BackupFolder(store).verify().bases()).isEmpty();
      assertThat(restoredEnd(OptionalLong.empty())).isEqualTo(20);
      settle(follower);
    }
    assertThat(new BackupFolder(store).verify().bases()).hasSize(1);
    assertThat(restoredEnd(OptionalLong.empty())).isEqualTo(20);
  }

  @Test
  void whicheverStepFailsTheBackupHoldsAllThatARunHasReported() throws IOException {
    long reported = -1;
    int failureCount = 0;
    try (BackupFollower follower = followerOf(failingNowAndThen(new Random(1)))) {
      for (int run = 0; run < 40; run++) {
        (run % 7 == 6 ? history.trim() : history.cut()).batch(10, run);
        try {
          reported = follower.catchUp().position();
        } catch (IOException failure) {
          assertThat(failure).isNotInstanceOf(BackupRefused.class);
          failureCount++;
        }
        if (reported >= 0) {
          assertThat(restoredEnd(OptionalLong.empty())).isGreaterThan(reported);
        }
      }
    }
    assertThat(failureCount).isBetween(1, 39);
  }

  @Test
  @Timeout(120)
  void damageEndsItWhetherItCameBeforeItsStartOrAfter() throws IOException {
    Path code;
    byte[] whole;
    try (BackupFollower follower = followerOf(store, Duration.ZERO)) {
      follower.catchUp();
      follower.catchUp(); // No run after the second reads the code.
      String name = new BackupFolder(store).verify().releases().getFirst().file().name();
      code = folder.resolve("backup").resolve(name);
      whole = Files.readAllBytes(code);
      Files.delete(code);
      assertEndsWith(follower, name + " is missing");
    }
    Files.write(code, whole);

    BackupListing.Stored deltas = new BackupFolder(store).verify().segments().getFirst().file();
    Files.write(code.resolveSibling(deltas.name()), new byte[(int) deltas.bytes()]);
    try (BackupFollower follower = followerOf(store)) {
      assertEndsWith(follower, deltas.name() + " fails its checksum");
    }
  }

  private static void assertEndsWith(BackupFollower follower, String damage) {
    assertThatThrownBy(
            () -> {
              while (!Thread.currentThread().isInterrupted()) {
                follower.catchUp();
              }
            })
        .isInstanceOf(BackupRefused.class)
        .hasMessageContaining(damage);
  }

  @Test
  void onlyADenialThatLastsEndsIt() throws IOException {
    AtomicBoolean denies = new AtomicBoolean();
    BackupStore guarded =
        (BackupStore)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {BackupStore.class},
                (_, method, arguments) -> {
                  if (denies.get() && method.getExceptionTypes().length > 0) {
                    throw new BackupStore.Denied("The token has expired.", null);
                  }
                  return method.invoke(store, arguments);
                });
    try (BackupFollower follower = followerOf(guarded)) {
      for (int spell = 0; spell < 2; spell++) {
        denies.set(false);
        follower.catchUp();
        denies.set(true);
        for (int run = 1; run < BackupFollower.MAX_DENIED_RUNS; run++) {
          assertThatThrownBy(follower::catchUp).isInstanceOf(BackupStore.Denied.class);
        }
      }
      assertThatThrownBy(follower::catchUp)
          .isInstanceOf(BackupRefused.class)
          .hasMessageContaining("expired");
    }
  }

  /** A step may fail before it has taken effect, or after, as when its answer is lost. */
  private BackupStore failingNowAndThen(Random random) {
    return (BackupStore)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {BackupStore.class},
            (_, method, arguments) -> {
              boolean mayFail =
                  method.getExceptionTypes().length > 0 && !method.getName().equals("lock");
              int fate = mayFail ? random.nextInt(25) : -1;
              Object result = fate == 0 ? null : method.invoke(store, arguments);
              if (fate != 0 && fate != 1) {
                return result;
              } else if (result instanceof Closeable opened) {
                opened.close();
              }
              throw new IOException("the store is away");
            });
  }

  private BackupFollower followerOf(BackupStore target) throws IOException {
    return followerOf(target, Duration.ofDays(1));
  }

  private BackupFollower followerOf(BackupStore target, Duration scrubPeriod) throws IOException {
    return new BackupFollower(
        new LogReader(log, Duration.ZERO), target, Long.MAX_VALUE, Duration.ZERO, scrubPeriod);
  }

  /** Garbage goes at the second sweep that finds it. */
  private static void settle(BackupFollower follower) throws IOException {
    while (follower.hasUpkeep()) {
      follower.catchUp();
    }
    follower.catchUp();
  }

  private long restoredEnd(OptionalLong position) throws IOException {
    try (FileLog restored =
        new FileLog(Files.createTempDirectory(folder, "restored").resolve("log"))) {
      new BackupRestorer(store, position).fill(restored);
      return new LogReader(restored, Duration.ZERO).head().endPosition();
    }
  }
}
