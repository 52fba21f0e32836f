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
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code baton purge}. */
@Command(
    name = "purge",
    description =
        "Removes deleted entities, old values and expired replies from the files of the log and of every worker. The feed then begins anew.")
public final class PurgeCommand implements Callable<Integer> {
  private static final Duration USUAL_TIMEOUT = Duration.ofHours(12);

  /** Covers the time that a status takes, and a snapshot that was cut just before the start. */
  private static final long MARGIN_MILLIS = 2_000;

  @Mixin ConnectionOptions connection = new ConnectionOptions();
  @Spec CommandSpec spec;

  @Option(
      names = "--own-bucket",
      description =
          "Says that the workers' --bucket is this cluster's, and that no original or copy of it needs the files there, which are then deleted. Give it once after a move.")
  boolean ownsBucket;

  private long startMillis;
  private boolean isFirstPass = true;

  /** From then on, nothing that a worker sent before the start can still reach the log. */
  private long settledMillis;

  @Override
  public Integer call() throws IOException, InterruptedException {
    AdminClient all = new AdminClient(connection);
    startMillis = monotonicMillis();
    settledMillis = startMillis;
    for (long passMillis = startMillis; ; passMillis = monotonicMillis()) {
      purgeOnce(all);
      isFirstPass = false;
      if (settledMillis <= passMillis) {
        return 0;
      }
      spec.commandLine()
          .getErr()
          .println(
              "A worker was cut off from the log, and old records of its may have arrived late. Purging again.");
      Thread.sleep(Math.max(0, settledMillis + MARGIN_MILLIS - monotonicMillis()));
    }
  }

  private void purgeOnce(AdminClient all) throws IOException, InterruptedException {
    String path = "/v1/admin/purge?id=" + UUID.randomUUID();
    String firstScope = ownsBucket ? "&own=bucket" : "";
    Set<String> purged = new HashSet<>();
    Set<String> missed = new TreeSet<>();
    UsageException refusal = null;
    // One at a time, so that only one worker's disk is busy.
    for (URI url : new LinkedHashSet<>(all.workers())) {
      AdminClient worker = all.at(url, connection.timeout(USUAL_TIMEOUT));
      try {
        spec.commandLine()
            .getOut()
            .println(
                worker.change(path + (purged.isEmpty() ? firstScope : "&only=store"), new byte[0]));
      } catch (UsageException failure) {
        if (!failure.getMessage().contains(Admin.PURGED_BUT_FOR_AN_EFFECT)
            && !failure.getMessage().contains(Admin.PURGED_BUT_FOR_THE_BUCKET)) {
          throw failure;
        }
        refusal = failure; // Either may last for long, and must hold up no other store.
      }
      JsonNode status = new ObjectMapper().readTree(worker.get("/v1/admin/status"));
      noteLateAppends(status.path("lateAppends"));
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
  }

  /**
   * Takes a worker's latest window of late appends, whose times are relative to the present. In the
   * first pass even one that began after the start counts, since it may hide an earlier one.
   */
  private void noteLateAppends(JsonNode window) {
    long now = monotonicMillis();
    if (window.isObject()
        && (isFirstPass
            || now + window.path("fromMillis").asLong() < startMillis + MARGIN_MILLIS)) {
      settledMillis = Math.max(settledMillis, now + window.path("untilMillis").asLong());
    }
  }

  private static long monotonicMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }
}
