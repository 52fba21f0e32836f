package baton.cli.remote;

import baton.command.Launcher;
import baton.command.UsageException;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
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

  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(3);

  @Mixin ConnectionOptions connection = new ConnectionOptions();
  @Spec CommandSpec spec;

  @Override
  public Integer call() throws IOException, InterruptedException {
    AdminClient admin = new AdminClient(connection);
    ClusterStatus status = read(admin);
    for (int tries = 1;
        tries < MAX_TRIES && (!status.isComplete() || mayBeStale(status));
        tries++) {
      Thread.sleep(PAUSE);
      status = read(admin);
    }
    if (admin.workers().size() > 1) {
      status = status.withAbsent(absentWorkers(admin));
    }
    PrintWriter out = spec.commandLine().getOut();
    status.lines().forEach(out::println);
    return status.problems().isEmpty() ? 0 : Launcher.FAILED;
  }

  /** A worker's word on other nodes is seconds old, so good news must last through every try. */
  private static boolean mayBeStale(ClusterStatus status) {
    return status.hasLogNodes() && status.problems().isEmpty();
  }

  private static List<URI> absentWorkers(AdminClient admin)
      throws IOException, InterruptedException {
    List<URI> absent = new ArrayList<>();
    for (URI worker : admin.workers()) {
      try {
        if (!read(admin.at(worker, PROBE_TIMEOUT)).isServing()) {
          absent.add(worker);
        }
      } catch (UsageException _) {
        absent.add(worker);
      }
    }
    return absent;
  }

  private static ClusterStatus read(AdminClient admin) throws IOException, InterruptedException {
    return new ClusterStatus(new ObjectMapper().readTree(admin.get("/v1/admin/status")));
  }
}
