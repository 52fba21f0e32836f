package baton.lognode.folder;

import baton.server.kafka.status.ControllerHistory;
import baton.server.kafka.status.ControllerHistory.Span;
import baton.server.kafka.status.RaftPosition;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.message.VotersRecord.Voter;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.ControlRecordUtils;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;

/**
 * Finds the end of the controller's log, its epochs and its last list of voters, whether or not
 * Kafka runs. Every status needs them, so each call reads only what was appended since the last.
 */
public final class ControllerLogReader {
  /**
   * @param voters the {@code directory.id} with which each node votes; empty if there is no list
   */
  public record End(RaftPosition position, Map<Integer, String> voters) {
    private static final End NONE = new End(RaftPosition.NONE, Map.of());
  }

  /** A file up to its last whole batch. While Raft keeps that batch, it keeps all before it. */
  private record Scan(End end, ControllerHistory history, long lastBatchAt, byte[] lastBatch) {
    static final Scan NONE = new Scan(End.NONE, ControllerHistory.NONE, 0, new byte[0]);
  }

  private final KafkaFolder folder;
  private final ElectionsFile elections;
  private final Map<Path, Scan> scans = new TreeMap<>();

  public ControllerLogReader(KafkaFolder folder) {
    this.folder = folder;
    elections = new ElectionsFile(folder);
  }

  public synchronized End read() throws IOException {
    List<Path> files = folder.controllerFiles();
    scans.keySet().retainAll(files);
    RaftPosition position = RaftPosition.NONE;
    End listing = End.NONE;
    for (Path file : files) {
      Scan scan = resume(file, scans.getOrDefault(file, Scan.NONE));
      scans.put(file, scan);
      RaftPosition end =
          file.toString().endsWith(".log")
              ? scan.end().position()
              : KafkaFolder.endOfSnapshot(file);
      position = end.reaches(position) ? end : position;
      if (!scan.end().voters().isEmpty() && end.reaches(listing.position())) {
        listing = new End(end, scan.end().voters());
      }
    }
    return new End(position, listing.voters());
  }

  /** The log as the last {@link #read} found it, with the epochs that have been trimmed. */
  public synchronized ControllerHistory history() throws IOException {
    ControllerHistory history =
        new ControllerHistory(List.of(), new CommittedOffsets(folder).ofController());
    for (Map.Entry<Path, Scan> file : scans.entrySet()) {
      if (file.getKey().toString().endsWith(".log")) {
        for (Span span : file.getValue().history().spans()) {
          history = history.followedBy(span);
        }
      }
    }
    return history.precededBy(elections.read());
  }

  /** Call it after each note of what is committed, so that no epoch is trimmed unseen. */
  public synchronized void keepElections() throws IOException {
    var _ = read();
    List<Span> committed = history().committedSpans();
    if (!committed.isEmpty()) {
      elections.update(committed);
    }
  }

  private static Scan resume(Path file, Scan before) throws IOException {
    byte[] bytes;
    try (InputStream in =
        Channels.newInputStream(Files.newByteChannel(file).position(before.lastBatchAt()))) {
      bytes = in.readAllBytes();
    }
    int known = before.lastBatch().length;
    if (bytes.length < known || !Arrays.equals(bytes, 0, known, before.lastBatch(), 0, known)) {
      return resume(file, Scan.NONE);
    }
    End end = before.end();
    ControllerHistory history = before.history();
    int from = 0;
    int to = 0;
    try {
      for (RecordBatch batch : MemoryRecords.readableRecords(ByteBuffer.wrap(bytes)).batches()) {
        batch.ensureValid();
        end =
            new End(
                new RaftPosition(batch.partitionLeaderEpoch(), batch.nextOffset()),
                votersAfter(batch, end.voters()));
        if (to >= known) {
          history = history.followedBy(spanOf(batch));
        }
        from = to;
        to += batch.sizeInBytes();
      }
    } catch (KafkaException damaged) {
      // The file will be cut there.
    }
    return new Scan(end, history, before.lastBatchAt() + from, Arrays.copyOfRange(bytes, from, to));
  }

  private static Span spanOf(RecordBatch batch) {
    long electedMillis = 0;
    if (batch.isControlBatch()) {
      for (var record : batch) {
        if (ControlRecordType.parse(record.key()) == ControlRecordType.LEADER_CHANGE) {
          electedMillis = record.timestamp();
        }
      }
    }
    return new Span(
        batch.partitionLeaderEpoch(), electedMillis, batch.baseOffset(), batch.nextOffset());
  }

  private static Map<Integer, String> votersAfter(RecordBatch batch, Map<Integer, String> before) {
    Map<Integer, String> voters = before;
    if (batch.isControlBatch()) {
      for (var record : batch) {
        if (ControlRecordType.parse(record.key()) == ControlRecordType.KRAFT_VOTERS) {
          voters =
              ControlRecordUtils.deserializeVotersRecord(record).voters().stream()
                  .collect(
                      Collectors.toMap(
                          Voter::voterId, voter -> voter.voterDirectoryId().toString()));
        }
      }
    }
    return voters;
  }
}
