package baton.benchmarks.bench;

import baton.benchmarks.cluster.BatonCommand;
import baton.benchmarks.cluster.TemporaryFolder;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * Deploys an application again, by the command of the Baton in {@code home}. It adds a class, since
 * a cluster would not switch to the very code that it runs.
 */
record Redeployment(Path home, Path application) {
  void deployTo(URI worker) throws IOException {
    try (TemporaryFolder scratch = new TemporaryFolder(null);
        Stream<Path> sources = Files.walk(application)) {
      Path copy = scratch.folder().resolve("application");
      for (Path source : sources.toList()) {
        Files.copy(source, copy.resolve(application.relativize(source)));
      }
      Files.writeString(
          copy.resolve("BenchEdition.java"),
          "public class BenchEdition { @baton.Workflow public static long number() { return %dL; } }"
              .formatted(System.currentTimeMillis()));
      BatonCommand.run(home, List.of("deploy", "" + copy, "--url", "" + worker));
    }
  }
}
