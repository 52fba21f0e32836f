package baton.lognode.folder;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.server.kafka.status.Holdings.Cut;
import baton.server.kafka.status.Holdings.Replica;
import baton.server.kafka.status.RaftPosition;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class ScrubberTest {
  private static final int CHECKSUM_AT = 17;

  @TempDir Path root;
  KafkaFolder folder;
  Path replica;

  @BeforeEach
  void create() throws IOException {
    folder = new KafkaFolder(root);
    folder.rememberBrokerEpoch(7);
    replica = Files.createDirectory(root.resolve("baton-3"));
    Files.writeString(replica.resolve("leader-epoch-checkpoint"), "0\n1\n5 0\n");
    Files.writeString(folder.recoveryPoints(), "");
  }

  @Test
  void everyFlippedBitIsDamage() throws IOException {
    byte[] whole = twoBatchesFrom(8);
    for (int bit = 0; bit < whole.length * 8; bit++) {
      byte[] bytes = whole.clone();
      bytes[bit / 8] ^= (byte) (1 << (bit % 8));
      assertThat(write(8, bytes).check().damaged()).as("bit %d", bit).isTrue();
    }
  }

  @Test
  void aTrimmedBatchMayNotBeOfALaterEpoch() throws IOException {
    Segment segment = write(8, twoBatchesFrom(8));
    Files.writeString(LeaderEpochs.fileOf(replica), "0\n1\n5 12\n");
    assertThat(segment.check().damaged()).isFalse();
    Files.writeString(LeaderEpochs.fileOf(replica), "0\n1\n4 12\n");
    assertThat(segment.check().damaged()).isTrue();
  }

  /** It would list only the epochs of the files that it reads, and the rest would look damaged. */
  @Test
  void kafkaIsMadeToReadEveryFileIfTheListOfEpochsIsMissing() throws Exception {
    Files.delete(LeaderEpochs.fileOf(replica));
    new Scrubber(folder).repairSmallParts();
    assertThat(folder.recoveryPoints()).as("with no records").exists();

    Path index = Files.write(write(0, twoBatchesFrom(0)).index(), new byte[0]);
    new Scrubber(folder).repairSmallParts();
    assertThat(index).as("or Kafka would read a later file without one first").doesNotExist();
    assertThat(folder.recoveryPoints()).doesNotExist();
    assertThat(folder.trustedBrokerEpoch()).isEmpty();
  }

  @Test
  void anUnfinishedAppendIsNotDamage() throws Exception {
    byte[] whole = twoBatchesFrom(8);
    for (int length = 0; length < whole.length; length++) {
      int batches = length / (whole.length / 2);
      assertThat(write(8, Arrays.copyOf(whole, length)).check())
          .isEqualTo(new Segment.Verdict(8 + 2L * batches, batches * whole.length / 2, false));
    }
    assertThat(isTrustedAfterRepair()).isTrue();
  }

  @Test
  void zerosAfterAPowerLossCostNoGoodRecord() throws Exception {
    byte[] whole = twoBatchesFrom(0);
    Segment segment = write(0, Arrays.copyOf(whole, 4096));
    repairAlone();
    assertThat(segment.file()).hasBinaryContent(whole);
  }

  @Test
  void aReplicaThatIsShorterThanItOnceWasIsDistrusted() throws Exception {
    write(0, twoBatchesFrom(0));
    Files.writeString(root.resolve("replication-offset-checkpoint"), "0\n1\nbaton 3 4\n");
    assertThat(isTrustedAfterRepair()).isTrue();
    Files.writeString(root.resolve("replication-offset-checkpoint"), "0\n1\nbaton 3 5\n");
    assertThat(isTrustedAfterRepair()).isFalse();
  }

  @Test
  void thePassFindsAnOldSegmentAndTheNextStartCutsItOff() throws Exception {
    for (int base = 0; base < 20; base += 4) {
      write(base, twoBatchesFrom(base));
    }
    Segment cutShort = write(4, Arrays.copyOf(twoBatchesFrom(4), 100));
    assertThat(new Scrubber(folder).pass(Set::of)).isEqualTo(cutShort.file());
    assertThat(isTrustedAfterRepair()).isFalse();
    assertThat(KafkaFolder.segmentsOf(replica)).map(Segment::baseOffset).containsExactly(0L, 4L);
    assertThat(cutShort.check().endOffset()).isEqualTo(6);
  }

  @Test
  void aReplicaThatWasCutOffSaysHowFarItHadComeAtEveryStart() throws Exception {
    byte[] bytes = twoBatchesFrom(0);
    bytes[bytes.length - 1] ^= 1;
    write(0, bytes);
    new ReplicaFolder(replica).writeTopicId("wikvLFoMRRObpWh0UtaApA");
    Files.writeString(root.resolve("replication-offset-checkpoint"), "0\n1\nbaton 3 4\n");
    for (int start = 0; start < 2; start++) {
      repairAlone();
      assertThat(folder.survey().values())
          .containsExactly(new Replica(0, 0, 5, 2, new Cut(4, 5, 4)));
    }
  }

  /** Kafka's note of what is committed is always a moment old. */
  @Test
  void aReplicaSaysThatDamageHidesItsLatestRecords() throws Exception {
    write(0, twoBatchesFrom(0));
    byte[] latest = twoBatchesFrom(4);
    latest[latest.length / 2 - 1] ^= 1; // A whole batch follows, so this is no torn append.
    write(4, latest);
    new ReplicaFolder(replica).writeTopicId("wikvLFoMRRObpWh0UtaApA");
    Files.writeString(root.resolve("replication-offset-checkpoint"), "0\n1\nbaton 3 4\n");

    repairAlone();

    assertThat(folder.survey().values()).containsExactly(new Replica(0, 0, 5, 4, new Cut(4, 5, 8)));
  }

  @Test
  void noFlippedBitHidesThatABatchWasThere() throws IOException {
    byte[] whole = twoBatchesFrom(8);
    for (int bit = 0; bit < whole.length * 8; bit++) {
      byte[] bytes = whole.clone();
      bytes[bit / 8] ^= (byte) (1 << (bit % 8));
      assertThat(write(8, bytes).heldOffset())
          .as("bit %d", bit)
          .isEqualTo(bit / 8 < whole.length / 2 ? 12 : 11);
    }
  }

  /** Or a blackout that tears the end of every copy would stop the log. */
  @Test
  void anAppendThatAPowerLossToreWasNeverHeld() throws IOException {
    byte[] whole = twoBatchesFrom(0);
    assertThat(write(0, Arrays.copyOf(whole, 4096)).heldOffset()).isEqualTo(4);
    assertThat(write(0, Arrays.copyOf(whole, whole.length - 9)).heldOffset()).isEqualTo(2);
    byte[] value = new byte[2_000];
    Arrays.fill(value, (byte) 1);
    ByteBuffer batch =
        MemoryRecords.withRecords(0L, Compression.NONE, 5, new SimpleRecord(1, value)).buffer();
    byte[] torn = Arrays.copyOf(batch.array(), batch.limit());
    Arrays.fill(torn, 512, 1024, (byte) 0);
    assertThat(write(0, torn).heldOffset()).isZero();
  }

  @Test
  void aReplicaThatIsShorterThanItOnceWasSaysSo() throws Exception {
    write(0, twoBatchesFrom(0));
    new ReplicaFolder(replica).writeTopicId("wikvLFoMRRObpWh0UtaApA");
    Files.writeString(root.resolve("replication-offset-checkpoint"), "0\n1\nbaton 3 9\n");
    repairAlone();
    assertThat(folder.survey().values()).containsExactly(new Replica(0, 0, 5, 4, new Cut(0, 5, 9)));
  }

  @Test
  void aFolderSaysWhenItsControllerLastWrote() throws IOException {
    assertThat(folder.writtenMillis()).isZero();
    replica = Files.createDirectory(folder.controllerLog());
    write(0, twoBatchesFrom(0));
    write(4, new byte[0]);
    assertThat(folder.writtenMillis()).isEqualTo(1);
  }

  @Test
  void aControllerClaimsNoProgressBeyondDamage() throws Exception {
    replica = Files.createDirectory(folder.controllerLog());
    write(0, Arrays.copyOf(twoBatchesFrom(0), 100));
    write(4, twoBatchesFrom(4));
    assertThat(folder.position()).isEqualTo(new RaftPosition(5, 8));
    new Scrubber(folder).repairSmallParts();
    assertThat(folder.position()).isEqualTo(new RaftPosition(5, 2));
  }

  @Test
  void thePassReadsTheControllersLogToo() throws Exception {
    replica = Files.createDirectory(folder.controllerLog());
    byte[] bytes = twoBatchesFrom(0);
    bytes[bytes.length - 1] ^= 1;
    Segment damaged = write(0, bytes);
    assertThat(new Scrubber(folder).pass(Set::of)).isEqualTo(damaged.file());
  }

  /** Kafka then reads them all, and would delete whatever follows damage. */
  @Test
  void everySegmentIsCheckedOnceACheckpointIsDiscarded() throws Exception {
    for (int base = 0; base < 20; base += 4) {
      write(base, twoBatchesFrom(base));
    }
    write(4, Arrays.copyOf(twoBatchesFrom(4), 100));
    Files.writeString(root.resolve("replication-offset-checkpoint"), "garbage");
    new Scrubber(folder).repairSmallParts();
    assertThat(new Scrubber(folder).repairAllButGaps()).containsExactly(replica);
  }

  /** A distrusted broker reads from a recovery point that may be a minute old, or not there. */
  @Test
  void soItIsOnceAnyDamageIsFound() throws Exception {
    for (int base = 0; base < 20; base += 4) {
      write(base, twoBatchesFrom(base));
    }
    write(4, Arrays.copyOf(twoBatchesFrom(4), 100));
    assertThat(new Scrubber(folder).repairAllButGaps()).as("a start reads the last two").isEmpty();
    byte[] last = twoBatchesFrom(16);
    last[last.length - 1] ^= 1;
    write(16, last);
    assertThat(new Scrubber(folder).repairAllButGaps()).containsExactly(replica);
  }

  @Test
  void bothOfKafkasCheckpointsMayBeDamagedAtOnce() throws Exception {
    Files.writeString(root.resolve("replication-offset-checkpoint"), "garbage");
    Files.writeString(folder.recoveryPoints(), "garbage");
    new Scrubber(folder).repairSmallParts();
    assertThat(folder.offsetCheckpoints()).isEmpty();
  }

  @Test
  void aFileThatIsCutShortHasLostWhatOurOwnNoteSaysWasCommitted() throws Exception {
    write(0, twoBatchesFrom(0));
    new ReplicaFolder(replica).writeTopicId("wikvLFoMRRObpWh0UtaApA");
    new CommittedOffsets(folder).copy(Map.of("baton-3", 9L));
    repairAlone();
    assertThat(folder.survey().values()).containsExactly(new Replica(0, 0, 5, 4, new Cut(9, 5, 9)));
  }

  @Test
  void aWrongDigitInKafkasNoteCommitsNothing() throws Exception {
    byte[] bytes = twoBatchesFrom(0);
    bytes[bytes.length - 1] ^= 1;
    write(0, bytes);
    new ReplicaFolder(replica).writeTopicId("wikvLFoMRRObpWh0UtaApA");
    new CommittedOffsets(folder).copy(Map.of("baton-3", 4L));
    Files.writeString(root.resolve("replication-offset-checkpoint"), "0\n1\nbaton 3 14\n");
    repairAlone();
    assertThat(folder.survey().values())
        .containsExactly(new Replica(0, 0, 5, 2, new Cut(4, 5, 14)));
  }

  /** As in a folder of 0.2.0, or on a disk that has damaged our note too. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void norDoesOneBeyondTheEndOfTheFileWithoutANoteOfOurOwn(int damagedBatch) throws Exception {
    byte[] bytes = twoBatchesFrom(0);
    bytes[bytes.length / 2 * damagedBatch + CHECKSUM_AT] ^= 1;
    write(0, bytes);
    new ReplicaFolder(replica).writeTopicId("wikvLFoMRRObpWh0UtaApA");
    Files.writeString(root.resolve("replication-offset-checkpoint"), "0\n1\nbaton 3 14\n");
    repairAlone();
    assertThat(folder.survey().values()).map(Replica::cut).containsExactly(new Cut(4, 5, 14));
  }

  /** In docs/guarantees.md. Committed records that were zeroed look the same. */
  @Test
  void knownIssueAWrongDigitIsBelievedIfOurNoteIsLostAndDamageHidesTheEnd() throws Exception {
    write(0, Arrays.copyOf(twoBatchesFrom(0), 4096));
    new ReplicaFolder(replica).writeTopicId("wikvLFoMRRObpWh0UtaApA");
    Files.writeString(root.resolve("replication-offset-checkpoint"), "0\n1\nbaton 3 14\n");
    repairAlone();
    Cut cut = folder.survey().values().iterator().next().cut();
    assertThatThrownBy(() -> assertThat(cut.committedOffset()).isLessThanOrEqualTo(4))
        .isInstanceOf(AssertionError.class);
  }

  @Test
  void knownIssueTheGapsOfAnotherTopicThatWasCompactedCountAsDamage() throws Exception {
    replica = Files.move(replica, root.resolve("__consumer_offsets-0"));
    write(0, twoBatchesFrom(0));
    write(8, twoBatchesFrom(8));
    folder.raiseSuspicion();
    boolean isTrusted = isTrustedAfterRepair();
    assertThatThrownBy(() -> assertThat(isTrusted).isTrue()).isInstanceOf(AssertionError.class);
  }

  @Test
  void aCutThatTheOperatorHasAcceptedDoesNotComeBack() throws Exception {
    byte[] bytes = twoBatchesFrom(0);
    bytes[bytes.length - 1] ^= 1;
    write(0, bytes);
    new ReplicaFolder(replica).writeTopicId("wikvLFoMRRObpWh0UtaApA");
    new CommittedOffsets(folder).copy(Map.of("baton-3", 4L));
    Files.writeString(root.resolve("replication-offset-checkpoint"), "0\n1\nbaton 3 4\n");
    repairAlone();
    Files.delete(folder.cutsFile());
    repairAlone();
    assertThat(folder.survey().values()).containsExactly(new Replica(0, 0, 5, 2));
  }

  /** Kafka shortens its list of epochs as the broker starts, which may die before it catches up. */
  @Test
  void aCutKeepsItsEpoch() throws Exception {
    byte[] bytes = twoBatchesFrom(0);
    bytes[CHECKSUM_AT] ^= 1;
    write(0, bytes);
    new ReplicaFolder(replica).writeTopicId("wikvLFoMRRObpWh0UtaApA");
    repairAlone();
    Files.writeString(LeaderEpochs.fileOf(replica), "0\n0\n");
    assertThat(folder.survey().values()).containsExactly(new Replica(0, 0, 0, 0, new Cut(0, 5, 4)));
  }

  @Test
  void aReplicaThatIsSetAsideSaysHowFarItHadCome() throws Exception {
    write(8, twoBatchesFrom(8));
    new ReplicaFolder(replica).writeTopicId("wikvLFoMRRObpWh0UtaApA");
    new CommittedOffsets(folder).copy(Map.of("baton-3", 10L));
    folder.salvage().setAside(replica);
    assertThat(folder.survey().values()).containsExactly(Replica.NONE.with(new Cut(10, 5, 12)));
  }

  @Test
  void aFolderOf020CountsAsInSyncOnlyAtItsFirstStart() throws IOException {
    folder.markInSyncIfUpgraded();
    assertThat(folder.wasInSync()).isTrue();
    folder.forgetInSync();
    folder.markInSyncIfUpgraded();
    assertThat(folder.wasInSync()).isFalse();
  }

  /** With no peer to mend from. */
  private void repairAlone() throws Exception {
    Scrubber scrubber = new Scrubber(folder);
    for (Path gapped : scrubber.repairAllButGaps()) {
      scrubber.repair(gapped, List.of());
    }
  }

  private boolean isTrustedAfterRepair() throws Exception {
    repairAlone();
    return Files.exists(root.resolve("baton-broker-epoch"));
  }

  private Segment write(long baseOffset, byte[] bytes) throws IOException {
    Files.writeString(replica.resolve("%020d.index".formatted(baseOffset)), "");
    return new Segment(Files.write(replica.resolve("%020d.log".formatted(baseOffset)), bytes));
  }

  private static byte[] twoBatchesFrom(long baseOffset) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    SimpleRecord record = new SimpleRecord(1, new byte[] {1, 2, 3});
    for (long offset = baseOffset; offset < baseOffset + 4; offset += 2) {
      Channels.newChannel(bytes)
          .write(MemoryRecords.withRecords(offset, Compression.NONE, 5, record, record).buffer());
    }
    return bytes.toByteArray();
  }
}
