package baton.cli.remote;

import baton.command.UsageException;
import baton.server.http.backend.Admin;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** {@code baton purge}. */
@Command(
    name = "purge",
    description =
        "Removes deleted entities, old values and expired replies from the files of the log and of every worker. The feed then begins anew.")
public final class PurgeCommand implements Callable<Integer> {
  private static final Duration USUAL_TIMEOUT = Duration.ofHours(12);

  @Mixin ConnectionOptions connection = new ConnectionOptions();
  @Spec CommandSpec spec;

  @Override
  public Integer call() throws IOException, InterruptedException {
    AdminClient all = new AdminClient(connection);
    String path = "/v1/admin/purge?id=" + UUID.randomUUID();
    Set<String> purged = new HashSet<>();
    Set<String> missed = new TreeSet<>();
    UsageException refusal = null;
    // One at a time, so that only one worker's disk is busy.
    for (URI url : new LinkedHashSet<>(all.workers())) {
      AdminClient worker = all.at(url, connection.timeout(USUAL_TIMEOUT));
      try {
        spec.commandLine()
            .getOut()
            .println(worker.change(purged.isEmpty() ? path : path + "&only=store", new byte[0]));
      } catch (UsageException failure) {
        if (!failure.getMessage().contains(Admin.PURGED_BUT_FOR_AN_EFFECT)) {
          throw failure;
        }
        refusal = failure; // An effect may be pending for long, and must hold up no other store.
      }
      JsonNode status = new ObjectMapper().readTree(worker.get("/v1/admin/status"));
      purged.add(status.path("name").asText());
      status.path("members").forEach(member -> missed.add(member.path("name").asText()));
    }
    missed.removeAll(purged);
    if (refusal != null) {
      throw refusal;
    } else if (!missed.isEmpty()) {
      throw new UsageException(
          "Old copies may remain on "
              + String.join(", ", missed)
              + "; give every worker in --url.");
    }
    return 0;
  }
}
