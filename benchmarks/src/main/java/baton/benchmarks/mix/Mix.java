package baton.benchmarks.mix;

import baton.benchmarks.cluster.BatonCommand;
import baton.benchmarks.drive.RequestLine;
import baton.command.UsageException;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.Stream;

/**
 * A folder with {@code gen.py}, and either {@code app/} or {@code app.txt}, which has an example's
 * name or a path. It may have an {@code edit.txt}, whose three lines are a source of that
 * application, a text in it, and what replaces that text.
 *
 * @param count how many requests of load to generate
 */
public record Mix(Path folder, int count) {
  /** Takes NAME or NAME:COUNT, where NAME is in {@code benchmarks/mixes} or is any folder. */
  public static Mix named(String text, int usualCount) {
    boolean hasCount = text.matches(".+:[1-9]\\d{0,8}");
    String name = hasCount ? text.substring(0, text.lastIndexOf(':')) : text;
    Path ours = BatonCommand.home().resolve("benchmarks/mixes").resolve(name);
    Path folder = Files.exists(ours.resolve("gen.py")) ? ours : Path.of(name);
    if (!Files.exists(folder.resolve("gen.py"))) {
      throw new UsageException(
          name + " is neither in benchmarks/mixes nor a folder with a gen.py.");
    }
    return new Mix(
        folder.toAbsolutePath().normalize(),
        hasCount ? Integer.parseInt(text.substring(name.length() + 1)) : usualCount);
  }

  String name() {
    return folder.getFileName().toString();
  }

  /** An edited application is a temporary copy, which lasts until this process exits. */
  public Path app() throws IOException {
    Path original = originalApp();
    Path editFile = folder.resolve("edit.txt");
    if (!Files.exists(editFile)) {
      return original;
    }
    List<String> edit = Files.readAllLines(editFile);
    String source = edit.size() == 3 ? Files.readString(original.resolve(edit.get(0))) : null;
    if (source == null || !source.contains(edit.get(1))) {
      throw new UsageException(editFile + " must name a source, a text in it, and a replacement.");
    }
    Path copy = temporaryCopyOf(original);
    Files.writeString(copy.resolve(edit.get(0)), source.replace(edit.get(1), edit.get(2)));
    return copy;
  }

  private static Path temporaryCopyOf(Path original) throws IOException {
    Path copy = Files.createTempDirectory("baton-mix");
    try (Stream<Path> paths = Files.walk(original)) {
      for (Path path : paths.toList()) {
        Path target = copy.resolve(original.relativize(path));
        Files.copy(path, target, StandardCopyOption.REPLACE_EXISTING).toFile().deleteOnExit();
      }
    }
    return copy;
  }

  private Path originalApp() throws IOException {
    Path reference = folder.resolve("app.txt");
    if (!Files.exists(reference)) {
      return folder.resolve("app");
    }
    String app = Files.readString(reference).strip();
    return app.contains("/") ? folder.resolve(app).normalize() : BatonCommand.example(app);
  }

  /** Reads the requests from {@code cache}, which may be null, or else generates them. */
  public List<RequestLine> requests(long seed, Path cache)
      throws IOException, InterruptedException {
    if (cache != null) {
      return RequestLine.readAll(cached(seed, cache));
    }
    Path file = Files.createTempFile("baton-mix", ".ndjson");
    try {
      generate(seed, file);
      return RequestLine.readAll(file);
    } finally {
      Files.delete(file);
    }
  }

  /** Returns the file, generated if it was missing. A folder has one for each seed and count. */
  Path cached(long seed, Path cache) throws IOException, InterruptedException {
    Path file =
        Files.isDirectory(cache)
            ? cache.resolve("%s-%d-%d.ndjson".formatted(name(), seed, count))
            : cache;
    if (!Files.exists(file)) {
      // An interrupted generator must not leave something that passes for a whole file.
      Path partial = Path.of(file + ".partial");
      Files.createDirectories(file.toAbsolutePath().getParent());
      generate(seed, partial);
      Files.move(partial, file, StandardCopyOption.ATOMIC_MOVE);
    }
    return file;
  }

  private void generate(long seed, Path file) throws IOException, InterruptedException {
    String script = folder.resolve("gen.py").toString();
    Process generator =
        new ProcessBuilder("python3", "-B", script, "--seed", "" + seed, "--count", "" + count)
            .redirectOutput(file.toFile())
            .redirectError(Redirect.INHERIT)
            .start();
    if (generator.waitFor() != 0) {
      throw new IOException(script + " failed.");
    }
  }
}
