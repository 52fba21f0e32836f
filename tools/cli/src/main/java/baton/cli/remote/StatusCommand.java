package baton.cli.remote;

import baton.command.Launcher;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** {@code baton status}. */
@Command(
    name = "status",
    description =
        "Lists the workers and log nodes, and fails unless they answer and have caught up.")
public final class StatusCommand implements Callable<Integer> {
  /** A worker polls the other nodes only when it is asked, so its first answers lack them. */
  private static final int MAX_TRIES = 5;

  private static final Duration PAUSE = Duration.ofSeconds(1);

  @Mixin ConnectionOptions connection = new ConnectionOptions();
  @Spec CommandSpec spec;

  @Override
  public Integer call() throws IOException, InterruptedException {
    AdminClient admin = new AdminClient(connection);
    ClusterStatus status = read(admin);
    for (int tries = 1; tries < MAX_TRIES && !status.isComplete(); tries++) {
      Thread.sleep(PAUSE);
      status = read(admin);
    }
    PrintWriter out = spec.commandLine().getOut();
    status.lines().forEach(out::println);
    return status.problems().isEmpty() ? 0 : Launcher.FAILED;
  }

  private static ClusterStatus read(AdminClient admin) throws IOException, InterruptedException {
    return new ClusterStatus(new ObjectMapper().readTree(admin.get("/v1/admin/status")));
  }
}
