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
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One stage of open-loop traffic, under way. Every request has its time of arrival whatever the
 * cluster does, and waits from then, even if the driver is unable to send it yet.
 */
final class OpenLoopLoad {
  /** Views and a flood have drivers of their own, so that no request shares a call with them. */
  record Drivers(Driver requests, Driver views, Driver flood) implements AutoCloseable {
    @Override
    public void close() {
      List.of(requests, views, flood).forEach(Driver::close);
    }
  }

  private static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The first arrival comes this long after the call, so that setting up delays nobody. */
  private static final long SET_UP_NANOS = SECOND_NANOS / 5;

  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final int RATE_FOR_EACH_SENDER = 100_000;

  // At low rates calls are cheap, and waiting for company would be most of the latency.
  private static final int LINGER_FROM_RATE = 10_000;
  private static final Duration LINGER = Duration.ofMillis(2);

  private final Drivers drivers;
  private final Workload workload;
  private final DriverShare share;
  private final Stage stage;
  private final Auditor auditor;
  private final boolean datesIds;
  private final SendOptions options;
  private final long zeroNanos;
  private final long zeroEpochMillis;
  private final long endNanos;
  private final AtomicLong nextIndex;
  private final List<Arrivals> senders;
  private final List<ViewLoad> viewSenders;
  private final List<FloodLoad> floodSenders;
  private final CompletableFuture<Long> ended;
  private final AtomicReference<String> wrongAnswer = new AtomicReference<>();
  private long abandoned;

  OpenLoopLoad(Drivers drivers, LoadSchedule schedule, Stage stage, Auditor auditor) {
    this.drivers = drivers;
    this.stage = stage;
    this.auditor = auditor;
    workload = schedule.workload();
    share = schedule.share();
    datesIds = schedule.settings().driver().datesIds();
    long untilZeroNanos = SET_UP_NANOS + stage.leadInSeconds() * SECOND_NANOS;
    zeroNanos = System.nanoTime() + untilZeroNanos;
    zeroEpochMillis = System.currentTimeMillis() + TimeUnit.NANOSECONDS.toMillis(untilZeroNanos);
    endNanos = zeroNanos + stage.seconds() * SECOND_NANOS;
    nextIndex = new AtomicLong(stage.first() + share.index());

    double rate = (double) stage.rate() / share.count();
    Duration linger = rate >= LINGER_FROM_RATE ? LINGER : Duration.ZERO;
    options =
        new SendOptions(
            schedule.settings().batchSize(),
            linger,
            schedule.settings().driver().inFlight(),
            TIMEOUT);
    int senderCount = senderCount(rate);
    senders =
        IntStream.range(0, senderCount)
            .mapToObj(sender -> new Arrivals(rate / senderCount, sender == 0 && share.index() == 0))
            .toList();
    viewSenders = spread(rate * workload.viewsForARequest(), this::newViewLoad);
    floodSenders = spread((double) stage.addedRate() / share.count(), this::newFloodLoad);
    ended =
        drivers
            .requests
            .start(senders, options)
            .thenCombine(drivers.views.start(viewSenders, options), Long::sum)
            .thenCombine(drivers.flood.start(floodSenders, options.ofAFlood()), Long::sum);
  }

  private int senderCount(double rate) {
    int most = drivers.requests.senderCount();
    return options.batchSize() == 1 && rate > 0
        ? most
        : Math.min(most, (int) Math.ceil(rate / RATE_FOR_EACH_SENDER));
  }

  /** Makes a source for each sender that this rate needs, and gives it its part of the rate. */
  private <T> List<T> spread(double rate, Function<Double, T> source) {
    int count = senderCount(rate);
    return Stream.generate(() -> source.apply(rate / count)).limit(count).toList();
  }

  private ViewLoad newViewLoad(double rate) {
    return new ViewLoad(
        new ArrivalTimes(stage, rate, zeroNanos),
        stage.seconds(),
        number -> auditor.nextView(currentIndex(), number),
        this::answeredWrongly);
  }

  private FloodLoad newFloodLoad(double rate) {
    ArrivalTimes times = ArrivalTimes.ofFlood(stage.fault().orElseThrow(), rate, zeroNanos);
    return new FloodLoad(times, workload, this::takeIndex, newRecording());
  }

  private Arrival.Recording newRecording() {
    return new Arrival.Recording(
        new RunSamples(stage.seconds()),
        auditor,
        zeroNanos,
        zeroEpochMillis,
        this::answeredWrongly);
  }

  private void answeredWrongly(String reply) {
    wrongAnswer.compareAndSet(null, reply);
  }

  private long takeIndex() {
    long index = nextIndex.getAndAdd(share.count());
    if (index >= stage.end()) {
      throw new IllegalStateException("chance brought more arrivals than the stage has requests");
    }
    return index;
  }

  /** When the measured seconds begin. */
  long zeroNanos() {
    return zeroNanos;
  }

  long zeroEpochMillis() {
    return zeroEpochMillis;
  }

  long currentIndex() {
    return Math.min(nextIndex.get(), stage.end() - 1);
  }

  RunSamples.Second second(int number) {
    RunSamples.Second sum = new RunSamples.Second();
    senders.forEach(sender -> sender.recording.samples().addSecondTo(number, sum));
    floodSenders.forEach(sender -> sender.samples().addSecondTo(number, sum));
    return sum;
  }

  /** Waits for the last answers. If there was a flood, the measured seconds must be over. */
  RunSamples finish() {
    abandoned = ended.join();
    List<RequestSource> refused =
        floodSenders.stream().map(sender -> RequestSource.of(sender.refused().iterator())).toList();
    abandoned += drivers.flood.start(refused, options).join();
    return Stream.of(
            senders.stream().map(Arrivals::finish),
            viewSenders.stream().map(ViewLoad::finish),
            floodSenders.stream().map(FloodLoad::finish))
        .flatMap(samples -> samples)
        .reduce(RunSamples::plus)
        .orElseThrow();
  }

  /** What leaves the run without a result. Ask after {@link #finish}. */
  List<String> problems() {
    List<String> problems = new ArrayList<>();
    if (abandoned > 0) {
      problems.add("%,d requests were sent and never answered.".formatted(abandoned));
    }
    if (wrongAnswer.get() != null) {
      problems.add("A request was answered with " + wrongAnswer.get());
    }
    return problems;
  }

  /** One sender's requests. */
  private final class Arrivals implements RequestSource {
    private final Arrival.Recording recording = newRecording();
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
          return new SideRequest(call, due - zeroNanos, recording);
        }
      }
      return times.isDue(now) ? take() : null;
    }

    @Override
    public boolean isExhausted(long now) {
      return times.isExhausted(now);
    }

    @Override
    public long nanosUntilDue(long nowNanos) {
      return times.nanosUntilDue(nowNanos);
    }

    RunSamples finish() {
      while (times.hasMore()) {
        take().abandoned();
      }
      return recording.samples();
    }

    private Arrival take() {
      long index = takeIndex();
      WorkloadCall call = workload.request(index);
      if (datesIds) {
        call = call.withId(DatedIds.of(System.currentTimeMillis(), UUID.randomUUID()));
      }
      return new Arrival(index, call, times.take(), recording);
    }
  }

  /** Timed apart from the requests whose latency it may raise. */
  private static final class SideRequest extends Arrival {
    SideRequest(WorkloadCall call, long dueNanos, Recording recording) {
      super(-1, call, dueNanos, recording);
    }

    @Override
    public boolean read(JsonParser json, long now) throws IOException {
      return take(HttpEncoding.JSON.readTree(json), now);
    }

    @Override
    public void answered(JsonNode reply, long now) {
      if (!HttpEncoding.isCommitted(reply)) {
        recording.wrongAnswers().accept(reply.toString());
      }
      recording.samples().companionAnswered(dueNanos, recording.sinceZero(now));
    }

    @Override
    public void abandoned() {}
  }
}
