package baton.server.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import baton.engine.cluster.control.ControlLogState;
import baton.engine.cluster.control.LoggedBatch;
import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.control.Timeline;
import baton.engine.cluster.membership.Founding;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.port.Streams;
import baton.engine.state.Partitioner;
import baton.server.archive.LogHead;
import baton.server.archive.LogReader;
import baton.server.archive.Mark;
import baton.server.filelog.FileLog;
import baton.server.files.SyncedFiles;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two runs part after their first snapshot, as when a copy of the log is put back. */
class BackupHistoryTest {
  private final List<FileLog> logs = new ArrayList<>();

  @TempDir Path folder;

  private Path backup;
  private MadeHistory old;
  private MadeHistory other;

  @BeforeEach
  void beginAlike() throws IOException {
    backup = folder.resolve("backup");
    old = new MadeHistory(newLog()).batch(10, 1).cut();
    other = new MadeHistory(newLog()).batch(10, 1).cut();
  }

  @AfterEach
  void closeLogs() throws IOException {
    for (FileLog log : logs) {
      log.close();
    }
  }

  @Test
  void anotherReleaseIsRefusedAlthoughAllSnapshotsAgree() throws IOException {
    backUp(old.deploy("second"));

    assertRefused(other);
    assertRefused(other.deploy("SECOND"));
    backUp(old.batch(10, 2).cut().deploy("third"));
  }

  @Test
  void aDeployAtAnotherPositionIsRefusedEvenAfterATrim() throws IOException {
    backUp(old.batch(10, 2).cut());
    assertRefused(other.deploy("second").batch(20, 3).cut().cut().trim());

    backUp(old.deploy("second"));
    assertRefused(other);
  }

  @Test
  void aLaterSnapshotAtAnEarlierPositionIsRefusedEvenAfterATrim() throws IOException {
    backUp(old.batch(10, 2).cut());

    assertRefused(other.batch(1, 3).cut().batch(1, 3).cut().trim().batch(20, 3).cut());
  }

  @Test
  void aBackupGoesOnAfterATrim() throws IOException {
    backUp(old.batch(10, 2));

    assertThat(backUp(old.cut().batch(10, 3).cut().trim()).hasGap()).isTrue();
    assertThat(restore(OptionalLong.empty()).snapshot().orElseThrow().digest()).isEqualTo(6);
  }

  @Test
  void aLogThatWasPutBackIsRefusedAlthoughItIsTrimmedPastTheBackup() throws IOException {
    backUp(old.lead(1).batch(10, 2).cut());
    other.lead(2).batch(10, 30).cut().batch(10, 400).cut().trim();

    assertRefused(other);
    assertThat(restore(OptionalLong.of(19)).snapshot().orElseThrow().digest()).isEqualTo(3);
    assertThat(restore(OptionalLong.empty()).snapshot().orElseThrow().digest()).isEqualTo(3);
    assertThat(backUp(old.lead(3).batch(10, 4).cut().cut().trim()).hasGap()).isTrue();
  }

  @Test
  void soIsOneThatWasCopiedWithinTheBackupsLastEpoch() throws IOException {
    other.lead(1).batch(10, 2);
    backUp(old.lead(1).batch(10, 2).batch(10, 3));

    assertRefused(other.lead(2).batch(20, 4).cut().cut().trim());
  }

  @Test
  void aForgottenEpochNeedsTheSnapshotsToCompare() throws IOException {
    backUp(old.lead(-1).batch(10, 2).cut());
    backUp(old, folder.resolve("second"));
    for (int i = 0; i < Timeline.MAX_EPOCHS; i++) {
      old.lead(i).batch(1, 1);
    }

    backUp(old.cut(), folder.resolve("second"));
    assertRefused(old.cut().trim());
  }

  @Test
  void aNameIsOfTheLogsThatHaveAllOfItsHistory() {
    old.lead(1).batch(10, 2).batch(10, 3);
    other.lead(1).batch(10, 2);
    Mark shared = headOf(old).markAt(19);
    Mark lost = headOf(old).markAt(20);

    assertThat(headOf(other).continues(lost)).isFalse();
    assertThat(headOf(other.lead(2).batch(20, 4)).continues(lost)).isFalse();
    assertThat(headOf(other).continues(shared)).isTrue();
    assertThat(headOf(old.lead(3).batch(1, 1)).continues(lost)).isTrue();
  }

  @Test
  void noRestoreUsesThePositionsOfAnEarlierRunWhateverTheClockSays() {
    long now = 1L << 50;
    Timeline first = Timeline.EMPTY.restoredAt(10, 10, 20, now);
    assertThat(first.nextPosition(10)).isEqualTo(now);

    for (long clock : new long[] {0, now + 1, Long.MAX_VALUE}) {
      Timeline second = first.restoredAt(now + 5, now + 5, now + 9, clock);
      assertThat(second.nextPosition(now + 5)).isBetween(now + 1_000_000_000, (1L << 53) - now);
      assertThat(
              LongStream.of(10, 11, 20, now + 1, now + 5, now + 6).filter(second::isAbandonedEnd))
          .containsExactly(11L, 20L, now + 6);
    }
  }

  /** A stated limit: the second restore has only the same backup, and its clock. */
  @Test
  void twoRestoresOfOneBackupSharePositionsOnlyIfTheClockWasSetBack() {
    long now = 1L << 50;
    long reached = Timeline.EMPTY.restoredAt(10, 10, 20, now).nextPosition(10) + 5_000_000;
    assertThat(Timeline.EMPTY.restoredAt(10, 10, 20, now + 60_000_000).nextPosition(10))
        .isGreaterThan(reached);

    long second = Timeline.EMPTY.restoredAt(10, 10, 20, now + 1_000_000).nextPosition(10);

    assertThat(second).isLessThan(reached);
  }

  @Test
  void aSnapshotWithinABatchEndsNoBackupAndRepeatsNoBatch() throws IOException {
    backUp(old.batch(10, 2));
    backUp(old.cutWithinLastBatch());
    assertThat(restore(OptionalLong.empty()).batches())
        .extracting(LoggedBatch::endPosition)
        .containsExactly(20L);
    assertRefused(other.batch(10, 3).cutWithinLastBatch().batch(10, 4));

    backUp(old.batch(10, 4).cut());
    assertThat(restore(OptionalLong.of(24)).batches())
        .extracting(LoggedBatch::endPosition)
        .containsExactly(20L, 25L);
  }

  @Test
  void aBackupThatMixesTwoHistoriesIsNotRestored() throws IOException {
    Path oldBackup = folder.resolve("old");
    backUp(old.batch(10, 2).cut(), oldBackup);
    backUp(other.batch(10, 3).cut());
    backUp(other.batch(10, 4).cut().batch(10, 5).cut());

    // The folder as 0.2.0 would have left it, with the first run's deltas from the old history.
    BackupListing listing = new BackupFolder(new FolderStore(backup)).verify();
    List<BackupListing.Segment> segments = new ArrayList<>(listing.segments());
    BackupListing.Segment foreign =
        new BackupFolder(new FolderStore(oldBackup)).verify().segments().getFirst();
    String name = foreign.file().name();
    segments.replaceAll(each -> each.file().name().equals(name) ? foreign : each);
    Files.copy(oldBackup.resolve(name), backup.resolve(name), StandardCopyOption.REPLACE_EXISTING);
    new BackupFolder(new FolderStore(backup))
        .publish(
            new BackupListing(
                listing.format(),
                listing.clusterId(),
                listing.codeHash(),
                listing.releases(),
                listing.bases(),
                segments,
                listing.layers()));

    assertThatThrownBy(() -> restore(OptionalLong.empty()))
        .isInstanceOf(BackupRefused.class)
        .hasMessageContainingAll("mixes two histories", "snapshot 2");
  }

  @Test
  void everyFileIsSyncedBeforeTheListingNamesIt() throws IOException {
    List<Path> synced = SyncedFiles.during(() -> backUp(old));

    assertThat(new BackupFolder(new FolderStore(backup)).verify().files())
        .isNotEmpty()
        .allSatisfy(
            file ->
                assertThat(synced)
                    .containsSubsequence(
                        backup.resolve(file.name()), backup.resolve("backup.json.draft"), backup));
  }

  @Test
  void aRestoredClusterKeepsThePartitionerOfItsBackup() throws IOException {
    backUp(old);

    assertThat(restore(OptionalLong.empty()).snapshot().orElseThrow().partitioner())
        .isEqualTo(Partitioner.keyedBy(7));
  }

  @Test
  void aRestoreComesAfterThatOfItsBackupWhateverTheClockSays() throws IOException {
    backUp(old);
    Snapshot restored = restore(OptionalLong.empty()).snapshot().orElseThrow();
    long key = restored.fingerprintKey();

    assertThat(Snapshot.restoreMicros(restored.idOfRestoreAt(1), key))
        .isGreaterThan(Snapshot.restoreMicros(restored.clusterId(), key));
  }

  @Test
  void anUnfinishedReplayIsRestoredFromTheSnapshotBeforeIt() throws IOException {
    backUp(old.batch(10, 2).cutWithinLastBatch());

    ControlLogState restored = restore(OptionalLong.empty());
    assertThat(restored.snapshot().orElseThrow().position()).isEqualTo(10);
    assertThat(restored.batches().getLast().endPosition()).isEqualTo(20);
    assertThat(restored.timeline().gaps()).hasSize(1);
    assertThat(restore(OptionalLong.of(9)).timeline().gaps()).hasSize(1);

    backUp(old.cut());
    assertThat(restore(OptionalLong.empty()).timeline().gaps()).hasSize(1);
    backUp(old.lead(1).batch(10, 3).cutWithinLastBatch());
    assertThat(restore(OptionalLong.empty()).timeline().gaps()).hasSize(1);
  }

  @Test
  void theBatchesOfAnInterruptedRestoreAreNotTakenTwice() throws IOException {
    backUp(old.batch(10, 2).cutWithinLastBatch());
    FileLog whole = newLog();
    new BackupRestorer(new FolderStore(backup), OptionalLong.empty()).fill(whole);
    List<byte[]> records =
        whole.readFrom(Streams.CONTROL, 0).stream().map(Log.Entry::bytes).toList();
    FileLog interrupted = newLog();
    interrupted.append(Streams.CONTROL, records.subList(0, records.size() - 1));

    new BackupRestorer(new FolderStore(backup), OptionalLong.empty()).fill(interrupted);

    assertThat(ControlLogState.read(interrupted).batches()).hasSize(1);
  }

  @Test
  void aLogIsNotEmptyOnceARestoreHasBegunToCopyTheState() throws IOException {
    backUp(old.batch(10, 2).cut());
    FileLog log = newLog();
    Log interrupted =
        (Log)
            Proxy.newProxyInstance(
                Log.class.getClassLoader(),
                new Class<?>[] {Log.class},
                (_, method, arguments) -> {
                  if (method.getName().equals("append") && Streams.isRestored((int) arguments[0])) {
                    throw new IllegalStateException("killed");
                  }
                  return method.invoke(log, arguments);
                });
    BackupRestorer restorer = new BackupRestorer(new FolderStore(backup), OptionalLong.empty());
    assertThatThrownBy(() -> restorer.fill(interrupted)).hasMessage("killed");

    assertThat(Founding.attempt(log, new byte[1], 7)).isFalse();
    new BackupRestorer(new FolderStore(backup), OptionalLong.empty()).fill(log);
    assertThat(ControlLogState.read(log).snapshot()).isPresent();
  }

  @Test
  void aMarkEndsAtTheSettledPosition() {
    LogHead head = headOf(old.lead(1).place(3).finish(30, 400).finish(10, 2));

    assertThat(head.endPosition()).isEqualTo(20);
    assertThat(head.nextPosition()).isEqualTo(40);
    assertThat(head.continues(head.markAt(19))).isTrue();
    assertThat(head.continues(head.markAt(20))).isFalse();
  }

  @Test
  void aMarkDoesNotPassOverAGapThatAnOldCopyOfTheLogHasVoided() {
    old.lead(1).place(3).finish(30, 400).finish(10, 2).finish(20, 30);
    other.lead(1).place(3).finish(30, 400).finish(10, 2).closeGaps(2);

    assertThat(headOf(other).endPosition()).isEqualTo(headOf(old).endPosition());
    assertThat(headOf(other).continues(headOf(old).markAt(19))).isTrue();
    assertThat(headOf(other).continues(headOf(old).markAt(39))).isFalse();
  }

  @Test
  void batchesThatCommitOutOfOrderAreRestoredInOrder() throws IOException {
    backUp(old.lead(1).place(3).finish(30, 400).finish(20, 30).finish(10, 2).cut().batch(5, 1));

    assertThat(restore(OptionalLong.of(29)).batches())
        .extracting(LoggedBatch::endPosition, LoggedBatch::digest)
        .containsExactly(tuple(20L, 3L), tuple(30L, 33L));
  }

  @Test
  void aBackupOfADeadClusterHasWhatWasAcknowledgedAboveAGap() throws IOException {
    Backup.Result result = backUp(old.lead(1).place(4).finish(30, 400).finish(10, 2));
    assertThat(result.position()).isEqualTo(19);
    assertThat(result.lastRequestPosition()).isEqualTo(39);

    ControlLogState restored = restore(OptionalLong.empty());
    assertThat(restored.unsettledBatches()).isEmpty();
    assertThat(restored.batches())
        .extracting(LoggedBatch::endPosition, LoggedBatch::digest)
        .containsExactly(tuple(20L, 3L), tuple(30L, 3L), tuple(40L, 403L), tuple(50L, 403L))
        .hasSameSizeAs(headOf(old.closeGaps(2)).batches());
    backUp(old.cut());
    assertThat(restore(OptionalLong.empty()).snapshot().orElseThrow().digest()).isEqualTo(403);
  }

  @Test
  void theNextBackupHasWhatAStalledClusterPutInItsGaps() throws IOException {
    backUp(old.lead(1).place(2).finish(20, 30));
    assertRefused(other.lead(1).place(1).finish(10, 2));

    backUp(old.finish(10, 2));

    assertThat(restore(OptionalLong.empty()).batches())
        .extracting(LoggedBatch::digest)
        .containsExactly(3L, 33L);
    assertThat(backup).isDirectoryNotContaining("glob:**/unsettled*");
  }

  @Test
  void thePositionOfAStalledClustersBackupMeansTheSameOnceItHasGoneOn() throws IOException {
    OptionalLong printed =
        OptionalLong.of(backUp(old.lead(1).place(3).finish(10, 2).finish(30, 400)).position());
    long digest = restore(printed).batches().getLast().digest();
    assertThat(warningAt(printed)).get().asString().contains("also holds");
    assertThat(warningAt(OptionalLong.empty())).get().asString().contains("still open");

    backUp(old.finish(20, 30));

    assertThat(restore(printed).batches().getLast().digest()).isEqualTo(digest);
    assertThat(warningAt(printed)).isEmpty();
    assertThat(warningAt(OptionalLong.empty())).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLogThatLacksWhatWasSavedAboveAGapIsRefused(boolean keepsFeed) throws IOException {
    backUp(old.lead(1).place(4).finish(20, 30).finish(30, 400));
    (keepsFeed ? other : other.withoutFeed()).lead(1).place(4).finish(20, 30);

    assertRefused(other);
    assertRefused(other.closeGaps(2));
    assertRefused(other.cut());
    assertRefused(other.lead(3).batch(100, 5).cut());
    assertThat(restore(OptionalLong.empty()).batches().getLast().digest()).isEqualTo(431);
  }

  @Test
  void soIsOneThatGaveThosePositionsOutAgainAndWasTrimmed() throws IOException {
    backUp(old.lead(1).place(4).finish(20, 30).finish(40, 400));
    other.withoutFeed().lead(1).place(2).finish(20, 30).closeGaps(2);

    assertRefused(other.lead(3).batch(100, 5).cut());
    assertRefused(other.cut().trim());
  }

  @Test
  void whatWasSavedAboveAGapGoesOnlyOnceTheLogIsSeenToHaveIt() throws IOException {
    Path prompt = folder.resolve("prompt");
    backUp(old.withoutFeed().lead(1).place(2).finish(20, 30));
    backUp(old, prompt);

    backUp(old.closeGaps(2).cut().lead(3).batch(10, 5).cut(), prompt);
    assertThat(prompt).isDirectoryNotContaining("glob:**/unsettled*");

    backUp(old.cut().trim());
    backUp(old.batch(10, 6).cut());
    assertThat(restore(OptionalLong.of(29)).batches().getLast().digest()).isEqualTo(31);
    assertThat(restore(OptionalLong.empty()).snapshot().orElseThrow().digest()).isEqualTo(42);
  }

  @Test
  void aLogWithOnlyTheFirstOfTwoSpooledManifestsIsRefused() throws IOException {
    old.lead(1).place(2).spool().finish(10, 2).finish(20, 30);
    assertThat(backUp(old).lastRequestPosition()).isEqualTo(29);

    other.lead(1).place(1).finish(10, 2).lead(2).batch(100, 5);

    assertRefused(other);
    assertThat(restore(OptionalLong.empty()).batches().getLast().digest()).isEqualTo(33);
  }

  @Test
  void aLeaderThatFilledItsGapsNeedsNoOtherProof() throws IOException {
    backUp(old.withoutFeed().lead(1).place(2).finish(20, 30));

    backUp(old.finish(10, 2).cut().cut().trim());

    assertThat(backup).isDirectoryNotContaining("glob:**/unsettled*");
  }

  @Test
  void aRestoreBeginsAnewIfABackupDeletesAFileUnderIt() throws Exception {
    backUp(old.lead(1).place(2).finish(20, 30));
    FileLog log = newLog();
    AtomicInteger beginnings = new AtomicInteger();

    BackupRestorer restorer =
        BackupRestorer.restore(
            new FolderStore(backup),
            OptionalLong.empty(),
            checked -> {
              if (beginnings.incrementAndGet() == 1) {
                backUp(old.finish(10, 2));
              }
              checked.fill(log);
            });

    assertThat(beginnings).hasValue(2);
    assertThat(restorer.lastPosition()).isEqualTo(29);
    assertThat(restorer.warning()).as("of the open positions that the first backup had").isEmpty();
    assertThat(new LogReader(log, Duration.ZERO).head().endPosition()).isEqualTo(30);
  }

  @Test
  void aRestoreNamesTheMarkOfWhatItWrote() throws IOException {
    backUp(old.lead(1).batch(10, 2).cut().lead(2).batch(10, 3));
    for (long position : new long[] {-1, 9, 15, 19, 29}) {
      FileLog log = newLog();
      var restorer = new BackupRestorer(new FolderStore(backup), OptionalLong.of(position));
      restorer.fill(log);

      assertThat(restorer.mark())
          .isEqualTo(new LogReader(log, Duration.ZERO).head().markAt(position));
    }
  }

  @Test
  void aBackupWaitsForAGapToBeFilled() throws Exception {
    old.lead(1).place(2).finish(20, 30);
    LogReader reader = new LogReader(old.log, Duration.ofMinutes(1));
    FutureTask<LogHead> settled = new FutureTask<>(reader::awaitSettled);
    Thread waiter = Thread.ofPlatform().start(settled);
    while (waiter.isAlive() && waiter.getState() != Thread.State.TIMED_WAITING) {
      Thread.onSpinWait();
    }

    old.finish(10, 2);

    assertThat(settled.get().batches()).extracting(LoggedBatch::digest).containsExactly(3L, 33L);
  }

  private static LogHead headOf(MadeHistory history) {
    return new LogReader(history.log, Duration.ZERO).head();
  }

  private void assertRefused(MadeHistory history) {
    assertThatThrownBy(() -> backUp(history))
        .isInstanceOf(BackupRefused.class)
        .hasMessageContaining("use a new folder");
  }

  private Backup.Result backUp(MadeHistory history) throws IOException {
    return backUp(history, backup);
  }

  private static Backup.Result backUp(MadeHistory history, Path path) throws IOException {
    return Backup.take(
        new LogReader(history.withSpools(), Duration.ZERO), new FolderStore(path), Long.MAX_VALUE);
  }

  private ControlLogState restore(OptionalLong position) throws IOException {
    FileLog log = newLog();
    new BackupRestorer(new FolderStore(backup), position).fill(log);
    return ControlLogState.read(log);
  }

  private Optional<String> warningAt(OptionalLong position) throws IOException {
    return new BackupRestorer(new FolderStore(backup), position).warning();
  }

  private FileLog newLog() throws IOException {
    logs.add(new FileLog(folder.resolve("log-" + logs.size())));
    return logs.getLast();
  }
}
