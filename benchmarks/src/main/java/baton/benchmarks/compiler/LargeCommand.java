package baton.benchmarks.compiler;

import baton.Entity;
import baton.benchmarks.cluster.BatonCommand;
import baton.benchmarks.cluster.DevServer;
import baton.benchmarks.cluster.Folders;
import baton.conformance.corpus.LargeApplication;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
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
  private static final Duration LONGEST_RELOAD = Duration.ofMinutes(15);
  private static final String VERSION =
      "public class Version { @baton.Workflow public static int get() { return %d; } }";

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
      Path app = scratch.resolve("app");
      List<String> paths = new ArrayList<>();
      for (Map.Entry<String, String> source : sources.entrySet()) {
        Path file = app.resolve(source.getKey());
        Files.createDirectories(file.getParent());
        paths.add(Files.writeString(file, source.getValue()).toString());
      }
      Path jar = scratch.resolve("app.jar");
      double javac = secondsOf(javac(Files.write(scratch.resolve("sources"), paths)));
      double baton =
          secondsOf(BatonCommand.command(List.of("compile", app.toString(), "-o", jar.toString())));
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

  private static ProcessBuilder javac(Path listOfSources) {
    String javac = Path.of(System.getProperty("java.home"), "bin", "javac").toString();
    String api = Entity.class.getProtectionDomain().getCodeSource().getLocation().getPath();
    String classes = listOfSources.resolveSibling("classes").toString();
    return new ProcessBuilder(
        javac, "-g", "-parameters", "-cp", api, "-d", classes, "@" + listOfSources);
  }

  private static double secondsOf(ProcessBuilder command) throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    Process process = command.redirectErrorStream(true).start();
    String said = process.inputReader().readAllAsString();
    if (process.waitFor() != 0) {
      throw new IOException(String.join(" ", command.command()) + " failed:\n" + said);
    }
    return (System.nanoTime() - startNanos) / 1e9;
  }

  /** A reload lasts from the saving of one changed line to the first reply that shows it. */
  private void timeReloads(Path app) throws IOException, InterruptedException {
    Path file = Files.writeString(app.resolve("Version.java"), VERSION.formatted(0));
    try (DevServer dev = DevServer.start(app, null, port, List.of());
        HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      URI calls = dev.urls().getFirst().resolve("/v1/call/");
      for (int version = 1; version <= reloads; version++) {
        // This stores state for the review to consider, and reads what the last version stored.
        if (original == null
            && !post(client, calls.resolve("Main/use"), "[30]").contains("\"result\":")) {
          throw new IOException("Main.use did not commit.");
        }
        long startNanos = System.nanoTime();
        Files.writeString(file, VERSION.formatted(version));
        while (!post(client, calls.resolve("Version/get"), "[]")
            .contains("\"result\":" + version)) {
          if (System.nanoTime() - startNanos > LONGEST_RELOAD.toNanos()) {
            throw new IOException("baton dev did not reload.");
          }
          Thread.sleep(50);
        }
        System.out.printf(" %.1f", (System.nanoTime() - startNanos) / 1e9);
      }
    }
  }

  private static String post(HttpClient client, URI url, String body)
      throws IOException, InterruptedException {
    HttpRequest request =
        HttpRequest.newBuilder(url).POST(HttpRequest.BodyPublishers.ofString(body)).build();
    return client.send(request, HttpResponse.BodyHandlers.ofString()).body();
  }
}
