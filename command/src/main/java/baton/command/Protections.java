package baton.command;

import baton.server.files.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;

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

  /** Refuses to go on with fewer than the folder has had. The caller holds its lock. */
  public void keepIn(Path folder) throws IOException {
    Path file = folder.resolve(FILE);
    List<String> before = Files.exists(file) ? Files.readAllLines(file) : List.of();
    List<String> lost = before.stream().filter(kind -> !kinds.contains(kind)).toList();
    if (!lost.isEmpty()) {
      throw new UsageException(
          "This folder was last served with %s; give the same again, or delete %s to go without."
              .formatted(String.join(" and ", lost), file));
    } else if (!before.containsAll(kinds)) {
      DurableFiles.replace(file, String.join("\n", kinds) + "\n");
    }
  }
}
