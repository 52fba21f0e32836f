package baton.lognode.folder;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static org.assertj.core.api.Assertions.assertThat;

import baton.server.kafka.status.ControllerHistory;
import baton.server.kafka.status.Holdings;
import baton.server.kafka.status.Holdings.Replica;
import baton.server.kafka.status.LogNodeHealth;
import baton.server.kafka.status.NodeStatus;
import baton.server.kafka.status.NodeStatus.Election;
import baton.server.kafka.status.QuorumView;
import baton.server.kafka.status.RaftPosition;
import baton.server.kafka.status.StreamId;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.metadata.NoOpRecord;
import org.apache.kafka.common.metadata.PartitionChangeRecord;
import org.apache.kafka.common.metadata.PartitionRecord;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.ObjectSerializationCache;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.metadata.MetadataRecordSerde;
import org.apache.kafka.server.common.ApiMessageAndVersion;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Node 0 judges nodes 1 and 2. Each record is dated with the offset that follows it. */
class InSyncHistoryTest {
  private static final Uuid TOPIC = new Uuid(1, 2);
  private static final StreamId STREAM = new StreamId(TOPIC.toString(), 0);
  private static final int GRACE_TICKS = 10;

  @TempDir Path root;

  KafkaFolder folder;
  Path segment;
  long end = 100;

  @BeforeEach
  void beginAtASnapshotWithAllInSync() throws IOException {
    folder = new KafkaFolder(root);
    segment = Files.createDirectory(folder.controllerLog()).resolve("%020d.log".formatted(end));
    Files.write(
        segment.resolveSibling("%020d-%010d.checkpoint".formatted(end, 1)),
        batch(
            0, new PartitionRecord().setTopicId(TOPIC).setPartitionId(0).setIsr(List.of(0, 1, 2))));
    tick(20);
  }

  @Test
  void aDiskIsOldIfItsNodeStayedInSyncForLongerThanADeadOneDoes() throws IOException {
    NodeStatus laggard = stoppedAt(end);
    setInSync(0, 1);
    NodeStatus partner = stoppedAt(end);
    tick(GRACE_TICKS);
    assertThat(haveGoneBack(partner, laggard)).isFalse();
    tick(1);
    assertThat(haveGoneBack(partner, laggard)).isTrue();

    setInSync(0);
    tick(100);
    Files.writeString(segment, "garbage".repeat(20), APPEND);
    assertThat(haveGoneBack(partner, laggard)).isTrue();
  }

  @Test
  void nodesThatDiedLongBeforeThisOneAreNotOld() throws IOException {
    NodeStatus dead = stoppedAt(end);
    tick(5);
    setInSync(0, 1);
    setInSync(0);
    tick(100);
    assertThat(haveGoneBack(dead, dead)).isFalse();
  }

  @Test
  void aCurrentDiskSpeaksForAnOldOneOnlyIfItWasInSync() throws IOException {
    NodeStatus old = stoppedAt(end);
    tick(20);
    assertThat(haveGoneBack(old, old)).isTrue();
    assertThat(haveGoneBack(old, stoppedAt(end))).isFalse();
    setInSync(0, 1);
    assertThat(haveGoneBack(old, stoppedAt(end))).isTrue();
  }

  @Test
  void aRunningNodeIsJudgedByTheDiskThatItStartedOn() throws IOException {
    setInSync(0, 1);
    long copied = end;
    tick(20);
    assertThat(haveGoneBack(running(copied, end), stoppedAt(1))).isTrue();
    assertThat(haveGoneBack(running(end, end), stoppedAt(1))).isFalse();
    assertThat(haveGoneBack(running(1, copied), stoppedAt(1))).as("it ran throughout").isFalse();
  }

  @Test
  void anOldDiskThatHasBeenInSyncAgainIsNoLongerOld() throws IOException {
    NodeStatus restarted = running(1, end);
    setInSync(0);
    setInSync(0, 1);
    assertThat(haveGoneBack(restarted, stoppedAt(1))).isFalse();
  }

  /** Its controller caught up while the damaged node was down. */
  @Test
  void anOldDiskThatHasRunAndStoppedAgainStillShows(@TempDir Path disk) throws IOException {
    setInSync(0, 1);
    long copied = end;
    tick(20);
    KafkaFolder partner = new KafkaFolder(disk);
    startWithout(0, partner, copied);
    startWithout(0, partner, end);
    assertThat(haveGoneBack(caughtUpIn(partner), stoppedAt(1))).isTrue();

    missedPeersIn(partner).heardServing(0);
    startWithout(2, partner, copied);
    startWithout(0, partner, end);
    assertThat(haveGoneBack(caughtUpIn(partner), stoppedAt(1))).isFalse();
  }

  private static void startWithout(int peer, KafkaFolder disk, long writtenMillis)
      throws IOException {
    missedPeersIn(disk).startWithout(peer, writtenMillis);
  }

  private static MissedPeers missedPeersIn(KafkaFolder disk) throws IOException {
    MissedPeers missed = new MissedPeers(disk);
    missed.read();
    return missed;
  }

  private NodeStatus caughtUpIn(KafkaFolder disk) throws IOException {
    return stoppedAt(end)
        .with(
            new Holdings(
                Map.of(STREAM, Replica.NONE),
                Set.of(),
                end,
                true,
                false,
                Set.of(),
                missedPeersIn(disk).writtenMillisByPeer()));
  }

  private boolean haveGoneBack(NodeStatus second, NodeStatus third) throws IOException {
    return InSyncHistory.read(folder, GRACE_TICKS)
        .haveAllPartnersGoneBack(0, STREAM, List.of(stoppedAt(end), second, third));
  }

  private static NodeStatus stoppedAt(long offset) {
    return status(offset, offset, RaftPosition.NONE);
  }

  private NodeStatus running(long diskOffset, long markOffset) {
    return status(end, diskOffset, new RaftPosition(1, markOffset));
  }

  private static NodeStatus status(long offset, long writtenMillis, RaftPosition mark) {
    boolean isRunning = !mark.equals(RaftPosition.NONE);
    return new NodeStatus(
        "c",
        new RaftPosition(1, offset),
        Election.NONE,
        isRunning,
        true,
        isRunning,
        LogNodeHealth.ABSENT,
        new Holdings(Map.of(STREAM, Replica.NONE), Set.of(), writtenMillis),
        Optional.empty(),
        new QuorumView("", Map.of(), mark, List.of(), ControllerHistory.NONE));
  }

  private void setInSync(Integer... nodes) throws IOException {
    append(new PartitionChangeRecord().setTopicId(TOPIC).setPartitionId(0).setIsr(List.of(nodes)));
  }

  private void tick(int count) throws IOException {
    for (int each = 0; each < count; each++) {
      append(new NoOpRecord());
    }
  }

  private void append(ApiMessage message) throws IOException {
    Files.write(segment, batch(end++, message), CREATE, APPEND);
  }

  private static byte[] batch(long offset, ApiMessage message) {
    var record = new ApiMessageAndVersion(message, (short) 0);
    var cache = new ObjectSerializationCache();
    ByteBuffer value = ByteBuffer.allocate(MetadataRecordSerde.INSTANCE.recordSize(record, cache));
    MetadataRecordSerde.INSTANCE.write(record, cache, new ByteBufferAccessor(value));
    SimpleRecord dated = new SimpleRecord(offset + 1, value.array());
    return Utils.toArray(MemoryRecords.withRecords(offset, Compression.NONE, 1, dated).buffer());
  }
}
