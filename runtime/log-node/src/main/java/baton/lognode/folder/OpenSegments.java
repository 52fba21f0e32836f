package baton.lognode.folder;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.kafka.storage.internals.log.LogSegment;
import org.apache.kafka.storage.internals.log.OffsetIndex;
import org.apache.kafka.storage.internals.log.OffsetPosition;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/**
 * Compares files with the running broker's view of them, for damage that a file alone does not
 * show. Kafka may be changing a file meanwhile, so only what two looks find counts.
 */
record OpenSegments(Supplier<Set<UnifiedLog>> logs) {
  static final Duration BEFORE_SECOND_LOOK = Duration.ofMillis(500);

  /** A file that is gone, or shorter than what the broker has written to it. */
  Optional<Path> cutShort() throws InterruptedException {
    List<LogSegment> suspects = all().stream().filter(OpenSegments::isCutShort).toList();
    if (!suspects.isEmpty()) {
      Thread.sleep(BEFORE_SECOND_LOOK);
    }
    // A segment that was trimmed leaves the list before its file goes, so the list is read last.
    return suspects.stream()
        .filter(segment -> isCutShort(segment) && all().contains(segment))
        .map(OpenSegments::fileOf)
        .findFirst();
  }

  /** An index has no checksum, and a wrong entry makes reads skip records, or fail. */
  boolean hasDamagedIndex(Segment segment) throws IOException, InterruptedException {
    if (!indexLooksDamaged(segment)) {
      return false;
    }
    Thread.sleep(BEFORE_SECOND_LOOK);
    return indexLooksDamaged(segment);
  }

  /**
   * A read begins at the position of an entry whose offset is not beyond the one that is wanted. So
   * a batch must begin there, with no later offset than the entry's.
   */
  static boolean misleads(OffsetIndex index, Path records) throws IOException {
    ByteBuffer firstOffset = ByteBuffer.allocate(Long.BYTES);
    try (FileChannel channel = FileChannel.open(records)) {
      for (int slot = 0, count = index.entries(); slot < count; slot++) {
        OffsetPosition entry = index.entry(slot);
        if (entry.position() < 0
            || channel.read(firstOffset.clear(), entry.position()) < Long.BYTES
            || firstOffset.getLong(0) < index.baseOffset()
            || firstOffset.getLong(0) > entry.offset()) {
          return true;
        }
      }
    }
    return false;
  }

  private boolean indexLooksDamaged(Segment segment) throws IOException {
    for (LogSegment open : all()) {
      if (fileOf(open).equals(segment.file())) {
        try {
          return misleads(open.offsetIndex(), segment.file());
        } catch (NoSuchFileException | RuntimeException trimmedMeanwhile) {
          return false;
        }
      }
    }
    return false;
  }

  private static boolean isCutShort(LogSegment segment) {
    int writtenBytes = segment.size();
    return segment.log().file().length() < writtenBytes;
  }

  private static Path fileOf(LogSegment segment) {
    return segment.log().file().toPath();
  }

  private List<LogSegment> all() {
    return logs.get().stream().flatMap(log -> log.logSegments().stream()).toList();
  }
}
