package baton.engine.cluster;

import static baton.engine.cluster.Samples.batch;
import static baton.engine.cluster.Samples.manifest;
import static baton.engine.cluster.Samples.member;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.engine.cluster.control.ControlEntry;
import baton.engine.cluster.control.ControlLogState;
import baton.engine.cluster.control.ControlReader;
import baton.engine.cluster.control.ControlRecord.Claim;
import baton.engine.cluster.control.ControlRecord.LeaderAppend;
import baton.engine.cluster.control.ControlRecord.LeaderProbe;
import baton.engine.cluster.control.LoggedBatch;
import baton.engine.cluster.control.Manifest;
import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.control.Timeline;
import baton.engine.cluster.format.BlobRef;
import baton.engine.cluster.format.Blobs;
import baton.engine.cluster.port.ClusterMember;
import baton.engine.cluster.port.ClusterVersion;
import baton.engine.cluster.port.FatalException;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.port.LogUnavailable;
import baton.engine.cluster.port.Streams;
import baton.engine.state.Partitioner;
import baton.steps.bytes.ByteWriter;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class ControlLogTest {
  private final MemoryLog log = new MemoryLog();
  private final long generation = new Claim(ControlLogState.NO_GENERATION, member(0)).appendTo(log);
  private final long founded =
      link(
          generation,
          Samples.roster(generation, 2),
          Snapshot.first(9, generation, Partitioner.UNKEYED));

  @Test
  void theFirstOfTwoClaimsWins() {
    long first = new Claim(generation, member(1)).appendTo(log);
    new Claim(generation, member(2)).appendTo(log);

    assertThat(ControlLogState.read(log).generation()).isEqualTo(first);
    assertThat(ControlLogState.read(log).leader()).contains(member(1));
  }

  @Test
  void aManifestAfterTheNextClaimDoesNotCount() {
    long before = link(founded, manifest(0, 5));
    new Claim(generation, member(1)).appendTo(log);
    link(before, manifest(5, 9));

    assertThat(ControlLogState.read(log).batches()).containsExactly(batch(0, 5));
  }

  @Test
  void theFirstManifestAfterARestoreMaySettleNothing() {
    Manifest second = manifest(105, 109);
    link(
        founded,
        Timeline.EMPTY.restoredAt(0, 0, 0, 100),
        new Manifest(second.batches(), 100, 0, second.next()));

    assertThat(ControlLogState.read(log).unsettledBatches())
        .map(LoggedBatch::endPosition)
        .containsExactly(105L, 109L);
  }

  @Test
  void aLinkThatLandsTwiceCountsOnce() {
    long first = link(founded, manifest(0, 5));
    link(founded, manifest(0, 5));
    link(first, manifest(5, 9));

    assertThat(ControlLogState.read(log).batches()).containsExactly(batch(0, 5), batch(5, 9));
  }

  @Test
  void aTrimmedLogIsReadFromARecordThatALaterOneVouchesFor() {
    long mark = link(founded, manifest(0, 5));
    long stray = link(founded, manifest(0, 5));
    Snapshot first = Snapshot.first(9, generation, Partitioner.UNKEYED);
    Snapshot next =
        new Snapshot(
            9,
            9,
            1,
            generation,
            5,
            0,
            0,
            0,
            List.of(),
            first.streamOffsets(),
            first.base(),
            first.spare(),
            0,
            first.storedKinds(),
            List.of(),
            0,
            Partitioner.UNKEYED);
    long committed = link(mark, Samples.roster(generation, 2), next);
    link(committed, manifest(5, 9));

    log.trim(Streams.CONTROL, stray);

    assertThat(ControlLogState.read(log).snapshot()).contains(next);
    assertThat(ControlLogState.read(log).batches()).containsExactly(batch(5, 9));
  }

  @Test
  void aReadSinceASnapshotTouchesNothingBeforeItsCut() {
    long earlier = link(founded, manifest(0, 3));
    long mark = link(earlier, manifest(3, 5));
    Snapshot next = snapshotAt(5, mark);
    link(link(link(mark, manifest(5, 9)), Samples.roster(generation, 2), next), manifest(9, 12));
    log.streams.get(Streams.CONTROL).get((int) earlier)[9] ^= 1;

    assertThat(tailSince(next).batches()).containsExactly(batch(5, 9), batch(9, 12));
  }

  @Test
  void aLogThatLacksTheSnapshotIsReadWhole() {
    long mark = link(founded, manifest(0, 5));

    for (long offset : new long[] {mark, mark + 100}) {
      assertThat(tailSince(snapshotAt(5, offset)).batches()).containsExactly(batch(0, 5));
    }
  }

  private ControlLogState tailSince(Snapshot committed) {
    return new ControlReader(log, () -> false).tail(Optional.of(committed));
  }

  private Snapshot snapshotAt(long position, long offset) {
    Snapshot first = Snapshot.first(9, generation, Partitioner.UNKEYED);
    return new Snapshot(
        9,
        9,
        1,
        generation,
        position,
        0,
        0,
        0,
        List.of(),
        Collections.nCopies(Streams.COUNT, offset),
        first.base(),
        first.spare(),
        0,
        first.storedKinds(),
        List.of(),
        0,
        Partitioner.UNKEYED);
  }

  @Test
  void anyLinkAnswersALeaderProbe() {
    new LeaderProbe().appendTo(log);
    assertThat(ControlLogState.read(log).hasUnansweredLeaderProbe()).isTrue();
    link(founded);
    assertThat(ControlLogState.read(log).hasUnansweredLeaderProbe()).isFalse();
  }

  @Test
  void aDamagedRecordIsNeverSkipped() {
    log.streams.get(Streams.CONTROL).get((int) link(founded, manifest(0, 5)))[9] ^= 1;

    assertThatThrownBy(() -> ControlLogState.read(log))
        .isInstanceOf(LogUnavailable.class)
        .hasMessageContaining("damaged at offset 2");
  }

  @Test
  void aLogOfAnOlderFormatIsRefused() {
    giveTheClaimVersion(ClusterVersion.POSITIONAL - 1);

    assertThatThrownBy(() -> ControlLogState.read(log))
        .isInstanceOf(FatalException.class)
        .hasMessageContaining("which this version of Baton cannot read");
  }

  @Test
  void aRecordThatNeedsANewerBuildIsRefused() {
    giveTheClaimVersion(ClusterVersion.NEWEST + 1);

    assertThatThrownBy(() -> ControlLogState.read(log))
        .isInstanceOf(FatalException.class)
        .hasMessageContaining("upgrade it");
  }

  @Test
  void aLogWhoseVersionHasRisenIsRefusedEvenIfNoRecordNeedsThatYet() {
    int next = ClusterVersion.NEWEST + 1;
    ClusterMember newer = new ClusterMember("newer", "host", "", 1, next);
    ControlLogState before = ControlLogState.read(log);
    link(founded, Samples.roster(generation, List.of(newer)).withVersion(next));

    assertThatThrownBy(() -> ControlLogState.read(log)).hasMessageContaining("version " + next);
    assertThatThrownBy(() -> before.readOn(log)).isInstanceOf(FatalException.class);
  }

  @Test
  void aGapInAReadIsNeverBelieved() {
    ControlLogState before = ControlLogState.read(log);
    long skipped = link(link(founded, manifest(0, 5)), manifest(5, 9));
    link(skipped, manifest(9, 12));
    Log skipping =
        new MemoryLog() {
          @Override
          public List<Entry> readFrom(int stream, long offset) {
            return log.readFrom(stream, offset).stream()
                .filter(entry -> entry.offset() != skipped)
                .toList();
          }
        };

    assertThatThrownBy(() -> ControlLogState.read(skipping)).hasMessageContaining("skipped");
    assertThatThrownBy(() -> before.readOn(skipping)).hasMessageContaining("skipped");
  }

  @Test
  void theStreamIsNeverHeldWhole() {
    ControlLogState before = ControlLogState.read(log);
    link(founded, manifest(0, 5));
    Log tooLong =
        new MemoryLog() {
          @Override
          public List<Entry> readFrom(int stream, long offset) {
            throw new AssertionError("it may not fit the heap");
          }

          @Override
          public void visitFrom(int stream, long offset, Consumer<Entry> visitor) {
            log.visitFrom(stream, offset, visitor);
          }
        };

    assertThat(ControlLogState.read(tooLong).batches()).containsExactly(batch(0, 5));
    assertThat(before.readOn(tooLong).batches()).containsExactly(batch(0, 5));
  }

  @Test
  void aBlobLargerThanARecordIsCheckedWhole() {
    byte[] blob = new byte[2 * Log.MAX_RECORD_BYTES + 1];
    new Random(1).nextBytes(blob);
    BlobRef blobRef = Blobs.write(log, Streams.CODE, blob);
    assertThat(Blobs.read(log, blobRef)).isEqualTo(blob);

    log.streams.get(Streams.CODE).get(1)[77] ^= 1;
    assertThatThrownBy(() -> Blobs.read(log, blobRef)).hasMessageContaining("damaged");
  }

  /** If this fails, old logs cannot be read. Keep the old form, or raise the format's version. */
  @Test
  void theLoggedFormHasNotChanged() {
    link(founded, manifest(0, 5));

    assertThat(
            log.streams.get(Streams.CONTROL).stream()
                .map(record -> HexFormat.of().formatHex(record, 0, 4)))
        .containsExactly("e2bc4186", "923d0b70", "ecb2817a");
  }

  private void giveTheClaimVersion(int version) {
    byte[] record = log.streams.get(Streams.CONTROL).get((int) generation);
    record[Integer.BYTES] = (byte) version;
    byte[] checksum =
        new ByteWriter().writeInt(Blobs.checksum(record, Integer.BYTES)).toByteArray();
    System.arraycopy(checksum, 0, record, 0, Integer.BYTES);
  }

  private long link(long previous, ControlEntry... entries) {
    return new LeaderAppend(generation, previous, List.of(entries)).appendTo(log);
  }
}
