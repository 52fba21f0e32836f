package baton.server.backup;

import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.batch.Batch;
import baton.engine.cluster.control.ControlLogState;
import baton.engine.cluster.control.ControlRecord;
import baton.engine.cluster.control.LoggedBatch;
import baton.engine.cluster.control.Manifest;
import baton.engine.cluster.port.ClusterMember;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.port.Streams;
import baton.engine.cluster.settings.Settings;
import baton.server.archive.LogHead;
import baton.server.archive.LogReader;
import baton.server.filelog.FileLog;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SupersededLogTest {
  private static final String MAY_GO = "";

  private final List<FileLog> logs = new ArrayList<>();

  @TempDir Path folder;

  private MadeHistory old;

  @BeforeEach
  void backUp() throws IOException {
    old = new MadeHistory(newLog()).lead(1).batch(10, 1).cut();
    Backup.take(new LogReader(old.log, Duration.ZERO), backup(), Long.MAX_VALUE);
  }

  @AfterEach
  void closeLogs() throws IOException {
    for (FileLog log : logs) {
      log.close();
    }
  }

  @Test
  void itMayGoOnceItsRestoreHasAWorker() throws Exception {
    Log current = restored();
    assertThat(verdict(old.log, current, false)).contains("no worker has yet served");

    claim(current);
    assertThat(verdict(old.log, current, false)).isEqualTo(MAY_GO);
  }

  @Test
  void neitherTheRestoreItselfNorALaterOneMayGo() throws Exception {
    Log first = claim(restored());
    Log second = claim(restored());

    assertThat(verdict(first, old.log, true)).contains("no later restore");
    assertThat(verdict(first, first, true)).contains("no later restore");
    assertThat(verdict(second, first, true)).contains("no later restore");
    assertThat(verdict(first, second, false)).isEqualTo(MAY_GO);
  }

  @Test
  void requestsThatTheBackupLackedGoOnlyOnTheOperatorsWord() throws Exception {
    old.batch(5, 2);
    Log current = claim(restored());

    assertThat(verdict(old.log, current, false)).contains("position 14", "--discard");
    assertThat(verdict(old.log, current, true)).isEqualTo(MAY_GO);
  }

  @Test
  void aSiblingOfTheRestoreKeepsItsRequests() throws Exception {
    Log live = served(restored());
    Log audit = claim(restored());

    assertThat(verdict(live, audit, false)).contains("not restored from it");
    assertThat(verdict(live, audit, true)).contains("not restored from it");
  }

  @Test
  void aRestoredClusterMayGoOnceItHasItselfBeenRestored() throws Exception {
    Log live = served(restored());
    Log next = claim(restoredFrom(live));

    assertThat(verdict(live, next, false)).isEqualTo(MAY_GO);
    served(live);
    assertThat(verdict(live, next, false)).contains("--discard");
    assertThat(verdict(live, next, true)).isEqualTo(MAY_GO);
  }

  @Test
  void aClusterThatWentOnStaysBesideALaterRestoreOfItsCopy() throws Exception {
    Log staging = served(restored());
    long servedMillis = System.currentTimeMillis() + 1;
    old.at(servedMillis).batch(5, 2);
    while (System.currentTimeMillis() <= servedMillis) {
      Thread.onSpinWait();
    }

    assertThat(verdict(old.log, claim(restoredFrom(staging)), true))
        .contains("served since the restore");
  }

  @Test
  void aClusterThatWentOnBesideACopyForStagingStays() throws Exception {
    Log staging = claim(restored());
    old.at(System.currentTimeMillis() + 1_000).batch(5, 2);

    assertThat(verdict(old.log, staging, true)).contains("served since the restore");
  }

  @Test
  void soDoesOneInWhichAWorkerAnswers() throws Exception {
    Log answered =
        (Log)
            Proxy.newProxyInstance(
                Log.class.getClassLoader(),
                new Class<?>[] {Log.class},
                (_, method, arguments) -> {
                  Object result = method.invoke(old.log, arguments);
                  if (method.getName().equals("append") && arguments[0].equals(Streams.CONTROL)) {
                    claim(old.log);
                  }
                  return result;
                });

    assertThat(verdict(answered, claim(restored()), true)).contains("still uses it");
  }

  private static String verdict(Log old, Log current, boolean discards)
      throws InterruptedException {
    return new SupersededLog(old, current, Duration.ZERO)
        .whyItMustStay(discards, Duration.ZERO)
        .orElse(MAY_GO);
  }

  private static Log claim(Log log) {
    ClusterMember worker = new ClusterMember("b", "b:1", "", 0);
    new ControlRecord.Claim(ControlLogState.read(log).generation(), worker).appendTo(log);
    return log;
  }

  private Log restored() throws IOException {
    FileLog log = newLog();
    new BackupRestorer(backup(), OptionalLong.empty()).fill(log);
    return log;
  }

  private Log restoredFrom(Log source) throws IOException {
    FolderStore store = new FolderStore(folder.resolve("backup-" + logs.size()));
    Backup.take(new LogReader(source, Duration.ZERO), store, Long.MAX_VALUE);
    FileLog log = newLog();
    new BackupRestorer(store, OptionalLong.empty()).fill(log);
    return log;
  }

  /** A new leader commits one batch. */
  private static Log served(Log log) {
    LogHead head = new LogReader(claim(log), Duration.ZERO).head();
    long position = head.timeline().nextPosition(head.endPosition());
    Batch batch = new Batch(position, 0, position, 0, Settings.DEFAULT.limits());
    LoggedBatch logged =
        new LoggedBatch(batch, position + 5, List.of(), LoggedBatch.UNKNOWN_DIGEST, 0);
    ControlLogState state = ControlLogState.read(log);
    new ControlRecord.LeaderAppend(
            state.generation(),
            state.lastCommitted(),
            List.of(head.timeline().with(batch), Manifest.of(logged)))
        .appendTo(log);
    return log;
  }

  private FolderStore backup() {
    return new FolderStore(folder.resolve("backup"));
  }

  private FileLog newLog() throws IOException {
    logs.add(new FileLog(folder.resolve("log-" + logs.size())));
    return logs.getLast();
  }
}
