package baton.lognode.folder;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.cluster.port.SpoolNote.Extent;
import baton.server.kafka.SpoolTopic;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Of five records in one file, two are trimmed, and all but the last are noted as committed. */
class SpoolRepairTest {
  private static final String ID = "wikvLFoMRRObpWh0UtaApA";
  private static final List<String> UNTRIMMED = List.of("r2", "r3", "r4");

  @TempDir Path root;
  SpoolFolder spool;
  Path file;
  byte[] whole;
  int batchBytes;

  @BeforeEach
  void create() throws IOException {
    create(root.resolve("node"));
  }

  private void create(Path node) throws IOException {
    KafkaFolder folder = new KafkaFolder(node);
    spool = new SpoolFolder(folder, folder.resolve(SpoolTopic.nameFor(ID) + "-0"));
    try (var appender = spool.openForAppends(ID)) {
      for (int offset = 0; offset < 5; offset++) {
        appender.append(new SimpleRecord[] {new SimpleRecord(1, ("r" + offset).getBytes(UTF_8))});
      }
    }
    new LogStartOffsets(folder).copy(Map.of(spool.name(), 2L));
    new CommittedOffsets(folder).copy(Map.of(spool.name(), 4L));
    file = KafkaFolder.segmentsOf(spool.replica()).getFirst().file();
    whole = Files.readAllBytes(file);
    batchBytes = whole.length / 5;
  }

  @Test
  void aFlippedBitCostsOnlyItsRecordAndNoLossGoesUnnoted() throws IOException {
    for (int at = 0; at < whole.length; at += 3) {
      create(root.resolve("node-" + at));
      whole[at] ^= 4;
      Files.write(file, whole);
      List<String> others = new ArrayList<>(UNTRIMMED);
      others.remove("r" + at / batchBytes);

      Extent extent = repair();

      assertThat(records()).as("byte %d", at).containsAll(others);
      assertThat(records().containsAll(UNTRIMMED) || extent != Extent.NONE).isTrue();
    }
  }

  @Test
  void damageToATrimmedRecordLosesNothing() throws IOException {
    spoil(1);
    assertThat(repair()).isEqualTo(Extent.NONE);
    assertThat(records()).isEqualTo(UNTRIMMED);
  }

  @Test
  void onlyTheLastRecordMayBeOneThatAPowerLossTore() throws IOException {
    spoil(4);
    assertThat(repair()).isEqualTo(Extent.LAST_RECORD);

    create(root.resolve("other"));
    spoil(3);
    assertThat(repair()).isEqualTo(Extent.ANY_RECORD);
  }

  @Test
  void anUnfinishedAppendIsNoLossButAShorterFileIs() throws IOException {
    Files.write(file, Arrays.copyOf(whole, whole.length - 5));
    assertThat(repair()).isEqualTo(Extent.NONE);

    Files.write(file, Arrays.copyOf(whole, 3 * batchBytes));
    assertThat(repair()).isEqualTo(Extent.ANY_RECORD);
  }

  @Test
  void aMissingFileIsALoss() throws IOException {
    Files.delete(file);
    assertThat(repair()).isEqualTo(Extent.ANY_RECORD);
  }

  @Test
  void aWrongListOfEpochsLosesNothing() throws IOException {
    Files.writeString(LeaderEpochs.fileOf(spool.replica()), "0\n1\n7 0\n");
    assertThat(repair()).isEqualTo(Extent.NONE);
    assertThat(records()).isEqualTo(UNTRIMMED);
  }

  @Test
  void aLossOutlastsTheNextStartAndIsNotFoundAgainOnceNoted() throws IOException {
    spoil(2);
    var _ = repair();
    assertThat(repair()).isEqualTo(Extent.ANY_RECORD);

    new SpoolDoubts(spool.folder()).clear();

    assertThat(repair()).isEqualTo(Extent.NONE);
    assertThat(records()).containsExactly("r3", "r4");
  }

  private void spoil(int offset) throws IOException {
    whole[(offset + 1) * batchBytes - 2] ^= 1;
    Files.write(file, whole);
  }

  private Extent repair() throws IOException {
    new SpoolRepair(spool).run();
    for (Segment segment : KafkaFolder.segmentsOf(spool.replica())) {
      assertThat(segment.check().damaged()).isFalse();
    }
    return new SpoolDoubts(spool.folder()).of(spool, 0, 10);
  }

  private List<String> records() throws IOException {
    List<String> values = new ArrayList<>();
    MemoryRecords.readableRecords(ByteBuffer.wrap(spool.pageFrom(0)))
        .records()
        .forEach(record -> values.add(Utils.utf8(record.value())));
    return values;
  }
}
