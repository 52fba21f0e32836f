package baton.benchmarks.compiler;

import baton.benchmarks.cluster.BatonCommand;
import baton.benchmarks.cluster.DevServer;
import baton.benchmarks.cluster.Folders;
import baton.conformance.corpus.LargeApplication;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "large",
    description =
        "Times javac, `baton compile` and the reloads of `baton dev` on large applications.")
public final class LargeCommand implements Callable<Integer> {
  @Parameters(
      arity = "0..*",
      paramLabel = "SHAPE",
      description = "${COMPLETION-CANDIDATES}. Default: all.")
  private List<LargeApplication> shapes = List.of(LargeApplication.values());

  @Option(
      names = "--copies-of",
      paramLabel = "DIR",
      description = "Uses renamed copies of these sources in place of the shapes.")
  private Path original;

  @Option(names = "--lines", split = ",", description = "Default: 6000,50000,200000.")
  private List<Integer> sizes = List.of(6_000, 50_000, 200_000);

  @Option(names = "--reloads", description = "With 0, `baton dev` is left out. Default: 3.")
  private int reloads = 3;

  @Option(names = "--port", description = "That of `baton dev`. Default: 21000.")
  private int port = 21_000;

  @Override
  public Integer call() throws IOException, InterruptedException {
    System.out.printf(
        "%-16s %7s %8s %8s %6s %7s  %s%n",
        "", "lines", "javac s", "baton s", "ratio", "jar MB", "reloads s");
    for (int lines : sizes) {
      if (original != null) {
        measure("copies", RenamedCopies.of(original, lines));
      } else {
        for (LargeApplication shape : shapes) {
          measure(shape.name(), shape.sources(lines));
        }
      }
    }
    return 0;
  }

  private void measure(String name, Map<String, String> sources)
      throws IOException, InterruptedException {
    Path scratch = Files.createTempDirectory("baton-large");
    try {
      EditedSources app = new EditedSources(scratch, sources);
      Path jar = scratch.resolve("app.jar");
      long startNanos = System.nanoTime();
      app.runJavac();
      double javac = (System.nanoTime() - startNanos) / 1e9;
      BatonCommand.run(List.of("compile", app.folder().toString(), "-o", jar.toString()));
      double baton = (System.nanoTime() - startNanos) / 1e9 - javac;
      long lines = sources.values().stream().flatMap(String::lines).count();
      System.out.printf(
          "%-16s %7d %8.1f %8.1f %6.1f %7.1f ",
          name, lines, javac, baton, baton / javac, Files.size(jar) / 1e6);
      if (reloads > 0) {
        timeReloads(app);
      }
      System.out.println();
    } finally {
      Folders.delete(scratch);
    }
  }

  private void timeReloads(EditedSources app) throws IOException, InterruptedException {
    try (DevServer dev = app.serve(port)) {
      URI url = dev.urls().getFirst();
      for (int version = 1; version <= reloads; version++) {
        // This stores state for the review to consider, and reads what the last version stored.
        if (original == null
            && !EditedSources.call(url, "Main/use", "[30]").contains("\"result\":")) {
          throw new IOException("Main.use did not commit.");
        }
        System.out.printf(" %.1f", app.reload(url, version).toMillis() / 1e3);
      }
    }
  }
}
