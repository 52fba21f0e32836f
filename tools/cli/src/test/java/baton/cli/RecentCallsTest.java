package baton.cli;

import static org.assertj.core.api.Assertions.assertThat;

import baton.cli.compile.CompiledApplication;
import baton.engine.batch.Submission;
import baton.engine.cluster.settings.Settings;
import baton.server.disk.HashDisk;
import baton.server.effects.Webhooks;
import baton.server.filelog.FileLog;
import baton.server.http.backend.CallGroup;
import baton.server.worker.Founder;
import baton.server.worker.MappedCrashMarkers;
import baton.server.worker.MemoryBounds;
import baton.server.worker.RunningWorker;
import baton.steps.calls.Catalogue;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.locks.ReentrantLock;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A rehearsal writes the calls that it imitates to files, so they may outlast no purge. */
@Timeout(120)
class RecentCallsTest {
  @TempDir Path folder;

  @Test
  void aPeriodicPurgeEndsARehearsalAndForgetsTheCalls() throws Exception {
    try (FileLog log = new FileLog(folder.resolve("log"))) {
      Path application = Bank.writeSource(folder.resolve("app"), "one");
      Founder.foundIfEmpty(log, CompiledApplication.compile(application));
      RunningWorker worker = start(log);
      ReentrantLock copies = worker.copiesLock();
      try {
        copies.lock(); // As a rehearsal does.
        Await.until(() -> worker.status() != null && worker.status().ready());
        Catalogue catalogue = worker.backend().program().catalogue();
        Submission call =
            new Submission.Call("1", catalogue.encode("Account", null, "version", "[]"));
        Await.until(
            () -> worker.backend().submit(new CallGroup(1, List.of(call), catalogue, _ -> {})));
        assertThat(worker.recentCalls()).hasSize(1);

        Await.until(copies::hasQueuedThreads);
        copies.unlock();
        copies.lock(); // It is fair, so the purge has had its turn.
        assertThat(worker.recentCalls()).isEmpty();
      } finally {
        worker.leave();
        worker.end().join();
      }
    }
  }

  private RunningWorker start(FileLog log) throws Exception {
    return RunningWorker.alone(
        "alone",
        new RunningWorker.Parts(
            Settings.DEFAULT.with("purgeSeconds", 2),
            log,
            OptionalLong::empty,
            HashDisk.open(folder.resolve("store"), MemoryBounds.diskBytes()),
            new MappedCrashMarkers(folder.resolve("visits")),
            new Webhooks(Map.of(), List.of(), Webhooks.USUAL_TIMEOUT),
            null));
  }
}
