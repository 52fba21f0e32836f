package baton.benchmarks.faults;

import baton.benchmarks.cluster.BatonCommand;
import baton.benchmarks.cluster.HttpGets;
import baton.benchmarks.drive.HttpEncoding;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingIterator;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Records a cluster's wakes and answers with {@code baton feed}. It follows from the start, since
 * the log may have been trimmed by the end.
 */
final class FeedFollower implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofMinutes(3);
  private static final long POLL_MILLIS = 200;

  private final List<URI> workers;
  private final Process feed;
  private final Thread reader;
  private volatile long lastMark = History.NONE;

  FeedFollower(List<URI> workers, Consumer<JsonNode> history) throws IOException {
    this.workers = workers;
    String urls = workers.stream().map(URI::toString).collect(Collectors.joining(","));
    feed =
        BatonCommand.command(
                List.of(
                    "feed",
                    "--url=" + urls,
                    "--after=-1",
                    "--only=wake,answer",
                    "--timeout=" + TIMEOUT.toSeconds()))
            .redirectErrorStream(false)
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    reader = Thread.ofPlatform().name("feed").daemon().start(() -> copyTo(history));
  }

  /**
   * Waits until the cluster has tried each timer that was due by then, and each effect of those
   * classes that had been sent. If it never does, the check will say so.
   */
  void awaitTries(long timeMillis, Set<String> effectTypes)
      throws IOException, InterruptedException {
    long start = System.nanoTime();
    while (!hasTried(ask("/v1/admin/pending?limit=1000"), timeMillis, effectTypes)
        && System.nanoTime() - start < TIMEOUT.toNanos()) {
      Thread.sleep(POLL_MILLIS);
    }
  }

  /** Waits for a mark past all that has run so far. */
  void catchUp() throws IOException, InterruptedException {
    long last = ask("/v1/admin/status").at("/gauges/position").longValue() - 1;
    for (long start = System.nanoTime(); lastMark < last; Thread.sleep(POLL_MILLIS)) {
      if (!reader.isAlive() || System.nanoTime() - start > TIMEOUT.toNanos()) {
        throw new IOException("The feed stopped at position " + lastMark + " of " + last + ".");
      }
    }
  }

  @Override
  public void close() {
    feed.destroy();
    try {
      reader.join();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private static boolean hasTried(JsonNode listing, long timeMillis, Set<String> effectTypes) {
    return listing.path("silentWorkers").isEmpty()
        && listing
            .path("pending")
            .valueStream()
            .filter(
                each ->
                    !each.hasNonNull("effect") || effectTypes.contains(each.path("type").asText()))
            .noneMatch(
                each ->
                    each.path("since").longValue() <= timeMillis
                        && each.path("failures").intValue() == 0);
  }

  private JsonNode ask(String path) throws IOException, InterruptedException {
    long start = System.nanoTime();
    for (int tries = 0; System.nanoTime() - start < TIMEOUT.toNanos(); tries++) {
      Optional<String> body = HttpGets.getAsOperator(workers.get(tries % workers.size()), path);
      if (body.isPresent()) {
        return HttpEncoding.JSON.readTree(body.get());
      }
      Thread.sleep(POLL_MILLIS);
    }
    throw new IOException("No worker answered " + path + ".");
  }

  private void copyTo(Consumer<JsonNode> history) {
    try (MappingIterator<JsonNode> lines =
        HttpEncoding.JSON.readerFor(JsonNode.class).readValues(feed.getInputStream())) {
      while (lines.hasNextValue()) {
        JsonNode line = lines.nextValue();
        history.accept(line);
        lastMark = line.path("through").asLong(lastMark);
      }
    } catch (IOException cutShort) {
      // The history is complete up to its last mark, and catchUp knows whether that is enough.
    }
  }
}
