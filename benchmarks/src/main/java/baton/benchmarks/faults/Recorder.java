package baton.benchmarks.faults;

import baton.benchmarks.drive.Driver;
import baton.benchmarks.drive.DriverRequest;
import baton.benchmarks.drive.HttpEncoding;
import baton.benchmarks.drive.RequestSource;
import baton.benchmarks.drive.SendOptions;
import baton.workloads.WorkloadCall;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.NullNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;

/**
 * A client that writes down everything, and sends some requests twice as an impatient one would.
 */
final class Recorder implements AutoCloseable {
  private static final int REPEAT_ONE_IN = 30;
  private static final int REPEAT_WITHIN_CALLS = 200;
  private static final int UNPACED_IN_FLIGHT = 4_000;
  private static final int PACED_IN_FLIGHT = 200_000;
  private static final Duration TIMEOUT = Duration.ofMinutes(3);

  private final Driver driver;
  private final Writer history;
  private final int batchSize;
  private final SplittableRandom random;
  private final long startNanos = System.nanoTime();
  private final List<WorkloadCall> everything = new ArrayList<>();
  private volatile JsonNode latest = NullNode.getInstance();

  Recorder(List<URI> workers, Path file, int batchSize, long seed) throws IOException {
    history = Files.newBufferedWriter(file);
    // One sender, so that one thread orders every event.
    driver = new Driver(workers, 1);
    this.batchSize = batchSize;
    random = new SplittableRandom(seed);
  }

  /** Sends at {@code rate} a second, or flat out at 0. The result is how many got no answer. */
  CompletableFuture<Long> send(Script.Part part, int rate) {
    List<WorkloadCall> calls = part.calls().get();
    everything.addAll(calls);
    SendOptions options =
        new SendOptions(
            batchSize, Duration.ZERO, rate > 0 ? PACED_IN_FLIGHT : UNPACED_IN_FLIGHT, TIMEOUT);
    return driver.start(List.of(new Feed(calls, part.listener(), rate)), options);
  }

  /** Every request so far, which must get its first reply again. */
  Script.Part askingAgain() {
    List<WorkloadCall> calls = List.copyOf(everything);
    return new Script.Part("asking again", false, () -> calls);
  }

  /** The reply with the highest position so far. */
  JsonNode latest() {
    return latest;
  }

  /** Adds a line to the history. Any thread may. */
  synchronized void record(Object line) {
    try {
      history.append(HttpEncoding.JSON.writeValueAsString(line)).append('\n');
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  @Override
  public void close() throws IOException {
    driver.close();
    history.close();
  }

  private final class Feed implements RequestSource {
    private final List<WorkloadCall> calls;
    private final Script.Listener listener;
    private final int rate;
    private final long firstNanos = System.nanoTime();
    private int sent;

    Feed(List<WorkloadCall> calls, Script.Listener listener, int rate) {
      this.calls = calls;
      this.listener = listener;
      this.rate = rate;
    }

    @Override
    public DriverRequest next(long nowNanos) {
      if (isExhausted(nowNanos) || (rate > 0 && sent > (nowNanos - firstNanos) * 1e-9 * rate)) {
        return null;
      }
      if (sent > 0 && random.nextInt(REPEAT_ONE_IN) == 0) {
        int recent = sent - 1 - random.nextInt(Math.min(sent, REPEAT_WITHIN_CALLS));
        return new OpenRequest(recent, calls.get(recent), nowNanos, (_, _, _) -> {});
      }
      int number = sent++;
      return new OpenRequest(number, calls.get(number), nowNanos, listener);
    }

    @Override
    public boolean isExhausted(long nowNanos) {
      return sent == calls.size();
    }
  }

  private final class OpenRequest implements DriverRequest {
    private final int number;
    private final WorkloadCall call;
    private final long sentNanos;
    private final Script.Listener listener;

    OpenRequest(int number, WorkloadCall call, long sentNanos, Script.Listener listener) {
      this.number = number;
      this.call = call;
      this.sentNanos = sentNanos;
      this.listener = listener;
    }

    @Override
    public WorkloadCall call() {
      return call;
    }

    @Override
    public void answered(JsonNode reply, long nowNanos) {
      write(reply, nowNanos);
      listener.answered(number, call, reply);
    }

    @Override
    public void abandoned() {
      write(NullNode.getInstance(), System.nanoTime());
    }

    private void write(JsonNode reply, long nowNanos) {
      record(new Observation(call, sentNanos - startNanos, nowNanos - startNanos, reply));
      if (reply.path("position").asLong(History.NONE) > latest.path("position").longValue()) {
        latest = reply;
      }
    }
  }
}
