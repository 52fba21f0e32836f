package baton.server.http.calls;

import baton.engine.batch.SubmissionReply;
import baton.server.http.backend.Admin;
import baton.server.http.backend.CallGroup;
import baton.server.http.exchange.MemoryBudget;
import baton.server.http.exchange.Response;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.distribution.ValueAtPercentile;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/** What this worker's own clients see: how their calls end, and their latency. */
public final class HttpMetrics {
  static final Duration[] BUCKETS =
      LongStream.of(1, 2, 5, 10, 20, 50, 100, 200, 350, 500, 750, 1_000, 2_000, 5_000, 10_000)
          .mapToObj(Duration::ofMillis)
          .toArray(Duration[]::new);

  private final PrometheusMeterRegistry registry;
  private final Counter committed;
  private final Counter aborted;
  private final Counter read;
  private final Counter retried;
  private final Counter rejected;
  private final Timer latencies;
  private final SlowestCalls slowestCalls = new SlowestCalls();

  public HttpMetrics(PrometheusMeterRegistry registry, MemoryBudget budget) {
    this.registry = registry;
    committed = calls("committed");
    aborted = calls("aborted");
    read = calls("read");
    retried = calls("retry");
    rejected = calls("rejected");
    latencies =
        Timer.builder("baton.http.latency")
            .description("From the arrival of a call or of a batch to its reply")
            .serviceLevelObjectives(BUCKETS)
            .publishPercentiles(0.5, 0.99)
            .percentilePrecision(2)
            .distributionStatisticExpiry(Duration.ofSeconds(3))
            .register(registry);
    Gauge.builder("baton.http.held", budget::usedBytes)
        .baseUnit("bytes")
        .description("Memory held by requests that are arriving or running")
        .register(registry);
  }

  private Counter calls(String status) {
    return Counter.builder("baton.calls")
        .description("Replies to calls, by their status")
        .tag("status", status)
        .register(registry);
  }

  void answered(CallGroup callGroup, long arrivedNanos) {
    int[] counts = new int[SubmissionReply.Status.values().length];
    int inDoubt = 0;
    for (int i = 0; i < callGroup.submissions().size(); i++) {
      if (callGroup.reply(i) instanceof SubmissionReply reply) {
        counts[reply.status().ordinal()]++;
      } else {
        inDoubt++;
      }
    }
    add(committed, counts[SubmissionReply.Status.COMMITTED.ordinal()]);
    add(aborted, counts[SubmissionReply.Status.ABORTED.ordinal()]);
    add(rejected, counts[SubmissionReply.Status.CONFLICT.ordinal()]);
    add(
        rejected,
        counts[SubmissionReply.Status.EXPIRED.ordinal()]
            + counts[SubmissionReply.Status.UNDATED.ordinal()]);
    add(
        read,
        counts[SubmissionReply.Status.READ.ordinal()]
            + counts[SubmissionReply.Status.READ_FAILED.ordinal()]);
    add(retried, inDoubt + counts[SubmissionReply.Status.QUARANTINED.ordinal()]);
    latencies.record(System.nanoTime() - arrivedNanos, TimeUnit.NANOSECONDS);
  }

  void rejected(int calls) {
    add(rejected, calls);
  }

  void turnedAway(int calls) {
    add(retried, calls);
  }

  private static void add(Counter counter, int calls) {
    if (calls > 0) {
      counter.increment(calls);
    }
  }

  SlowestCalls slowestCalls() {
    return slowestCalls;
  }

  public MeterRegistry registry() {
    return registry;
  }

  public Response scrape(Admin worker) {
    worker.refresh(registry);
    return Response.text(200, "text/plain; version=0.0.4", registry.scrape());
  }

  /** Totals, the slowest calls, and the latencies of the last few seconds. */
  public Map<String, Object> summary() {
    ValueAtPercentile[] recent = latencies.takeSnapshot().percentileValues();
    return Map.of(
        "committed",
        (long) committed.count(),
        "aborted",
        (long) aborted.count(),
        "read",
        (long) read.count(),
        "retry",
        (long) retried.count(),
        "rejected",
        (long) rejected.count(),
        "slowest",
        slowestCalls.list(System.nanoTime()),
        "latencyMedianMillis",
        recent[0].value(TimeUnit.MILLISECONDS),
        "latencyP99Millis",
        recent[1].value(TimeUnit.MILLISECONDS));
  }
}
