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

  private final SortedSet<String> kinds = new TreeSet<>();

  public Protections with(String kind, boolean isPresent) {
    if (isPresent) {
      kinds.add(kind);
    }
    return this;
  }

  /**
   * Refuses to go on with fewer than the folder has had. A damaged line must not keep a node out
   * for good, so it shows only that there was some protection. The caller holds the folder's lock.
   */
  public void keepIn(Path folder) throws IOException {
    Path file = folder.resolve(FILE);
    List<String> lines = kinds.stream().map(Protections::withChecksum).toList();
    if (Files.exists(file)) {
      List<String> before = Files.readAllLines(file, ISO_8859_1); // Which takes any bytes.
      List<String> lost =
          before.stream().flatMap(Protections::kindIn).filter(not(kinds::contains)).toList();
      if (!lost.isEmpty() || kinds.isEmpty()) {
        throw new UsageException(
            "This folder was last served with %s; give the same again, or delete %s to go without."
                .formatted(lost.isEmpty() ? "tokens or TLS" : String.join(" and ", lost), file));
      } else if (before.equals(lines)) {
        return;
      }
    }
    if (!kinds.isEmpty()) {
      DurableFiles.replace(file, String.join("\n", lines) + "\n");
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
