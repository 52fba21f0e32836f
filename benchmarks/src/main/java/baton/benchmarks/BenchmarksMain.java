package baton.benchmarks;

import baton.benchmarks.actors.ActorsCommand;
import baton.benchmarks.actors.FleetCommand;
import baton.benchmarks.bench.BenchCommand;
import baton.benchmarks.bench.DemoCommand;
import baton.benchmarks.compiler.CodecsCommand;
import baton.benchmarks.compiler.HopsCommand;
import baton.benchmarks.compiler.LargeCommand;
import baton.benchmarks.compiler.MeasureCommand;
import baton.benchmarks.faults.FaultsCommand;
import baton.benchmarks.interfaces.InterfacesCommand;
import baton.benchmarks.mix.MixCommand;
import baton.benchmarks.survey.SurveyCommand;
import baton.command.UsageException;
import baton.workloads.DriverShare;
import baton.workloads.profiles.Profile;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;

/** The part of the baton command that knows the examples. */
@Command(
    name = "baton",
    mixinStandardHelpOptions = true,
    scope = ScopeType.INHERIT,
    subcommands = {
      ActorsCommand.class,
      BenchCommand.class,
      DemoCommand.class,
      FaultsCommand.class,
      FleetCommand.class,
      MixCommand.class,
      MeasureCommand.class,
      CodecsCommand.class,
      HopsCommand.class,
      InterfacesCommand.class,
      LargeCommand.class,
      SurveyCommand.class
    })
public final class BenchmarksMain {
  private BenchmarksMain() {}

  public static void main(String[] arguments) {
    System.exit(commandLine().execute(arguments));
  }

  public static CommandLine commandLine() {
    return commandLine(new BenchmarksMain());
  }

  static CommandLine commandLine(Object command) {
    return new CommandLine(command)
        .registerConverter(Profile.class, Profile::named)
        .registerConverter(DriverShare.class, BenchmarksMain::share)
        .setExecutionExceptionHandler(BenchmarksMain::failed);
  }

  private static DriverShare share(String text) {
    if (!text.matches("\\d+/\\d+")) {
      throw new IllegalArgumentException("a share is i/n, as in 0/4");
    }
    String[] parts = text.split("/");
    return new DriverShare(Integer.parseInt(parts[0]), Integer.parseInt(parts[1]));
  }

  private static int failed(Exception problem, CommandLine command, ParseResult parsed)
      throws Exception {
    String sentence =
        switch (problem) {
          case NoSuchFileException missing -> missing.getFile() + " does not exist.";
          case UsageException _, IOException _ -> problem.getMessage();
          default -> throw problem;
        };
    command.getErr().println("baton: " + sentence);
    return 1;
  }
}
