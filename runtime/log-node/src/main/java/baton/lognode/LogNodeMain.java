package baton.lognode;

import baton.command.Launcher;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** Runs {@code baton log}. It is a program of its own, so that workers need no Kafka broker. */
@Command(
    name = "baton",
    version = Launcher.VERSION,
    mixinStandardHelpOptions = true,
    scope = ScopeType.INHERIT,
    subcommands = {LogCommand.class, TrustDiskCommand.class})
public final class LogNodeMain {
  private LogNodeMain() {}

  public static void main(String[] arguments) {
    Launcher.run(LogNodeMain::commandLine, arguments);
  }

  /** The whole command, for tests that capture its output. */
  public static CommandLine commandLine() {
    return Launcher.commandLine(new LogNodeMain());
  }
}
