package baton.lognode.folder;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * Kafka takes every folder in its own for a replica, and a node cuts or clears replicas that look
 * damaged. So a node must not start beside a folder of somebody else's.
 */
public final class ForeignFolders {
  private static final String REPLICAS_FILE =
      "\\d{20}[.-].*|(partition\\.metadata|leader-epoch-checkpoint|quorum-state|bootstrap\\.checkpoint).*";

  private ForeignFolders() {}

  public static void refuseAnyIn(Path folder) throws IOException {
    for (Path child : childrenOf(folder)) {
      if (child.endsWith("lost+found")) {
        throw new IOException(
            "Kafka cannot run beside " + child + "; give a folder within that disk as --dir.");
      }
      List<Path> files = childrenOf(child);
      if (!files.isEmpty()
          && files.stream()
              .noneMatch(file -> file.getFileName().toString().matches(REPLICAS_FILE))) {
        throw new IOException(child + " is not a log node's; move it, or give another --dir.");
      }
    }
  }

  private static List<Path> childrenOf(Path path) throws IOException {
    if (!Files.isDirectory(path)) {
      return List.of();
    }
    try (Stream<Path> children = Files.list(path)) {
      return children.toList();
    }
  }
}
