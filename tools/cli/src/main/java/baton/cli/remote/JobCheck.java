package baton.cli.remote;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.stream.Gatherers;

/**
 * Has a worker read a job's calls as it would to run them, so what it accepts here it accepts then.
 */
final class JobCheck {
  private static final int BATCH_ENTRIES = 10_000;

  /** Of arguments and keys. Even if each needs an escape, the batch is within a worker's limit. */
  private static final int BATCH_CHARACTERS = 1 << 20;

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
    long characters = 0;
    for (BulkJob.Item item : job.items()) {
      if (batches.isEmpty()
          || batches.getLast().size() == BATCH_ENTRIES
          || characters + item.characters() > BATCH_CHARACTERS) {
        batches.add(new ArrayList<>());
        characters = 0;
      }
      batches.getLast().add(item);
      characters += item.characters();
    }
    return batches;
  }

  private Optional<Misfit> firstMisfitIn(List<BulkJob.Item> items) {
    if (items.getFirst().characters() > BATCH_CHARACTERS) {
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
    String start = "{\"id\":\"check\",\"method\":" + new TextNode(job.method()) + ",\"class\":\"";
    StringBuilder body = new StringBuilder();
    for (BulkJob.Item item : items) {
      body.append(body.isEmpty() ? '[' : ',').append(start).append(job.classOf(item)).append('"');
      if (item.key() != null) {
        body.append(",\"key\":\"")
            .append(JsonStringEncoder.getInstance().quoteAsString(item.key()))
            .append('"');
      }
      body.append(",\"args\":").append(item.argumentsJson()).append('}');
    }
    return body.append(']').toString().getBytes(StandardCharsets.UTF_8);
  }
}
