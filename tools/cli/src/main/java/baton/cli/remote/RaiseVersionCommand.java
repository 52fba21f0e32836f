package baton.cli.remote;

import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** {@code baton raise-version}. */
@Command(
    name = "raise-version",
    description =
        "Ends an upgrade, once every worker runs the new release. None can go back afterwards.")
public final class RaiseVersionCommand implements Callable<Integer> {
  @Mixin ConnectionOptions connection = new ConnectionOptions();
  @Spec CommandSpec spec;

  @Override
  public Integer call() throws IOException, InterruptedException {
    String message = new AdminClient(connection).change("/v1/admin/raise-version", new byte[0]);
    spec.commandLine().getOut().println(message);
    return 0;
  }
}
