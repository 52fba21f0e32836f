package baton.benchmarks;

import baton.benchmarks.bench.BenchCommand;
import baton.benchmarks.bench.DemoCommand;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** The commands of {@link BenchmarksMain} that a release has. They need no simulator or JMH. */
@Command(
    name = "baton",
    mixinStandardHelpOptions = true,
    scope = ScopeType.INHERIT,
    subcommands = {BenchCommand.class, DemoCommand.class})
public final class DemoMain {
  private DemoMain() {}

  public static void main(String[] arguments) {
    System.exit(BenchmarksMain.commandLine(new DemoMain()).execute(arguments));
  }
}
