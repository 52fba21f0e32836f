package baton.cli.remote;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import com.fasterxml.jackson.databind.JsonNode;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/**
 * Has a worker read a job's calls as it would to run them, so what it accepts here it accepts then.
 */
final class JobCheck {
  private static final int BATCH_ENTRIES = 10_000;

  /** nginx takes bodies of 1 MiB by default. A larger entry is posted alone. */
  private static final int BATCH_BYTES = 1_000_000;

  /** Of one call's arguments and key. Even if each needs an escape, a worker takes that much. */
  private static final int MAX_ITEM_CHARACTERS = 1 << 20;

  private static final int BATCHES_AT_ONCE = 4;

  record Misfit(BulkJob.Item item, String problem) {}

  private final BulkJob job;
  private final AdminClient cluster;

  JobCheck(BulkJob job, AdminClient cluster) {
    this.job = job;
    this.cluster = cluster;
  }

  Optional<Misfit> firstMisfit() {
    return batches().stream()
        .gather(Gatherers.mapConcurrent(BATCHES_AT_ONCE, this::firstMisfitIn))
        .flatMap(Optional::stream)
        .findFirst();
  }

  private List<List<BulkJob.Item>> batches() {
    List<List<BulkJob.Item>> batches = new ArrayList<>();
    long bytes = 0;
    for (BulkJob.Item item : job.items()) {
      int entryBytes = 1 + entryOf(item).getBytes(StandardCharsets.UTF_8).length;
      if (batches.isEmpty()
          || batches.getLast().size() == BATCH_ENTRIES
          || bytes + entryBytes > BATCH_BYTES) {
        batches.add(new ArrayList<>());
        bytes = 0;
      }
      batches.getLast().add(item);
      bytes += entryBytes;
    }
    return batches;
  }

  private Optional<Misfit> firstMisfitIn(List<BulkJob.Item> items) {
    if (items.getFirst().characters() > MAX_ITEM_CHARACTERS) {
      return Optional.of(new Misfit(items.getFirst(), "the arguments or the key are over 1 MB"));
    }
    try {
      JsonNode first = ArgumentText.read(cluster.post("/v1/check", bodyOf(items))).path(0);
      return Optional.of(first)
          .filter(JsonNode::isObject)
          .map(
              _ ->
                  new Misfit(
                      items.get(first.path("entry").asInt()), first.path("problem").asText()));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new CancellationException("an earlier batch has ended the check");
    }
  }

  private byte[] bodyOf(List<BulkJob.Item> items) {
    return items.stream()
        .map(this::entryOf)
        .collect(Collectors.joining(",", "[", "]"))
        .getBytes(StandardCharsets.UTF_8);
  }

  private String entryOf(BulkJob.Item item) {
    StringBuilder entry = new StringBuilder("{\"id\":\"check\",\"method\":");
    appendQuoted(entry, job.method());
    appendQuoted(entry.append(",\"class\":"), job.classOf(item));
    if (item.key() != null) {
      appendQuoted(entry.append(",\"key\":"), item.key());
    }
    return entry.append(",\"args\":").append(item.argumentsJson()).append('}').toString();
  }

  private static void appendQuoted(StringBuilder json, String text) {
    json.append('"').append(JsonStringEncoder.getInstance().quoteAsString(text)).append('"');
  }
}
