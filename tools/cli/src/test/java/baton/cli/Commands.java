package baton.cli;

import baton.lognode.LogNodeMain;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Runs {@code baton} commands on the classes under test. */
public final class Commands {
  record Outcome(int status, String errors) {}

  private Commands() {}

  /** In this process. */
  static Outcome run(Object... arguments) {
    StringWriter errors = new StringWriter();
    int status =
        (arguments[0].equals("log") ? LogNodeMain.commandLine() : Main.commandLine())
            .setErr(new PrintWriter(errors, true))
            .execute(Stream.of(arguments).map(Object::toString).toArray(String[]::new));
    return new Outcome(status, errors.toString());
  }

  /** What a command prints when it is run against that worker, in this process. */
  static String outputAt(String url, String... arguments) {
    StringWriter out = new StringWriter();
    Main.commandLine()
        .setOut(new PrintWriter(out, true))
        .execute(
            Stream.concat(Stream.of(arguments), Stream.of("--url", url)).toArray(String[]::new));
    return out.toString();
  }

  /** As a process that adds its output to a file. */
  public static Process start(Path output, List<?> arguments) throws IOException {
    return start(output, List.of(), arguments);
  }

  static Process start(Path output, List<String> javaOptions, List<?> arguments)
      throws IOException {
    return start(System.getProperty("java.class.path"), output, javaOptions, arguments);
  }

  static Process start(String classPath, Path output, List<String> javaOptions, List<?> arguments)
      throws IOException {
    return builder(classPath, output, javaOptions, arguments).start();
  }

  static ProcessBuilder builder(
      String classPath, Path output, List<String> javaOptions, List<?> arguments) {
    Class<?> main = arguments.getFirst().equals("log") ? LogNodeMain.class : Main.class;
    Path options = Path.of(System.getProperty("baton.home"), "bin", "jvm");
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add("@" + options.resolve("common.options"));
    Path ownOptions = options.resolve(arguments.getFirst() + ".options");
    if (Files.exists(ownOptions)) {
      command.add("@" + ownOptions);
    }
    command.add("-XX:TieredStopAtLevel=1");
    command.addAll(javaOptions);
    command.add("-Dbaton.home=" + System.getProperty("baton.home"));
    command.addAll(List.of("-cp", classPath, main.getName()));
    arguments.forEach(argument -> command.add(argument.toString()));
    return new ProcessBuilder(command)
        .redirectErrorStream(true)
        .redirectOutput(Redirect.appendTo(output.toFile()));
  }
}
