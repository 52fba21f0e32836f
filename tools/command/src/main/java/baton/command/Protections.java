package baton.command;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.function.Predicate.not;

import baton.server.files.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/**
 * The kinds of protection that a node starts with. Its folder remembers them, so that a restart
 * from a shell that lacks a variable fails, and does not let everybody in.
 */
public final class Protections {
  private static final String FILE = "baton-protections";
  private static final String MARK_PREFIX = "baton-protected-by.";

  private final SortedSet<String> kinds = new TreeSet<>();

  public Protections with(String kind, boolean isPresent) {
    if (isPresent) {
      kinds.add(kind);
    }
    return this;
  }

  /**
   * Refuses to go on with fewer than the folder has had. Each kind is noted twice: as a line, and
   * in the name of a file, which damage to contents cannot change. The caller holds the folder's
   * lock.
   */
  public void keepIn(Path folder) throws IOException {
    Path file = folder.resolve(FILE);
    List<String> lines = kinds.stream().map(Protections::withChecksum).toList();
    List<String> before = List.of();
    if (Files.exists(file)) {
      before = Files.readAllLines(file, ISO_8859_1); // Which takes any bytes.
      requireAll(
          Stream.concat(before.stream().flatMap(Protections::kindIn), markedKinds(folder).stream()),
          file);
    } else { // The operator has chosen to go without.
      for (String kind : markedKinds(folder)) {
        Files.delete(markOf(kind, folder));
      }
    }
    for (String kind : kinds) {
      if (!Files.exists(markOf(kind, folder))) {
        Files.writeString(markOf(kind, folder), kind + "\n");
        DurableFiles.sync(folder);
      }
    }
    if (!before.equals(lines)) {
      DurableFiles.replace(file, String.join("\n", lines) + "\n");
    }
  }

  private void requireAll(Stream<String> earlierKinds, Path file) {
    List<String> lost = earlierKinds.filter(not(kinds::contains)).distinct().toList();
    if (!lost.isEmpty() || kinds.isEmpty()) {
      throw new UsageException(
          "This folder was last served with %s; give the same again, or delete %s to go without."
              .formatted(lost.isEmpty() ? "tokens or TLS" : String.join(" and ", lost), file));
    }
  }

  private static Path markOf(String kind, Path folder) {
    return folder.resolve(MARK_PREFIX + kind.replace(' ', '_'));
  }

  private static List<String> markedKinds(Path folder) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files
          .map(each -> each.getFileName().toString())
          .filter(name -> name.startsWith(MARK_PREFIX))
          .map(name -> name.substring(MARK_PREFIX.length()).replace('_', ' '))
          .sorted()
          .toList();
    }
  }

  private static String withChecksum(String kind) {
    CRC32C checksum = new CRC32C();
    checksum.update(kind.getBytes(ISO_8859_1));
    return "%s\t%08x".formatted(kind, checksum.getValue());
  }

  /** Empty if the line is damaged. */
  private static Stream<String> kindIn(String line) {
    String kind = line.substring(0, Math.max(0, line.indexOf('\t')));
    return line.equals(withChecksum(kind)) ? Stream.of(kind) : Stream.empty();
  }
}
