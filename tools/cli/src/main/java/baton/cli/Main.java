package baton.cli;

import baton.cli.cluster.AotCommand;
import baton.cli.cluster.ClusterCommand;
import baton.cli.compile.CompileCommand;
import baton.cli.compile.ExplainCommand;
import baton.cli.data.BackupCommand;
import baton.cli.data.DeleteTopicCommand;
import baton.cli.data.ExportCommand;
import baton.cli.data.HistoryCommand;
import baton.cli.data.InitCommand;
import baton.cli.data.ReplayCommand;
import baton.cli.data.RestoreCommand;
import baton.cli.data.SyncCommand;
import baton.cli.project.NewCommand;
import baton.cli.remote.AnswerCommand;
import baton.cli.remote.CallCommand;
import baton.cli.remote.CancelCommand;
import baton.cli.remote.ConsumeCommand;
import baton.cli.remote.DeployCommand;
import baton.cli.remote.EachCommand;
import baton.cli.remote.EffectCommand;
import baton.cli.remote.FeedCommand;
import baton.cli.remote.InspectCommand;
import baton.cli.remote.LeaveCommand;
import baton.cli.remote.ListCommand;
import baton.cli.remote.PendingCommand;
import baton.cli.remote.PurgeCommand;
import baton.cli.remote.QuarantineCommand;
import baton.cli.remote.RaiseVersionCommand;
import baton.cli.remote.RunsCommand;
import baton.cli.remote.StatusCommand;
import baton.cli.remote.UserIdCommand;
import baton.cli.remote.WatchCommand;
import baton.cli.remote.WebhookCommand;
import baton.cli.worker.DevCommand;
import baton.cli.worker.WorkerCommand;
import baton.command.Launcher;
import baton.compiler.diagnostics.CompileFailed;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.HelpCommand;
import picocli.CommandLine.IExecutionExceptionHandler;
import picocli.CommandLine.ScopeType;

/** The {@code baton} command, and its list of subcommands. */
@Command(
    name = "baton",
    description = "Runs ordinary Java as exactly-once, serializable transactions.",
    version = Launcher.VERSION,
    mixinStandardHelpOptions = true,
    scope = ScopeType.INHERIT)
public final class Main {
  private static final Class<?>[] SUBCOMMANDS = {
    NewCommand.class,
    CompileCommand.class,
    ExplainCommand.class,
    DevCommand.class,
    ClusterCommand.class,
    InitCommand.class,
    WorkerCommand.class,
    AotCommand.class,
    StatusCommand.class,
    CallCommand.class,
    WatchCommand.class,
    InspectCommand.class,
    UserIdCommand.class,
    EffectCommand.class,
    WebhookCommand.class,
    PendingCommand.class,
    AnswerCommand.class,
    RunsCommand.class,
    EachCommand.class,
    ConsumeCommand.class,
    CancelCommand.class,
    ListCommand.class,
    FeedCommand.class,
    HistoryCommand.class,
    ReplayCommand.class,
    ExportCommand.class,
    SyncCommand.class,
    BackupCommand.class,
    RestoreCommand.class,
    PurgeCommand.class,
    DeleteTopicCommand.class,
    DeployCommand.class,
    LeaveCommand.class,
    RaiseVersionCommand.class,
    QuarantineCommand.class,
    HelpCommand.class
  };

  /** bin/baton sends these to other modules. */
  private static final String OTHER_COMMANDS =
      """

      To run one node of the replicated log, in the foreground: log
      To let one start once without hearing the others: trust-disk
      To run an audited ticket on-sale: demo
      To measure a cluster under an example's traffic: bench

      In a clone of the repository there are more.
      To measure the runtime:  actors, fleet, interfaces, mix
      To measure the compiler: codecs, hops, large, measure, survey
      To test them:            differ, faults, simulate""";

  private Main() {}

  public static void main(String[] arguments) {
    Launcher.run(() -> commandLineWith(subcommandsFor(arguments)), arguments);
  }

  /** Only the one that is named, if any, since reading the flags of all would slow each start. */
  private static Class<?>[] subcommandsFor(String[] arguments) {
    for (Class<?> each : SUBCOMMANDS) {
      if (arguments.length > 0
          && each != HelpCommand.class
          && each.getAnnotation(Command.class).name().equals(arguments[0])) {
        return new Class<?>[] {each};
      }
    }
    return SUBCOMMANDS;
  }

  /** The whole command, for tests that capture its output. */
  public static CommandLine commandLine() {
    return commandLineWith(SUBCOMMANDS);
  }

  private static CommandLine commandLineWith(Class<?>[] subcommands) {
    CommandLine command = Launcher.commandLine(new Main(), subcommands);
    command.getCommandSpec().usageMessage().footer(OTHER_COMMANDS);
    IExecutionExceptionHandler usual = command.getExecutionExceptionHandler();
    return command.setExecutionExceptionHandler(
        (problem, failed, parsed) -> {
          if (problem instanceof CompileFailed report) {
            failed.getErr().println(report.getMessage());
            return Launcher.FAILED;
          }
          return usual.handleExecutionException(problem, failed, parsed);
        });
  }
}
