package baton.cli.remote;

import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code baton runs}. */
@Command(name = "runs", description = "Counts the runs of one class at each of its waits, slowly.")
public final class RunsCommand implements Callable<Integer> {
  @Parameters(paramLabel = "Class")
  String className;

  @Mixin ConnectionOptions connection = new ConnectionOptions();
  @Spec CommandSpec spec;

  @Override
  public Integer call() throws IOException, InterruptedException {
    String path = "/v1/admin/runs/" + AdminClient.encode(className);
    spec.commandLine()
        .getOut()
        .println(PrintedText.ofJson(new AdminClient(connection).getHoweverLong(path)));
    return 0;
  }
}
