package baton.benchmarks.bench;

import baton.benchmarks.bench.LoadSchedule.Stage;
import baton.benchmarks.drive.Driver;
import baton.benchmarks.drive.DriverRequest;
import baton.benchmarks.drive.HttpEncoding;
import baton.benchmarks.drive.RequestSource;
import baton.benchmarks.drive.SendOptions;
import baton.benchmarks.report.RunSamples;
import baton.engine.state.DatedIds;
import baton.workloads.Auditor;
import baton.workloads.DriverShare;
import baton.workloads.Workload;
import baton.workloads.WorkloadCall;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One stage of open-loop traffic, under way. Every request has its time of arrival whatever the
 * cluster does, and waits from then, even if the driver is unable to send it yet.
 */
final class OpenLoopLoad {
  private static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final int RATE_FOR_EACH_SENDER = 100_000;

  // At low rates calls are cheap, and waiting for company would be most of the latency.
  private static final int LINGER_FROM_RATE = 10_000;
  private static final Duration LINGER = Duration.ofMillis(2);

  private final Workload workload;
  private final DriverShare share;
  private final Stage stage;
  private final Auditor auditor;
  private final boolean datesIds;
  private final long zeroNanos;
  private final long endNanos;
  private final AtomicLong nextIndex;
  private final List<Arrivals> senders;
  private final List<ViewLoad> viewSenders = new ArrayList<>();
  private final CompletableFuture<Long> abandoned;
  private final AtomicReference<String> wrongAnswer = new AtomicReference<>();

  /** Views have a driver of their own, so that no request shares a call with them. */
  OpenLoopLoad(
      Driver driver, Driver viewDriver, LoadSchedule schedule, Stage stage, Auditor auditor) {
    this.stage = stage;
    this.auditor = auditor;
    workload = schedule.workload();
    share = schedule.share();
    datesIds = schedule.settings().driver().datesIds();
    zeroNanos = System.nanoTime() + stage.leadInSeconds() * SECOND_NANOS;
    endNanos = zeroNanos + stage.seconds() * SECOND_NANOS;
    nextIndex = new AtomicLong(stage.first() + share.index());

    int batchSize = schedule.settings().batchSize();
    double rate = (double) stage.rate() / share.count();
    int wanted =
        batchSize == 1 ? driver.senderCount() : (int) Math.ceil(rate / RATE_FOR_EACH_SENDER);
    int senderCount = Math.min(wanted, driver.senderCount());
    senders =
        IntStream.range(0, senderCount)
            .mapToObj(sender -> new Arrivals(rate / senderCount, sender == 0 && share.index() == 0))
            .toList();
    Duration linger = rate >= LINGER_FROM_RATE ? LINGER : Duration.ZERO;
    double viewRate = rate * workload.viewsForARequest();
    int viewSenderCount =
        Math.min(viewDriver.senderCount(), (int) Math.ceil(viewRate / RATE_FOR_EACH_SENDER));
    while (viewSenders.size() < viewSenderCount) {
      viewSenders.add(
          new ViewLoad(
              new ArrivalTimes(stage, viewRate / viewSenderCount, zeroNanos),
              stage.seconds(),
              number -> auditor.nextView(currentIndex(), number),
              wrong -> wrongAnswer.compareAndSet(null, wrong)));
    }
    SendOptions options =
        new SendOptions(batchSize, linger, schedule.settings().driver().inFlight(), TIMEOUT);
    abandoned =
        driver
            .start(senders, options)
            .thenCombine(viewDriver.start(viewSenders, options), Long::sum);
  }

  /** When the measured seconds begin. */
  long zeroNanos() {
    return zeroNanos;
  }

  long currentIndex() {
    return Math.min(nextIndex.get(), stage.end() - 1);
  }

  RunSamples.Second second(int number) {
    RunSamples.Second sum = new RunSamples.Second();
    senders.forEach(sender -> sender.samples.addSecondTo(number, sum));
    return sum;
  }

  /** Waits for the last answers. */
  RunSamples finish() {
    abandoned.join();
    senders.forEach(Arrivals::abandonUnsent);
    return Stream.concat(
            senders.stream().map(sender -> sender.samples),
            viewSenders.stream().map(ViewLoad::finish))
        .reduce(RunSamples::plus)
        .orElseThrow();
  }

  /** What leaves the run without a result. Ask after {@link #finish}. */
  List<String> problems() {
    List<String> problems = new ArrayList<>();
    if (abandoned.join() > 0) {
      problems.add("%,d requests were sent and never answered.".formatted(abandoned.join()));
    }
    if (wrongAnswer.get() != null) {
      problems.add("A request was answered with " + wrongAnswer.get());
    }
    return problems;
  }

  /** One sender's requests. */
  private final class Arrivals implements RequestSource {
    private final RunSamples samples = new RunSamples(stage.seconds());
    private final ArrivalTimes times;
    private long sideRequestDueNanos;

    Arrivals(double rate, boolean sendsSideRequests) {
      times = new ArrivalTimes(stage, rate, zeroNanos);
      long startNanos = zeroNanos - stage.leadInSeconds() * SECOND_NANOS;
      sideRequestDueNanos = sendsSideRequests ? startNanos + SECOND_NANOS / 2 : endNanos;
    }

    @Override
    public DriverRequest next(long now) {
      if (sideRequestDueNanos - endNanos < 0 && now - sideRequestDueNanos >= 0) {
        long due = sideRequestDueNanos;
        sideRequestDueNanos += SECOND_NANOS;
        WorkloadCall call = workload.companion(stage.first() + (endNanos - due) / SECOND_NANOS);
        if (call != null) {
          return new SideRequest(call, due - zeroNanos, samples);
        }
      }
      return times.isDue(now) ? take() : null;
    }

    @Override
    public boolean isExhausted(long now) {
      return times.isExhausted(now);
    }

    void abandonUnsent() {
      while (times.hasMore()) {
        take().abandoned();
      }
    }

    private Arrival take() {
      long index = nextIndex.getAndAdd(share.count());
      if (index >= stage.end()) {
        throw new IllegalStateException("chance brought more arrivals than the stage has requests");
      }
      WorkloadCall call = workload.request(index);
      if (datesIds) {
        call = call.withId(DatedIds.of(System.currentTimeMillis(), UUID.randomUUID()));
      }
      return new Arrival(index, call, times.take(), samples);
    }
  }

  /** Times given to the samples are counted from the first measured second. */
  private class Arrival implements DriverRequest {
    private final long index;
    private final WorkloadCall call;
    final long dueNanos;
    final RunSamples samples;

    Arrival(long index, WorkloadCall call, long dueNanos, RunSamples samples) {
      this.index = index;
      this.call = call;
      this.dueNanos = dueNanos;
      this.samples = samples;
    }

    @Override
    public WorkloadCall call() {
      return call;
    }

    /** Nearly every reply is a commit, whose result goes to the auditor as it streams by. */
    @Override
    public boolean read(JsonParser json, long now) throws IOException {
      String id = null;
      String status = null;
      JsonNode error = null;
      Boolean sold = null;
      for (String field; (field = json.nextFieldName()) != null; json.skipChildren()) {
        json.nextToken();
        switch (field) {
          case "id" -> id = json.getText();
          case "status" -> status = json.getText();
          case "error" -> error = HttpEncoding.JSON.readTree(json);
          case "result" -> {
            if ("committed".equals(status)) {
              sold = auditor.committed(index, call, json);
            }
          }
          default -> {}
        }
      }
      if (sold != null && call.id().equals(id)) {
        samples.answered(call.hot(), true, sold, dueNanos, now - zeroNanos);
        return true;
      }
      ObjectNode reply = HttpEncoding.JSON.createObjectNode().put("id", id).put("status", status);
      return take(reply.set("error", error), now);
    }

    /** Takes any reply but a commit with this request's ID and a result. */
    @Override
    public void answered(JsonNode reply, long now) {
      if (!call.id().equals(reply.path("id").textValue()) || !isExpectedAbort(reply)) {
        wrongAnswer.compareAndSet(null, reply.toString());
      }
      samples.answered(call.hot(), false, false, dueNanos, now - zeroNanos);
    }

    @Override
    public void retried(long now) {
      samples.retried(now - zeroNanos);
    }

    @Override
    public void abandoned() {
      samples.unanswered(call.hot(), dueNanos);
    }

    /** The examples break no rule and no limit, so only their own exceptions may abort them. */
    private static boolean isExpectedAbort(JsonNode reply) {
      String type = reply.path("error").path("type").asText();
      return HttpEncoding.isAborted(reply)
          && !type.equals("baton.Unsupported")
          && !type.equals("baton.LimitExceeded");
    }
  }

  /** Timed apart from the requests whose latency it may raise. */
  private final class SideRequest extends Arrival {
    SideRequest(WorkloadCall call, long dueNanos, RunSamples samples) {
      super(-1, call, dueNanos, samples);
    }

    @Override
    public boolean read(JsonParser json, long now) throws IOException {
      return take(HttpEncoding.JSON.readTree(json), now);
    }

    @Override
    public void answered(JsonNode reply, long now) {
      if (!HttpEncoding.isCommitted(reply)) {
        wrongAnswer.compareAndSet(null, reply.toString());
      }
      samples.companionAnswered(dueNanos, now - zeroNanos);
    }

    @Override
    public void abandoned() {}
  }
}
