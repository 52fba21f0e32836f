package baton.lognode;

import static org.assertj.core.api.Assertions.assertThat;

import baton.lognode.folder.KafkaFolder;
import baton.lognode.folder.Segment;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.FutureTask;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.server.storage.log.FetchIsolation;
import org.apache.kafka.server.util.KafkaScheduler;
import org.apache.kafka.storage.internals.log.LogConfig;
import org.apache.kafka.storage.internals.log.LogDirFailureChannel;
import org.apache.kafka.storage.internals.log.ProducerStateManagerConfig;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.apache.kafka.storage.log.metrics.BrokerTopicStats;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SingleSyncLogTest {
  @TempDir Path folder;

  @Test
  void everyAppendSyncsItsRecordsAndTheNameOfANewFile() throws Exception {
    Path replica = folder.resolve("baton-0");
    KafkaScheduler scheduler = new KafkaScheduler(1);
    scheduler.startup();
    try (UnifiedLog log = open(replica, scheduler)) {
      append(log);
      SingleSyncLog.installIn(Set.of(log), _ -> {});
      assertThat(RunningKafka.opened(UnifiedLog.class, "localLog").get(log))
          .isInstanceOf(SingleSyncLog.class);

      for (int fileCount = 1, offset = 1; offset < 8; offset++) {
        List<Path> synced = append(log);

        List<Segment> files = KafkaFolder.segmentsOf(replica);
        assertThat(synced).contains(files.getLast().file());
        if (files.size() > fileCount) {
          assertThat(synced).contains(replica);
        }
        fileCount = files.size();
        assertThat(log.recoveryPoint()).isEqualTo(log.logEndOffset()).isEqualTo(offset + 1);
      }
      assertThat(KafkaFolder.segmentsOf(replica)).hasSize(3);

      log.truncateTo(3);
      assertThat(append(log)).contains(KafkaFolder.segmentsOf(replica).getLast().file());
    } finally {
      scheduler.shutdown();
    }
  }

  /** Followers may then hold a record before the leader's disk does, but nothing may commit it. */
  @Test
  void aRecordCanBeFetchedDuringItsSyncAndCommittedOnlyAfterIt() throws Exception {
    KafkaScheduler scheduler = new KafkaScheduler(1);
    scheduler.startup();
    try (UnifiedLog log = open(folder.resolve("baton-0"), scheduler)) {
      var fetch = new FutureTask<>(() -> log.read(0, 1 << 20, FetchIsolation.LOG_END, true));
      var commit =
          new FutureTask<>(() -> log.maybeIncrementHighWatermark(log.logEndOffsetMetadata()));
      Thread follower = new Thread(() -> List.of(fetch, commit).forEach(Runnable::run));
      SingleSyncLog.installIn(
          Set.of(log),
          _ -> {
            if (follower.getState() == Thread.State.NEW) {
              follower.start();
              while (follower.isAlive()
                  && !(fetch.isDone() && follower.getState() == Thread.State.BLOCKED)) {
                Thread.yield();
              }
              assertThat(log.highWatermark()).isZero();
            }
          });

      append(log);

      assertThat(follower.getState()).isNotEqualTo(Thread.State.NEW);
      assertThat(fetch.get().records.sizeInBytes()).isPositive();
      assertThat(commit.get()).isPresent();
    } finally {
      scheduler.shutdown();
    }
  }

  private static UnifiedLog open(Path replica, KafkaScheduler scheduler) throws IOException {
    return UnifiedLog.create(
        replica.toFile(),
        new LogConfig(Map.of("flush.messages", 1, "segment.bytes", 1 << 20)),
        /* logStartOffset= */ 0,
        /* recoveryPoint= */ 0,
        scheduler,
        new BrokerTopicStats(),
        Time.SYSTEM,
        Integer.MAX_VALUE,
        new ProducerStateManagerConfig(Integer.MAX_VALUE, false),
        Integer.MAX_VALUE,
        new LogDirFailureChannel(1),
        /* lastShutdownClean= */ true,
        Optional.empty());
  }

  /** Three such records fill a file. Returns the files and folders that this thread has synced. */
  private List<Path> append(UnifiedLog log) throws IOException {
    Path events = folder.resolve("syncs.jfr");
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold().withoutStackTrace();
      recording.start();
      log.appendAsLeader(
          MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(new byte[300_000])), 0);
      recording.stop();
      recording.dump(events);
    }
    return RecordingFile.readAllEvents(events).stream()
        .filter(event -> event.getThread().getJavaThreadId() == Thread.currentThread().threadId())
        .map(event -> Path.of(event.getString("path")))
        .toList();
  }
}
