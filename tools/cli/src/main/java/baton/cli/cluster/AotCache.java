package baton.cli.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.stream.Stream;

/**
 * The JVM's ahead-of-time cache for one kind of node, or for commands. It shortens their start. It
 * is used only if it is newer than Baton's jars, and {@code bin/baton} applies the same rule.
 */
record AotCache(Path file) {
  /** It lies beside Baton's jars, since it is good only for those very files. */
  static AotCache of(String role) {
    return new AotCache(NodeProgram.libraryFolder().resolve(role + ".aot"));
  }

  /** None if there is no cache, or if it could hold the classes of an earlier build. */
  List<String> javaOptions() throws IOException {
    if (!Files.exists(file)) {
      return List.of();
    }
    FileTime madeAt = Files.getLastModifiedTime(file);
    try (Stream<Path> files = Files.list(file.getParent())) {
      for (Path jar : files.filter(each -> each.toString().endsWith(".jar")).toList()) {
        if (Files.getLastModifiedTime(jar).compareTo(madeAt) > 0) {
          return List.of();
        }
      }
    }
    return List.of("-XX:AOTCache=" + file);
  }
}
