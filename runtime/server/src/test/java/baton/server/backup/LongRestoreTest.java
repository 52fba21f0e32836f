package baton.server.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.engine.cluster.control.ControlLogState;
import baton.engine.cluster.control.ControlRecord;
import baton.engine.cluster.format.Blobs;
import baton.engine.cluster.port.ClusterMember;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.port.LogUnavailable;
import baton.engine.cluster.port.Streams;
import baton.server.archive.LogReader;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The backup has more batches after its last snapshot than one record of the log can name, and a
 * large application.
 */
class LongRestoreTest {
  private static final int BATCH_COUNT = 30_000;

  @TempDir static Path backup;

  private final StrictLog log = new StrictLog();

  @BeforeAll
  static void backUp() throws IOException {
    MadeHistory history = new MadeHistory(new StrictLog()).lead(1).batch(10, 1).cut();
    history.deploy("x".repeat(2_000_000));
    for (int i = 0; i < BATCH_COUNT; i++) {
      history.batch(1, 1);
    }
    Backup.take(new LogReader(history.log, Duration.ZERO), new FolderStore(backup), Long.MAX_VALUE);
  }

  @Test
  void itIsRestoredWholeAndOnlyOnce() throws IOException {
    restore();

    assertThatThrownBy(this::restore).hasMessageContaining("The log is not empty");
    assertWhole();
  }

  @Test
  void aRestoreThatIsKilledBetweenItsRecordsCanBeRunAgain() throws IOException {
    for (int recordCount = 1; recordCount <= 3; recordCount++) {
      log.controlRecordsLeft = recordCount;
      assertThatThrownBy(this::restore).isInstanceOf(Killed.class);
      assertThat(ControlLogState.read(log).snapshot()).isEmpty();
    }
    log.controlRecordsLeft = Integer.MAX_VALUE;

    restore();
    assertWhole();
  }

  /** Such a worker waits for an objection to be withdrawn, and itself advises a restore. */
  @Test
  void aWorkerThatHasClaimedTheLogButFoundedNothingIsNoObstacle() throws IOException {
    new ControlRecord.Claim(ControlLogState.NO_GENERATION, new ClusterMember("a", "a:1", "", 0))
        .appendTo(log);

    restore();
    assertWhole();
  }

  @Test
  void aLinkThatCarriesOnlyOneRecordInTimeIsEnough() throws IOException {
    log.maxAppendBytes = Log.MAX_RECORD_BYTES + 300_000;

    restore();
    assertWhole();
    assertThat(Blobs.read(log, ControlLogState.read(log).code().orElseThrow().blobRef()))
        .hasSize(2_000_000);
  }

  private void restore() throws IOException {
    new BackupRestorer(new FolderStore(backup), OptionalLong.empty()).fill(log);
  }

  private void assertWhole() {
    ControlLogState logState = ControlLogState.read(log);
    assertThat(logState.snapshot().orElseThrow().position()).isEqualTo(10);
    assertThat(logState.batches()).hasSize(BATCH_COUNT);
    assertThat(logState.batches().getLast().endPosition()).isEqualTo(10 + BATCH_COUNT);
  }

  private static final class Killed extends RuntimeException {}

  /** In memory, and with the limit on records that Kafka has. */
  private static final class StrictLog implements Log {
    private final List<List<byte[]>> streams =
        Stream.<List<byte[]>>generate(ArrayList::new).limit(Streams.COUNT).toList();
    int controlRecordsLeft = Integer.MAX_VALUE;
    int maxAppendBytes = Integer.MAX_VALUE;

    @Override
    public long[] append(int stream, List<byte[]> records) {
      if (records.stream().mapToInt(record -> record.length).sum() > maxAppendBytes) {
        throw new LogUnavailable("timed out");
      }
      return records.stream().mapToLong(record -> append(stream, record)).toArray();
    }

    private long append(int stream, byte[] record) {
      assertThat(record.length).isLessThanOrEqualTo(MAX_RECORD_BYTES);
      if (stream == Streams.CONTROL && controlRecordsLeft-- == 0) {
        throw new Killed();
      }
      streams.get(stream).add(record);
      return streams.get(stream).size() - 1;
    }

    @Override
    public List<byte[]> read(int stream, long[] offsets) {
      return Arrays.stream(offsets).mapToObj(at -> streams.get(stream).get((int) at)).toList();
    }

    @Override
    public List<Entry> readFrom(int stream, long offset) {
      return IntStream.range((int) offset, streams.get(stream).size())
          .mapToObj(at -> new Entry(at, streams.get(stream).get(at)))
          .toList();
    }

    @Override
    public void trim(int stream, long beforeOffset) {}
  }
}
