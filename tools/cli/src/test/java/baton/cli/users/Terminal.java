package baton.cli.users;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.StringJoiner;

/** One bash session, in which {@code baton} runs the classes under test. */
final class Terminal implements AutoCloseable {
  static final Path HOME = Path.of(System.getProperty("baton.home"));

  private static final String END = "::end of command::";

  /** Standard output and standard error together. */
  record Output(int status, String text) {}

  private final Process bash;
  private final Writer keyboard;
  private final BufferedReader screen;

  Terminal(Path folder) throws IOException {
    Path bin = Files.createDirectories(folder.resolve(".bin"));
    Files.writeString(bin.resolve("baton"), launcher());
    Files.setPosixFilePermissions(
        bin.resolve("baton"), PosixFilePermissions.fromString("rwx------"));
    ProcessBuilder builder = new ProcessBuilder("bash").directory(folder.toFile());
    builder.environment().keySet().removeIf(name -> name.matches("BATON_.*|(?i).*_proxy"));
    builder.environment().merge("PATH", bin.toString(), (old, ours) -> ours + ":" + old);
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    bash = builder.redirectErrorStream(true).start();
    keyboard = bash.outputWriter();
    screen = bash.inputReader();
  }

  Output run(String command) throws IOException {
    keyboard.write("{ %s\n} </dev/null; printf '\\n%s%%d\\n' $?\n".formatted(command, END));
    keyboard.flush();
    StringJoiner text = new StringJoiner("\n");
    for (String line; (line = screen.readLine()) != null; text.add(line)) {
      if (line.startsWith(END)) {
        return new Output(Integer.parseInt(line.substring(END.length())), text.toString().strip());
      }
    }
    throw new IOException("bash ended during " + command + ": " + text);
  }

  /** Like bin/baton, without its build. */
  private static String launcher() {
    return """
        #!/usr/bin/env bash
        home='%s'
        options=("@$home/bin/jvm/common.options" -XX:TieredStopAtLevel=1 "-Dbaton.home=$home")
        [[ ! -f $home/bin/jvm/$1.options ]] || options+=("@$home/bin/jvm/$1.options")
        exec '%s/bin/java' "${options[@]}" baton.cli.Main "$@"
        """
        .formatted(HOME, System.getProperty("java.home"));
  }

  @Override
  public void close() {
    var started = bash.descendants().toList();
    started.forEach(ProcessHandle::destroyForcibly);
    started.forEach(process -> process.onExit().join());
    bash.destroyForcibly();
  }
}
