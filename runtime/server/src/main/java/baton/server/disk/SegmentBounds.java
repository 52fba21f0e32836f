package baton.server.disk;

import static java.nio.file.StandardOpenOption.READ;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;

/**
 * A small file that is saved before compaction deletes a segment, so that after a crash a deleted
 * file is not mistaken for a lost one, nor lost records for a torn write.
 *
 * @param start the address of the oldest file that is left
 * @param promisedEnd all records below it were synced, including the copies that compaction made,
 *     so none of them may be torn
 */
record SegmentBounds(long start, long promisedEnd) {
  private static final String NAME = "bounds";

  static SegmentBounds readFrom(Path folder, long fileBytes) throws IOException {
    Path file = folder.resolve(NAME);
    List<String> lines = Files.exists(file) ? Files.readAllLines(file) : List.of("0", "0");
    if (lines.size() != 2
        || !lines.stream().allMatch(line -> line.matches("\\d{1,18}"))
        || Long.parseLong(lines.getFirst()) % fileBytes != 0) {
      throw new StoreCorrupted(file + " is unreadable");
    }
    return new SegmentBounds(Long.parseLong(lines.getFirst()), Long.parseLong(lines.getLast()));
  }

  /** For a folder, that makes the names in it last. */
  static void sync(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path, READ)) {
      channel.force(true);
    }
  }

  void writeTo(Path folder) throws IOException {
    Path draft = folder.resolve(NAME + ".draft");
    sync(Files.writeString(draft, start + "\n" + promisedEnd + "\n"));
    Files.move(draft, folder.resolve(NAME), StandardCopyOption.ATOMIC_MOVE);
    sync(folder);
  }
}
