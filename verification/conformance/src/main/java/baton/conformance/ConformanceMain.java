package baton.conformance;

import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;

/** The commands of {@code bin/baton} that test Baton against the uncompiled classes. */
@Command(
    name = "baton",
    mixinStandardHelpOptions = true,
    scope = ScopeType.INHERIT,
    subcommands = {
      DifferCommand.class,
      SimulateCommand.class,
    })
public final class ConformanceMain {
  private ConformanceMain() {}

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new ConformanceMain())
            .setExecutionExceptionHandler(ConformanceMain::failed)
            .execute(arguments));
  }

  private static int failed(Exception problem, CommandLine command, ParseResult parsed)
      throws Exception {
    if (!(problem instanceof CallsFile.Unreadable)) {
      throw problem;
    }
    command.getErr().println("baton: " + problem.getMessage());
    return 1;
  }
}
