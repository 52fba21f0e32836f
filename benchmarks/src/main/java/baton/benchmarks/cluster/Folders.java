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

  /** Makes {@code to} hold what {@code from} holds, and nothing else. */
  public static void copy(Path from, Path to) throws IOException {
    delete(to);
    for (Path path : tree(from)) {
      Files.copy(path, to.resolve(from.relativize(path)));
    }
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
