package baton.lognode.folder;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.lognode.folder.Mender.Donor;
import baton.server.kafka.status.Holdings.Cut;
import baton.server.kafka.status.Holdings.Replica;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The replica has records 0 to 11 of epoch 5, in three files. The donor lags behind it. */
@Timeout(60)
class MenderTest {
  private static final Replica WHOLE = new Replica(0, 0, 5, 12);

  @TempDir Path root;
  KafkaFolder folder;
  Path replica;

  @BeforeEach
  void create() throws IOException {
    folder = new KafkaFolder(root.resolve("own"));
    replica = Files.createDirectory(folder.resolve("baton-3"));
    new ReplicaFolder(replica).writeTopicId("wikvLFoMRRObpWh0UtaApA");
    Files.writeString(LeaderEpochs.fileOf(replica), "0\n1\n5 0\n");
    for (int base = 0; base < 12; base += 4) {
      Files.write(file(base), batches(5, base, base + 4));
    }
  }

  @Test
  void damageToEachPartOfABatchIsMended() throws Exception {
    int batchBytes = batches(5, 8, 9).length;
    for (int position : new int[] {7, 8, 11, 15, 16, 17, 26, batchBytes - 1}) {
      flip(8, position);
      assertThat(repair(donor(5, 9))).as("byte %d", position).isEqualTo(WHOLE);
      assertThat(file(8)).hasBinaryContent(batches(5, 8, 12));
    }
  }

  @Test
  void soAreSeveralGapsAndAFileThatIsCutShort() throws Exception {
    flip(0, 20);
    Files.write(file(4), Arrays.copyOf(batches(5, 4, 8), 100));
    flip(8, 20);
    assertThat(repair(donor(5, 9))).isEqualTo(WHOLE);
    assertThat(file(0)).hasBinaryContent(batches(5, 0, 4));
    assertThat(file(4)).hasBinaryContent(batches(5, 4, 8));
  }

  @Test
  void soIsAMissingFile() throws Exception {
    Files.delete(file(4));
    assertThat(repair(donor(5, 9))).isEqualTo(WHOLE);
    assertThat(file(0)).hasBinaryContent(batches(5, 0, 8));
  }

  @Test
  void soIsAWrongDigitInTheListOfEpochs() throws Exception {
    Files.writeString(LeaderEpochs.fileOf(replica), "0\n1\n4 0\n");
    assertThat(repair(donor(5, 9))).isEqualTo(WHOLE);
  }

  @Test
  void theOldestFileIsPutBackOnlyInFull() throws Exception {
    Files.delete(file(0));
    assertThat(new Mender(folder, replica, List.of(donor(5, 3))).mendStart()).isFalse();
    assertThat(file(0)).doesNotExist();
    assertThat(new Mender(folder, replica, List.of(donor(5, 11))).mendStart()).isTrue();
    assertThat(file(0)).hasBinaryContent(batches(5, 0, 4));
  }

  @Test
  void theReplicaIsCutOffAtTheFirstGapThatNoDonorCanFill() throws Exception {
    flip(0, 20);
    flip(8, 20);
    assertThat(repair(donor(5, 6))).isEqualTo(new Replica(0, 0, 5, 8, new Cut(0, 5, 12)));
  }

  /** A deposed leader has other records at the same offsets. */
  @Test
  void recordsOfAnotherEpochAreNotTaken() throws Exception {
    flip(4, 20);
    Replica cut = new Replica(0, 0, 5, 4, new Cut(0, 5, 12));
    assertThat(repair(donor(4, 9), donor(6, 9))).isEqualTo(cut);
  }

  @Test
  void norAreAnyWithoutAListOfEpochs() throws Exception {
    Files.delete(LeaderEpochs.fileOf(replica));
    flip(4, 20);
    assertThat(repair(donor(6, 9)).endOffset()).isEqualTo(4);
  }

  /** Both copies begin with the log of that epoch's leader. */
  @Test
  void withoutAListThoseOfTheEpochBehindTheGapAreTaken() throws Exception {
    Files.delete(LeaderEpochs.fileOf(replica));
    flip(0, 8);
    Files.write(file(4), Arrays.copyOf(batches(5, 4, 8), 100));
    flip(8, 20);
    assertThat(repair(donor(4, 9), donor(5, 9))).isEqualTo(WHOLE);
    assertThat(file(0)).hasBinaryContent(batches(5, 0, 4));
    assertThat(file(4)).hasBinaryContent(batches(5, 4, 8));
    assertThat(file(8)).hasBinaryContent(batches(5, 8, 12));
  }

  /** The gap is of epoch 4. The last donor ends in epoch 5, or has gone on from there. */
  @Test
  void withoutAListAnyAreTakenFromADonorThatHasReachedTheEpochBehindTheGap() throws Exception {
    byte[] older = batches(4, 0, 4);
    Files.delete(LeaderEpochs.fileOf(replica));
    for (Donor donor :
        List.of(
            donor(5, older, batches(5, 4, 6)),
            donor(6, older, batches(5, 4, 6), batches(6, 6, 7)))) {
      Files.write(file(0), Arrays.copyOf(older, 100));
      assertThat(repair(donor(3, 9), donor(6, 9), donor)).isEqualTo(WHOLE);
      assertThat(file(0)).hasBinaryContent(older);
    }
  }

  /** A caller chooses the bytes in a record, and these name the epoch of a deposed leader. */
  @Test
  void aBatchInsideADamagedRecordDoesNotStandInForTheList() throws Exception {
    Files.delete(LeaderEpochs.fileOf(replica));
    byte[] host = batch(5, 8, batches(4, 9, 10));
    byte[] whole = joined(host, batches(5, 9, 12));
    Donor deposed = donor(4, batches(4, 0, 8), batch(4, 8, batches(3, 9, 10)));
    for (int position : new int[] {8, 11, 20}) {
      Files.write(file(8), whole);
      flip(8, position);
      assertThat(repair(deposed, donor(5, batches(5, 0, 8), host))).isEqualTo(WHOLE);
      assertThat(file(8)).as("byte %d", position).hasBinaryContent(whole);
    }
  }

  /** The list says that epoch 5 began at 6, and a deposed leader has records up to there. */
  @Test
  void aWrongDigitInTheListLetsNoOtherRecordReplaceAWholeOne() throws Exception {
    Files.write(file(0), batches(4, 0, 4));
    Files.writeString(LeaderEpochs.fileOf(replica), "0\n2\n4 0\n5 6\n");
    assertThat(repair(donor(4, 6), donor(5, 9))).isEqualTo(WHOLE);
    assertThat(file(4)).hasBinaryContent(batches(5, 4, 8));
  }

  @Test
  void garbageAfterAnOlderFilesLastBatchCostsNoRecord() throws Exception {
    Files.write(file(4), new byte[100], StandardOpenOption.APPEND);
    assertThat(repair()).isEqualTo(WHOLE);
    assertThat(file(4)).hasBinaryContent(batches(5, 4, 8));
  }

  /**
   * Not tolerated, by the guarantees. Beside an old disk and a laggard, the log goes on without
   * them.
   */
  @Test
  void knownIssueRecordsBehindAGapAreGivenUpIfNothingSaysInWhichEpochItWas() throws Exception {
    Files.delete(LeaderEpochs.fileOf(replica));
    Files.write(file(0), Arrays.copyOf(batches(4, 0, 4), 100));
    Replica repaired = repair(donor(4, 4));
    assertThatThrownBy(() -> assertThat(repaired).isEqualTo(WHOLE))
        .isInstanceOf(AssertionError.class);
  }

  @Test
  void aDamagedDonorIsPassedOver() throws Exception {
    flip(4, 20);
    byte[] damaged = Files.readAllBytes(file(4));
    assertThat(repair(new Donor(0, 5, _ -> damaged), donor(5, 9))).isEqualTo(WHOLE);
  }

  @Test
  void aDonorThatFailsLeavesEverythingAsItWas() throws Exception {
    flip(4, 20);
    Donor failing =
        new Donor(
            0,
            5,
            _ -> {
              throw new IOException("gone");
            });
    assertThatThrownBy(() -> repair(failing)).hasMessage("gone");
    assertThat(repair(donor(5, 9))).isEqualTo(WHOLE);
  }

  private Replica repair(Donor... donors) throws Exception {
    Scrubber scrubber = new Scrubber(folder);
    assertThat(scrubber.repairAllButGaps()).containsExactly(replica);
    scrubber.repair(replica, List.of(donors));
    return folder.survey().values().iterator().next();
  }

  private Donor donor(int epoch, int endOffset) throws IOException {
    return donor(epoch, batches(epoch, 0, endOffset));
  }

  private Donor donor(int lastEpoch, byte[]... batches) throws IOException {
    Path file = Files.createTempDirectory(root, "donor").resolve(file(0).getFileName());
    Segment segment = new Segment(Files.write(file, joined(batches)));
    return new Donor(0, lastEpoch, segment::batchesFrom);
  }

  private Path file(long baseOffset) {
    return replica.resolve("%020d.log".formatted(baseOffset));
  }

  private void flip(long baseOffset, int position) throws IOException {
    byte[] bytes = Files.readAllBytes(file(baseOffset));
    bytes[position] ^= 1;
    Files.write(file(baseOffset), bytes);
  }

  private static byte[] batches(int epoch, long from, long to) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    for (long offset = from; offset < to; offset++) {
      bytes.write(batch(epoch, offset, new byte[] {(byte) epoch, (byte) offset}));
    }
    return bytes.toByteArray();
  }

  private static byte[] batch(int epoch, long offset, byte[] value) {
    SimpleRecord record = new SimpleRecord(1, value);
    return Utils.toArray(
        MemoryRecords.withRecords(offset, Compression.NONE, epoch, record).buffer());
  }

  private static byte[] joined(byte[]... parts) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    Arrays.stream(parts).forEach(bytes::writeBytes);
    return bytes.toByteArray();
  }
}
