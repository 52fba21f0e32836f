package baton.cli;

import static org.assertj.core.api.Assertions.assertThat;

import baton.cli.compile.CompiledApplication;
import baton.engine.cluster.control.ControlLogState;
import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.port.Streams;
import baton.engine.cluster.settings.Settings;
import baton.server.disk.HashDisk;
import baton.server.effects.Webhooks;
import baton.server.filelog.FileLog;
import baton.server.files.PurgeableLog;
import baton.server.worker.Founder;
import baton.server.worker.MappedCrashMarkers;
import baton.server.worker.MemoryBounds;
import baton.server.worker.RunningWorker;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** On a Kafka that is not Baton's, a retention time would expire what 0.2 has written. */
class ExpirableRecordsTest {
  @TempDir Path folder;

  @Test
  @Timeout(60)
  void aLeaderWritesOneBaseBeyondThem() throws Exception {
    try (FileLog log = new FileLog(folder.resolve("log"))) {
      Path application = Bank.writeSource(folder.resolve("app"), "one");
      Founder.foundIfEmpty(log, CompiledApplication.compile(application));
      long[] ends = new long[Streams.COUNT];
      int[] streams = IntStream.range(0, Streams.COUNT).filter(Streams::isRestored).toArray();
      for (int stream : streams) {
        ends[stream] = log.append(stream, List.of(new byte[1]))[0] + 1;
      }

      RunningWorker worker = start(withExpirableEnds(log, ends));
      try {
        while (baseOf(log).number() == 0) {
          Await.pause();
        }
        Snapshot.Base base = baseOf(log);
        for (int stream : streams) {
          assertThat(base.streamOffsets().get(stream)).isGreaterThanOrEqualTo(ends[stream]);
        }
        Thread.sleep(3_000);
        assertThat(baseOf(log)).as("a second would trim the feed's history").isEqualTo(base);
      } finally {
        worker.leave();
        worker.end().join();
      }
    }
  }

  private RunningWorker start(PurgeableLog log) throws Exception {
    return RunningWorker.alone(
        "alone",
        new RunningWorker.Parts(
            Settings.DEFAULT,
            log,
            OptionalLong::empty,
            HashDisk.open(folder.resolve("store"), MemoryBounds.diskBytes()),
            new MappedCrashMarkers(folder.resolve("visits")),
            new Webhooks(Map.of(), List.of(), Webhooks.USUAL_TIMEOUT),
            null));
  }

  private static PurgeableLog withExpirableEnds(FileLog log, long[] ends) {
    return (PurgeableLog)
        Proxy.newProxyInstance(
            PurgeableLog.class.getClassLoader(),
            new Class<?>[] {PurgeableLog.class},
            (_, method, arguments) ->
                method.getName().equals("expirableEnds") ? ends : method.invoke(log, arguments));
  }

  private static Snapshot.Base baseOf(FileLog log) {
    return ControlLogState.read(log).snapshot().orElseThrow().base();
  }
}
