package baton.benchmarks;

import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * A simple name identifies one top-level class in all the modules, their tests included, so that a
 * search or a stack trace is never ambiguous. Applications are exempt: the examples, the
 * benchmarks' mixes and the conformance corpus lie outside the folders that are read here.
 */
class ClassNamesTest {
  private static final Path HOME = Path.of(System.getProperty("baton.home"));

  /**
   * The client and the testkit both offer users a Call and a Reply, on purpose. Entities is public
   * in the client and frozen in baton.abi, so neither can be renamed.
   */
  private static final Set<String> SHARED = Set.of("Call", "Reply", "Entities");

  @Test
  void noTwoClassesShareASimpleName() throws IOException {
    Map<String, List<Path>> filesByName =
        new TreeMap<>(sources().stream().collect(groupingBy(ClassNamesTest::simpleName)));
    filesByName.remove("package-info");
    filesByName.values().removeIf(files -> files.size() == 1);

    assertThat(filesByName).containsOnlyKeys(SHARED);
  }

  private static List<Path> sources() throws IOException {
    List<Path> modules =
        new ArrayList<>(List.of(HOME.resolve("examples/workloads"), HOME.resolve("benchmarks")));
    for (String group : List.of("sdk", "runtime", "tools", "verification")) {
      try (Stream<Path> folders = Files.list(HOME.resolve(group))) {
        folders.forEach(modules::add);
      }
    }
    List<Path> sources = new ArrayList<>();
    for (Path module : modules) {
      for (Path root : List.of(module.resolve("src/main/java"), module.resolve("src/test/java"))) {
        if (Files.isDirectory(root)) {
          try (Stream<Path> files = Files.walk(root)) {
            files.filter(file -> file.toString().endsWith(".java")).forEach(sources::add);
          }
        }
      }
    }
    return sources;
  }

  private static String simpleName(Path source) {
    return source.getFileName().toString().replace(".java", "");
  }
}
