package baton.server.filelog;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import baton.engine.cluster.port.FatalException;
import baton.engine.cluster.port.LogUnavailable;
import baton.engine.cluster.port.Streams;
import baton.server.filelog.FileLogIndex.Place;
import baton.server.files.DurableFiles;
import baton.server.files.PurgeableLog;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import baton.steps.bytes.MalformedBytes;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The log for {@code baton dev}, kept in the files of one folder instead of in Kafka. The caller
 * makes sure that no other process uses the folder.
 */
public final class FileLog implements PurgeableLog, Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(FileLog.class);
  private static final int SEGMENT_BYTES = 16 << 20;

  private final Path folder;
  private final int segmentBytes;
  private final FileLogIndex index = new FileLogIndex();
  private final NavigableMap<Long, FileChannel> segments = new TreeMap<>();
  private FileChannel endNote;
  private int endPosition;
  private FatalException failure;

  /**
   * Drops a torn last record. Throws {@link FatalException}, and changes nothing, on any other
   * damage.
   */
  public FileLog(Path folder) throws IOException {
    this(folder, SEGMENT_BYTES);
  }

  FileLog(Path folder, int segmentBytes) throws IOException {
    this(Files.createDirectories(folder), segmentBytes, true);
  }

  private FileLog(Path folder, int segmentBytes, boolean isWriter) throws IOException {
    this.folder = folder;
    this.segmentBytes = segmentBytes;
    EndNote noted = EndNote.read(folder); // First, since a writer may be at work.
    List<Long> numbers = segmentNumbers();
    for (long number : numbers) {
      load(number, number == numbers.getLast());
    }
    if (!index.isComplete()) {
      throw damaged(folder, "a segment is missing or cut short");
    }
    if (noted.isBeyond(numbers.isEmpty() ? -1 : numbers.getLast(), endPosition)) {
      throw damaged(
          pathOf(noted.segment()),
          "records that were acknowledged are missing (to go on without them, delete %s)"
              .formatted(folder.resolve(EndNote.FILE_NAME)));
    }
    if (!isWriter) {
      openForReading(numbers);
      return;
    }
    for (long number : numbers) {
      segments.put(number, FileChannel.open(pathOf(number), READ, WRITE));
    }
    endNote = FileChannel.open(folder.resolve(EndNote.FILE_NAME), CREATE, WRITE);
    if (segments.isEmpty()) {
      DurableFiles.sync(folder.toAbsolutePath().getParent());
      beginSegment(0);
    } else {
      dropTornEnd();
    }
  }

  /** The log as it is now, for reading only. Its open files outlast the writer's trims. */
  static FileLog frozen(Path folder) throws IOException {
    return new FileLog(folder, SEGMENT_BYTES, false);
  }

  @Override
  public synchronized long[] append(int stream, List<byte[]> records) {
    if (failure != null) {
      throw failure;
    }
    try {
      if (endPosition >= segmentBytes) {
        beginSegment(segments.lastKey() + 1);
        deleteTrimmedSegments();
      }
      long first = index.end(stream);
      write(index.appendRecord(stream, records));
      endNote.write(new EndNote(segments.lastKey(), endPosition).bytes(), 0);
      return LongStream.range(first, index.end(stream)).toArray();
    } catch (IOException problem) {
      throw fail(problem);
    }
  }

  @Override
  public synchronized List<byte[]> read(int stream, long[] offsets) {
    return Arrays.stream(offsets).mapToObj(offset -> read(stream, offset)).toList();
  }

  @Override
  public synchronized List<Entry> readFrom(int stream, long offset) {
    return index.places(stream).tailMap(offset, true).keySet().stream()
        .map(each -> new Entry(each, read(stream, each)))
        .toList();
  }

  @Override
  public synchronized void visitFrom(int stream, long offset, Consumer<Entry> visitor) {
    for (long each : index.places(stream).tailMap(offset, true).keySet()) {
      visitor.accept(new Entry(each, read(stream, each)));
    }
  }

  @Override
  public synchronized long end(int stream) {
    return index.places(stream).isEmpty() ? 0 : index.places(stream).lastKey() + 1;
  }

  /** Takes effect on disk when the next segment begins. */
  @Override
  public synchronized void trim(int stream, long beforeOffset) {
    index.trim(stream, beforeOffset);
  }

  /** Its files are blanked record by record, so it needs no new ones. */
  @Override
  public synchronized long[] beginNewFiles() {
    return IntStream.range(0, Streams.COUNT)
        .mapToLong(stream -> stream == Streams.CODE ? 0 : index.end(stream))
        .toArray();
  }

  /** Code is never trimmed, so a segment that holds some would otherwise stay for good. */
  @Override
  public synchronized void eraseTrimmed() {
    if (failure != null) {
      throw failure;
    }
    try {
      beginSegment(segments.lastKey() + 1);
      deleteTrimmedSegments();
      for (long number : List.copyOf(segments.headMap(segments.lastKey()).keySet())) {
        blankTrimmed(number);
      }
    } catch (IOException problem) {
      throw fail(problem);
    }
  }

  @Override
  public synchronized void close() throws IOException {
    for (FileChannel segment : segments.values()) {
      segment.close();
    }
    if (endNote != null) {
      endNote.close();
    }
  }

  /** After a failed sync nobody knows what the file holds, so nothing more may follow it. */
  private FatalException fail(IOException problem) {
    failure =
        new FatalException("Cannot write the log in " + folder + ": " + problem.getMessage() + ".");
    return failure;
  }

  /** Every record keeps its place and its length. */
  private void blankTrimmed(long number) throws IOException {
    byte[] bytes = Files.readAllBytes(pathOf(number));
    int end =
        RecordFraming.scan(
            bytes,
            body -> {
              int start = body.position();
              int length = body.remaining();
              index.blankTrimmed(body);
              byte[] blanked = Arrays.copyOfRange(bytes, start, start + length);
              int position = start - RecordFraming.HEADER_BYTES;
              RecordFraming.frame(position, blanked, length)
                  .get(bytes, position, RecordFraming.HEADER_BYTES);
            });
    if (end != bytes.length) {
      throw new IOException(pathOf(number) + " is damaged");
    }
    DurableFiles.publish(Files.write(folder.resolve("blanked.draft"), bytes), pathOf(number));
    segments.put(number, FileChannel.open(pathOf(number), READ, WRITE)).close();
  }

  private byte[] read(int stream, long offset) {
    Place place = index.places(stream).get(offset);
    if (place == null) {
      throw new LogUnavailable("Stream " + stream + " has no record " + offset);
    }
    try {
      ByteBuffer bytes = ByteBuffer.allocate(place.length());
      while (bytes.hasRemaining()) {
        if (segments.get(place.segment()).read(bytes, place.position() + bytes.position()) < 0) {
          throw new EOFException("a segment is cut short");
        }
      }
      if (RecordFraming.checksum(bytes.array(), 0, place.length()) != place.checksum()) {
        throw damaged(
            pathOf(place.segment()), RecordFraming.damageAt(place.position()).getMessage());
      }
      return bytes.array();
    } catch (IOException problem) {
      throw new FatalException(
          "Cannot read the log in " + folder + ": " + problem.getMessage() + ".");
    }
  }

  private void load(long number, boolean isLast) throws IOException {
    byte[] bytes = Files.readAllBytes(pathOf(number));
    try {
      endPosition = RecordFraming.scan(bytes, body -> index.add(number, 0, body));
      if (!isLast && (endPosition < bytes.length || endPosition == 0)) {
        throw RecordFraming.damageAt(endPosition);
      }
    } catch (MalformedBytes damage) {
      throw damaged(pathOf(number), damage.getMessage());
    }
  }

  private static FatalException damaged(Path where, String how) {
    return new FatalException(
        "The log is damaged in %s: %s; nothing was changed, so restore it from a copy."
            .formatted(where, how));
  }

  private void openForReading(List<Long> numbers) throws IOException {
    try {
      for (long number : numbers) {
        segments.put(number, FileChannel.open(pathOf(number), READ));
      }
      if (!segments.isEmpty()) {
        segments
            .lastEntry()
            .getValue()
            .force(false); // The writer may not have synced all that was read.
      }
    } catch (IOException problem) {
      close();
      throw problem;
    }
  }

  private void dropTornEnd() throws IOException {
    FileChannel last = segments.lastEntry().getValue();
    if (last.size() > endPosition + RecordFraming.HEADER_BYTES) {
      LOG.warn("Dropping a torn last record of {} bytes", last.size() - endPosition);
      last.truncate(endPosition);
    }
    last.force(true); // A killed process may have left a whole record that is not synced yet.
    DurableFiles.sync(folder);
    if (endPosition == 0) {
      write(index.boundsRecord());
    } else {
      writeAtEnd(RecordFraming.seal(endPosition));
      last.force(false);
    }
  }

  private void beginSegment(long number) throws IOException {
    if (!segments.isEmpty()) {
      segments
          .lastEntry()
          .getValue()
          .truncate(endPosition)
          .force(true); // Only the last has a seal.
    }
    segments.put(number, FileChannel.open(pathOf(number), CREATE_NEW, READ, WRITE));
    endPosition = 0;
    write(index.boundsRecord());
    DurableFiles.sync(folder);
  }

  private void deleteTrimmedSegments() throws IOException {
    Set<Long> inUse = index.segmentsInUse();
    for (long number : List.copyOf(segments.headMap(segments.lastKey()).keySet())) {
      if (!inUse.contains(number)) {
        segments.remove(number).close();
        Files.delete(pathOf(number));
      }
    }
  }

  private void write(ByteWriter body) throws IOException {
    FileChannel last = segments.lastEntry().getValue();
    ByteBuffer record = RecordFraming.frame(endPosition, body.array(), body.size());
    writeAtEnd(record);
    last.force(false);
    ByteReader written = new ByteReader(record.array(), RecordFraming.HEADER_BYTES, body.size());
    index.add(segments.lastKey(), endPosition, written);
    endPosition += record.limit();
    // In one sync with the record, the seal could reach the disk alone, and call a tear damage.
    writeAtEnd(RecordFraming.seal(endPosition));
    last.force(false);
  }

  private void writeAtEnd(ByteBuffer bytes) throws IOException {
    FileChannel last = segments.lastEntry().getValue();
    while (bytes.hasRemaining()) {
      last.write(bytes, endPosition + bytes.position());
    }
  }

  private List<Long> segmentNumbers() throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files
          .map(file -> file.getFileName().toString())
          .filter(name -> name.matches("\\d{12}\\.log"))
          .map(name -> Long.parseLong(name.substring(0, 12)))
          .sorted()
          .toList();
    }
  }

  private Path pathOf(long number) {
    String digits = Long.toString(number);
    return folder.resolve("0".repeat(12 - digits.length()) + digits + ".log");
  }
}
