package baton.conformance;

import picocli.CommandLine;
import picocli.CommandLine.Command;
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
    System.exit(new CommandLine(new ConformanceMain()).execute(arguments));
  }
}
