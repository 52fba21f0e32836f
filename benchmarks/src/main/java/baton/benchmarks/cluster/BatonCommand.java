package baton.benchmarks.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The {@code bin/baton} command, used just as an operator would. */
public final class BatonCommand {
  private BatonCommand() {}

  public static Path example(String name) {
    return example(home(), name);
  }

  static Path example(Path home, String name) {
    return home.resolve("examples").resolve(name).resolve("src/main/java");
  }

  public static ProcessBuilder command(List<String> arguments) {
    return command(home(), arguments);
  }

  /** The command of the clone or release in {@code home}, which must be built already. */
  static ProcessBuilder command(Path home, List<String> arguments) {
    List<String> words = new ArrayList<>(List.of(home.resolve("bin/baton").toString()));
    words.addAll(arguments);
    ProcessBuilder builder = new ProcessBuilder(words).redirectErrorStream(true);
    // A rebuild would replace the jars that this very process runs from.
    builder.environment().put("BATON_NO_BUILD", "1");
    return builder;
  }

  /** Throws, with the command's output, unless it succeeds. */
  public static void run(List<String> arguments) throws IOException {
    run(home(), arguments);
  }

  public static void run(Path home, List<String> arguments) throws IOException {
    outputOf(command(home, arguments));
  }

  /** Returns any program's standard output. Throws, with all that it said, unless it succeeds. */
  public static String outputOf(ProcessBuilder program) throws IOException {
    // Not pipes, which the nodes that it leaves running could hold open.
    Path output = Files.createTempFile("baton-command", ".out");
    Path errors = Files.createTempFile("baton-command", ".err");
    String name = String.join(" ", program.command());
    try {
      program.redirectErrorStream(false).redirectError(errors.toFile());
      if (program.redirectOutput(output.toFile()).start().waitFor() != 0) {
        throw new IOException(name + " failed:\n" + (textOf(output) + textOf(errors)).strip());
      }
      return textOf(output);
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("Interrupted during " + name);
    } finally {
      Files.delete(output);
      Files.delete(errors);
    }
  }

  private static String textOf(Path file) throws IOException {
    return new String(Files.readAllBytes(file), UTF_8);
  }

  public static Path home() {
    return Path.of(System.getProperty("baton.home", "."));
  }
}
