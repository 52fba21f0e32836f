package baton.lognode.folder;

import baton.engine.cluster.port.SpoolNote.Extent;
import baton.server.files.DurableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.StreamSupport;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repairs a spool's files before Kafka starts, and before the {@link Scrubber} sees them. No peer
 * has the same offsets, so none can fill a gap. But offsets mean nothing after a restart, so every
 * sound record goes to a new file, and only what is missing counts as lost ({@link SpoolDoubts}).
 */
public final class SpoolRepair {
  private static final Logger LOG = LoggerFactory.getLogger(SpoolRepair.class);

  private final SpoolFolder spool;
  private final ReplicaFolder files;
  private final LogStartOffsets trims;
  private final List<Segment> segments;
  private final long trimmedOffset;
  private final long committedOffset;

  public SpoolRepair(SpoolFolder spool) throws IOException {
    this.spool = spool;
    files = new ReplicaFolder(spool.replica());
    trims = new LogStartOffsets(spool.folder());
    segments = KafkaFolder.segmentsOf(spool.replica());
    trimmedOffset = files.survey(trims.read().getOrDefault(spool.name(), 0L)).trimmedOffset();
    committedOffset = new CommittedOffsets(spool.folder()).sure(spool.replica()).orElse(0L);
  }

  public void run() throws IOException {
    if (files.topicId().isEmpty()) {
      Files.deleteIfExists(files.topicIdFile()); // Kafka would fail on it.
    }
    if (isSound()) {
      trims.copy(Map.of(spool.name(), trimmedOffset)); // Kafka deletes the signs of a last trim.
      return;
    }
    List<RecordBatch> batches = untrimmedSoundBatches();
    Extent extent = extentOfLoss(batches);
    LOG.error(
        "{} is damaged or incomplete; this node keeps its sound records, {}",
        spool.replica(),
        extent == Extent.NONE
            ? "which are all that it needs"
            : "and notes the loss for the workers");
    new SpoolDoubts(spool.folder()).raise(spool, extent);
    rewrite(batches);
  }

  private boolean isSound() throws IOException {
    // With no file it may only just have been made. The start will doubt it all the same.
    long endOffset = segments.isEmpty() ? 0 : segments.getFirst().baseOffset();
    if (endOffset > trimmedOffset) {
      return false;
    }
    for (Segment segment : segments) {
      Segment.Verdict verdict = segment.check();
      if (verdict.damaged() || segment.baseOffset() != endOffset) {
        return false;
      }
      endOffset = verdict.endOffset();
    }
    return endOffset >= Math.max(trimmedOffset, committedOffset);
  }

  private List<RecordBatch> untrimmedSoundBatches() throws IOException {
    List<RecordBatch> batches = new ArrayList<>();
    for (Segment segment : segments) {
      var sound = MemoryRecords.readableRecords(ByteBuffer.wrap(segment.soundBatches()));
      for (RecordBatch batch : sound.batches()) {
        // An offset has no checksum, so a batch behind an untrimmed one stays whatever it says.
        if (!batches.isEmpty() || batch.nextOffset() > trimmedOffset) {
          batches.add(batch);
        }
      }
    }
    return batches;
  }

  private Extent extentOfLoss(List<RecordBatch> batches) throws IOException {
    long endOffset = trimmedOffset;
    for (RecordBatch batch : batches) {
      if (batch.baseOffset() > endOffset) {
        return Extent.ANY_RECORD;
      }
      endOffset = Math.max(endOffset, batch.nextOffset());
    }
    if (segments.isEmpty()
        || endOffset < Math.max(committedOffset, segments.getLast().baseOffset())) {
      return Extent.ANY_RECORD;
    }
    return segments.getLast().heldOffset() > endOffset ? Extent.LAST_RECORD : Extent.NONE;
  }

  /** The new file follows the old ones, which count as trimmed once it is there. */
  private void rewrite(List<RecordBatch> batches) throws IOException {
    long baseOffset = Math.max(trimmedOffset, committedOffset);
    if (!segments.isEmpty()) {
      baseOffset = Math.max(baseOffset, segments.getLast().baseOffset() + 1);
    }
    Segment fresh = new Segment(spool.replica().resolve("%020d.log".formatted(baseOffset)));
    Path draft = spool.folder().resolve("baton-spool-draft");
    write(batches, baseOffset, draft);
    DurableFiles.publish(draft, fresh.file());
    trims.copy(Map.of(spool.name(), baseOffset));
    for (Segment old : segments) {
      spool.folder().salvage().keep(old);
    }
    for (Path file : KafkaFolder.newestFirst(spool.replica(), "")) {
      if (!file.equals(fresh.file()) && !file.equals(files.topicIdFile())) {
        Files.delete(file);
      }
    }
    var _ = new LeaderEpochs(spool.replica()).endAt(baseOffset);
  }

  private static void write(List<RecordBatch> batches, long baseOffset, Path file)
      throws IOException {
    Files.deleteIfExists(file);
    try (FileChannel out =
        FileChannel.open(file, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
      long offset = baseOffset;
      for (RecordBatch batch : batches) {
        SimpleRecord[] records =
            StreamSupport.stream(batch.spliterator(), false)
                .map(SimpleRecord::new)
                .toArray(SimpleRecord[]::new);
        MemoryRecords.withRecords(offset, Compression.NONE, /* partitionLeaderEpoch= */ 0, records)
            .writeFullyTo(out);
        offset += records.length;
      }
    }
  }
}
