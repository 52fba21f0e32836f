package baton.lognode.folder;

import baton.server.kafka.status.NodeStatus;
import baton.server.kafka.status.RaftPosition;
import baton.server.kafka.status.StreamId;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.metadata.NoOpRecord;
import org.apache.kafka.common.metadata.PartitionChangeRecord;
import org.apache.kafka.common.metadata.PartitionRecord;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.metadata.MetadataRecordSerde;

/**
 * Which nodes were the last that could acknowledge each stream's records, and until when, by this
 * node's controller log. Each of them had every acknowledged record.
 *
 * <p>The controller appends a tick at a fixed interval, and takes a dead node out of sync within a
 * few. So a disk has gone back if it lacks more of the ticks during which its node was in sync.
 */
public final class InSyncHistory {
  private record Tick(RaftPosition position, long millis) {}

  /** One node's time in sync in one stream. */
  private static final class Membership {
    final Deque<Tick> lastTicks = new ArrayDeque<>();
    RaftPosition joined = RaftPosition.NONE;
  }

  private static final class StreamHistory {
    final Map<Integer, Membership> memberships = new HashMap<>();

    /** Empty while too few are in sync to acknowledge anything. */
    List<Integer> acknowledging = List.of();

    List<Integer> lastAcknowledging = List.of();
  }

  private final Map<StreamId, StreamHistory> streams = new HashMap<>();
  private final int graceTicks;

  private InSyncHistory(int graceTicks) {
    this.graceTicks = graceTicks;
  }

  /**
   * Reads the whole log, while Kafka is stopped.
   *
   * @param graceTicks for so many a dead node may stay in sync
   */
  public static InSyncHistory read(KafkaFolder folder, int graceTicks) throws IOException {
    return read(folder, graceTicks, 0, Long.MAX_VALUE);
  }

  /**
   * Whether that node's disk lacks more of the ticks during which it was in sync than its death
   * explains. The node's own controller must have caught up.
   *
   * @param diskOffset where the controller's log ended on that disk
   * @param startOffset where the others' ended when the node started
   */
  static boolean hasGoneBack(
      KafkaFolder folder, int graceTicks, int node, long diskOffset, long startOffset)
      throws IOException {
    return startOffset - diskOffset > graceTicks
        && read(folder, graceTicks, diskOffset, startOffset).streams.values().stream()
            .flatMap(stream -> Stream.ofNullable(stream.memberships.get(node)))
            .map(membership -> membership.lastTicks)
            .anyMatch(
                ticks ->
                    ticks.size() > graceTicks
                        && ticks.getFirst().position().endOffset() > diskOffset);
  }

  /** It begins at the last snapshot before {@code fromOffset}, or else at the first. */
  private static InSyncHistory read(
      KafkaFolder folder, int graceTicks, long fromOffset, long endOffset) throws IOException {
    InSyncHistory history = new InSyncHistory(graceTicks);
    List<Path> snapshots = folder.controllerSnapshots();
    RaftPosition start = RaftPosition.NONE;
    try {
      if (!snapshots.isEmpty()) {
        Path snapshot =
            snapshots.stream()
                .filter(each -> KafkaFolder.endOfSnapshot(each).endOffset() <= fromOffset)
                .findFirst()
                .orElse(snapshots.getLast());
        start = KafkaFolder.endOfSnapshot(snapshot);
        for (RecordBatch batch : batchesOf(snapshot)) {
          history.replay(batch, start);
        }
      }
      for (Segment segment : KafkaFolder.segmentsOf(folder.controllerLog())) {
        for (RecordBatch batch : batchesOf(segment.file())) {
          if (batch.baseOffset() >= start.endOffset() && batch.baseOffset() < endOffset) {
            history.replay(
                batch, new RaftPosition(batch.partitionLeaderEpoch(), batch.nextOffset()));
          }
        }
      }
    } catch (KafkaException damaged) {
      // A log that ends early shows less, like that of a node which stopped there.
    }
    return history;
  }

  /**
   * Whether all the others among the last that could acknowledge that stream's records have started
   * on old disks. No copy then shows that a record was never acknowledged.
   */
  public boolean haveAllPartnersGoneBack(int self, StreamId stream, List<NodeStatus> nodes) {
    StreamHistory history = streams.getOrDefault(stream, new StreamHistory());
    List<Integer> partners =
        history.lastAcknowledging.stream().filter(node -> node != self).toList();
    return !partners.isEmpty()
        && partners.stream()
            .allMatch(
                node ->
                    node < nodes.size()
                        && nodes.get(node).holdings().replicas().containsKey(stream)
                        && hasGoneBack(self, nodes.get(node), history.memberships.get(node)));
  }

  private boolean hasGoneBack(int self, NodeStatus node, Membership membership) {
    if (membership.lastTicks.size() <= graceTicks) {
      return false;
    }
    Tick alive = membership.lastTicks.getFirst();
    if (node.holdings().writtenMillisByMissedPeer().get(self) instanceof Long first
        && first < alive.millis()) {
      return true; // It has run since, while this node was away.
    }
    if (!node.running()) {
      return !node.position().reaches(alive.position());
    }
    // A running node's log has caught up. Its mark tells when it started, and the date with what.
    RaftPosition started = node.quorum().mark();
    long writtenMillis = node.holdings().writtenMillis();
    return started.reaches(membership.joined)
        && started.reaches(alive.position())
        && writtenMillis > 0
        && writtenMillis < alive.millis();
  }

  private static Iterable<? extends RecordBatch> batchesOf(Path file) throws IOException {
    return MemoryRecords.readableRecords(ByteBuffer.wrap(Files.readAllBytes(file))).batches();
  }

  private void replay(RecordBatch batch, RaftPosition position) {
    batch.ensureValid();
    if (batch.isControlBatch()) {
      return;
    }
    for (var record : batch) {
      var value = new ByteBufferAccessor(record.value());
      switch (MetadataRecordSerde.INSTANCE.read(value, record.valueSize()).message()) {
        case PartitionRecord made ->
            setInSync(made.topicId(), made.partitionId(), made.isr(), position);
        case PartitionChangeRecord change when change.isr() != null ->
            setInSync(change.topicId(), change.partitionId(), change.isr(), position);
        case NoOpRecord _ -> add(new Tick(position, batch.maxTimestamp()));
        default -> {}
      }
    }
  }

  private void setInSync(Uuid topic, int partition, List<Integer> inSync, RaftPosition position) {
    StreamHistory stream =
        streams.computeIfAbsent(
            new StreamId(topic.toString(), partition), _ -> new StreamHistory());
    if (inSync.size() < 2) {
      stream.acknowledging = List.of();
      return;
    }
    for (int node : inSync) {
      if (!stream.acknowledging.contains(node)) {
        stream.memberships.computeIfAbsent(node, _ -> new Membership()).joined = position;
      }
    }
    stream.acknowledging = inSync;
    stream.lastAcknowledging = inSync;
  }

  private void add(Tick tick) {
    for (StreamHistory stream : streams.values()) {
      for (int node : stream.acknowledging) {
        Deque<Tick> ticks = stream.memberships.get(node).lastTicks;
        if (ticks.size() > graceTicks) {
          ticks.removeFirst();
        }
        ticks.addLast(tick);
      }
    }
  }
}
