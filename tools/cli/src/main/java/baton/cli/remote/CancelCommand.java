package baton.cli.remote;

import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code baton cancel}. */
@Command(
    name = "cancel",
    description = "Cancels a waiting run, and prints a reply whose result says whether it did.")
public final class CancelCommand implements Callable<Integer> {
  @Parameters(paramLabel = "Class/key")
  String run;

  @Option(
      names = "--force",
      description =
          "End it at once, even if it refuses, and run none of its catch or finally blocks.")
  boolean force;

  @Mixin ConnectionOptions connection = new ConnectionOptions();
  @Spec CommandSpec spec;

  @Override
  public Integer call() throws IOException, InterruptedException {
    String path = "/v1/admin/runs/" + InspectCommand.pathOf(run) + "/cancel";
    String reply =
        new AdminClient(connection)
            .outlastingRestarts(spec.commandLine().getErr())
            .postOnce(force ? path + "?force" : path);
    spec.commandLine().getOut().println(PrintedText.ofJson(reply));
    return 0;
  }
}
