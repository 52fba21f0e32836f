package baton.lognode.folder;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import baton.server.files.DurableFiles;
import baton.server.kafka.status.SpoolRequest;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;

/** The files of this node's spool of one log. They may not exist yet. */
public record SpoolFolder(KafkaFolder folder, Path replica) {
  public static Optional<SpoolFolder> find(KafkaFolder folder, String topic) throws IOException {
    return folder.spools().stream().filter(spool -> topic.equals(topicOf(spool.replica))).findAny();
  }

  public String name() {
    return replica.getFileName().toString();
  }

  public boolean hasFiles() throws IOException {
    return !KafkaFolder.segmentsOf(replica).isEmpty();
  }

  /** The answer to a {@link SpoolRequest}, whether or not Kafka runs. It leaves out damage. */
  public byte[] pageFrom(long offset) throws IOException {
    long wanted = Math.max(offset, new LogStartOffsets(folder).read().getOrDefault(name(), 0L));
    ByteArrayOutputStream page = new ByteArrayOutputStream();
    List<Segment> segments = KafkaFolder.segmentsOf(replica);
    for (int index = 0; index < segments.size(); index++) {
      if (index + 1 == segments.size() || segments.get(index + 1).baseOffset() > wanted) {
        try {
          segments.get(index).addWholeBatches(wanted, page, SpoolRequest.PAGE_BYTES);
        } catch (NoSuchFileException | EOFException _) {
          // A trim has freed it.
        }
      }
    }
    return page.toByteArray();
  }

  /** Call it only while the broker is stopped, and after the {@link SpoolRepair}. */
  public Appender openForAppends(String topicId) throws IOException {
    Files.createDirectories(replica);
    new ReplicaFolder(replica).writeTopicId(topicId);
    DurableFiles.sync(replica.getParent());
    List<Segment> segments = KafkaFolder.segmentsOf(replica);
    return new Appender(
        this,
        segments.isEmpty()
            ? new Segment(replica.resolve("%020d.log".formatted(0)))
            : segments.getLast());
  }

  private static String topicOf(Path replica) {
    return new ReplicaFolder(replica).topic();
  }

  /** Adds to the last file, as Kafka would. */
  public static final class Appender implements AutoCloseable {
    private final FileChannel file;
    private final int epoch;
    private long nextOffset;

    private Appender(SpoolFolder spool, Segment last) throws IOException {
      file = FileChannel.open(last.file(), CREATE, WRITE);
      Segment.Verdict whole = last.check();
      file.truncate(whole.goodBytes()).position(whole.goodBytes());
      nextOffset = whole.endOffset();
      epoch = new LeaderEpochs(spool.replica()).endAt(nextOffset); // That also syncs the folder.
    }

    /** Returns once the records are durable. */
    public void append(SimpleRecord[] records) throws IOException {
      MemoryRecords.withRecords(nextOffset, Compression.NONE, epoch, records).writeFullyTo(file);
      file.force(true);
      nextOffset += records.length;
    }

    @Override
    public void close() throws IOException {
      file.close();
    }
  }
}
