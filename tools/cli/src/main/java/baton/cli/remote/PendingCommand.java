package baton.cli.remote;

import baton.command.UsageException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code baton pending}. */
@Command(
    name = "pending",
    description =
        "Prints the oldest late timers and unanswered effects, with their last errors, and each class's backlog.")
public final class PendingCommand implements Callable<Integer> {
  @Option(
      names = "--limit",
      paramLabel = "N",
      description = "At most this many, up to 1000. Default: 100.")
  int limit = 100;

  @Mixin ConnectionOptions connection = new ConnectionOptions();

  @Spec CommandSpec spec;

  @Override
  public Integer call() throws IOException, InterruptedException {
    JsonNode answer =
        new ObjectMapper()
            .readTree(new AdminClient(connection).get("/v1/admin/pending?limit=" + limit));
    answer.path("pending").forEach(spec.commandLine().getOut()::println);
    // The totals stay out of standard output, each line of which is one timer or effect.
    new BacklogTable(answer).lines().forEach(spec.commandLine().getErr()::println);
    if (!answer.path("silentWorkers").isEmpty()) {
      throw new UsageException(
          "The list lacks the entities of "
              + answer.path("silentWorkers")
              + ", which gave no answer.");
    }
    return 0;
  }
}
