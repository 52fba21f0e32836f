package baton.benchmarks.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Whole folders, of nodes that are not running. */
public final class Folders {
  private Folders() {}

  public static void empty(Path folder) throws IOException {
    for (Path path : tree(folder).reversed()) {
      if (!path.equals(folder)) {
        Files.delete(path);
      }
    }
  }

  public static void delete(Path folder) throws IOException {
    empty(folder);
    Files.deleteIfExists(folder);
  }

  private static List<Path> tree(Path folder) throws IOException {
    if (!Files.exists(folder)) {
      return List.of();
    }
    try (Stream<Path> paths = Files.walk(folder)) {
      return paths.toList();
    }
  }
}
