package baton.cli.remote;

import baton.command.UsageException;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** {@code baton leave}. */
@Command(
    name = "leave",
    description = "Makes the worker at --url hand its partitions to the others, and then stop.")
public final class LeaveCommand implements Callable<Integer> {
  @Mixin ConnectionOptions connection = new ConnectionOptions();
  @Spec CommandSpec spec;

  @Override
  public Integer call() throws IOException, InterruptedException {
    AdminClient admin = new AdminClient(connection);
    if (admin.workers().size() != 1) {
      throw new UsageException("Give the --url of just the one worker that is to leave.");
    }
    spec.commandLine().getOut().println(admin.change("/v1/admin/leave", new byte[0]));
    return 0;
  }
}
