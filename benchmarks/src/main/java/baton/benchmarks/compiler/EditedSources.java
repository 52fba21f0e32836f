package baton.benchmarks.compiler;

import baton.Entity;
import baton.benchmarks.cluster.BatonCommand;
import baton.benchmarks.cluster.DevServer;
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

/** An application's sources on disk, with one line that a benchmark changes. */
public final class EditedSources {
  private static final Duration LONGEST_RELOAD = Duration.ofMinutes(15);
  private static final String VERSION =
      "public class Version { @baton.Workflow public static int get() { return %d; } }";
  private static final HttpClient CLIENT =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  private final Path scratch;

  /** Writes the sources, which are given by their paths, into a folder under {@code scratch}. */
  public EditedSources(Path scratch, Map<String, String> sources) throws IOException {
    this.scratch = scratch;
    List<String> paths = new ArrayList<>();
    for (Map.Entry<String, String> source : sources.entrySet()) {
      Path file = folder().resolve(source.getKey());
      Files.createDirectories(file.getParent());
      paths.add(Files.writeString(file, source.getValue()).toString());
    }
    Files.write(scratch.resolve("sources"), paths);
  }

  public Path folder() {
    return scratch.resolve("app");
  }

  public String runJavac() throws IOException {
    String javac = Path.of(System.getProperty("java.home"), "bin", "javac").toString();
    String api = Entity.class.getProtectionDomain().getCodeSource().getLocation().getPath();
    String classes = scratch.resolve("classes").toString();
    String sources = "@" + scratch.resolve("sources");
    return BatonCommand.outputOf(
        new ProcessBuilder(javac, "-g", "-parameters", "-cp", api, "-d", classes, sources));
  }

  public DevServer serve(int port) throws IOException, InterruptedException {
    edit(0);
    return DevServer.start(BatonCommand.home(), folder(), null, port, List.of());
  }

  /** Makes the workflow {@code Version.get} return that number. */
  public void edit(int version) throws IOException {
    Files.writeString(folder().resolve("Version.java"), VERSION.formatted(version));
  }

  /** A reload lasts from the saving of one changed line to the first reply that shows it. */
  public Duration reload(URI dev, int version) throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    edit(version);
    while (!call(dev, "Version/get", "[]").contains("\"result\":" + version)) {
      if (System.nanoTime() - startNanos > LONGEST_RELOAD.toNanos()) {
        throw new IOException("baton dev did not reload.");
      }
      Thread.sleep(50);
    }
    return Duration.ofNanos(System.nanoTime() - startNanos);
  }

  static String call(URI dev, String workflow, String body)
      throws IOException, InterruptedException {
    HttpRequest request =
        HttpRequest.newBuilder(dev.resolve("/v1/call/" + workflow))
            .POST(HttpRequest.BodyPublishers.ofString(body))
            .build();
    return CLIENT.send(request, HttpResponse.BodyHandlers.ofString()).body();
  }
}
