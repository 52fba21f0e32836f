package baton.benchmarks.bench;

import baton.benchmarks.cluster.HttpGets;
import baton.benchmarks.drive.Driver;
import baton.benchmarks.drive.DriverRequest;
import baton.benchmarks.drive.HttpEncoding;
import baton.benchmarks.drive.RequestSource;
import baton.benchmarks.drive.SendOptions;
import baton.command.UsageException;
import baton.workloads.Auditor.Reading;
import baton.workloads.DriverShare;
import baton.workloads.SetupPhase;
import baton.workloads.WorkloadCall;
import com.fasterxml.jackson.databind.JsonNode;
import java.net.URI;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;

/** The unmeasured work around a run, sent as fast as a window allows. Every call must commit. */
final class SetupCalls {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final Duration MEETING_TIMEOUT = Duration.ofMinutes(30);
  private static final Duration IDLE_GAP = Duration.ofMillis(20);
  private static final int REPORT_EVERY_SECONDS = 5;
  private static final int WINDOW_FOR_EACH_WORKER = 1_000;

  private final Driver driver;
  private final List<URI> urls;
  private final LoadSchedule schedule;
  private final DriverShare share;
  private final ProgressListener progress;
  private final SendOptions options;

  SetupCalls(Driver driver, List<URI> urls, LoadSchedule schedule, ProgressListener progress) {
    this.driver = driver;
    this.urls = urls;
    this.schedule = schedule;
    this.progress = progress;
    share = schedule.share();
    int chosen = schedule.settings().driver().loadWindow();
    int usual = Math.clamp((long) WINDOW_FOR_EACH_WORKER * urls.size(), 4_000, 64_000);
    int window = chosen > 0 ? chosen : Math.ceilDiv(usual, share.count());
    options = new SendOptions(SendOptions.LARGEST_BATCH, Duration.ZERO, window, TIMEOUT);
  }

  void load(SetupPhase phase) throws InterruptedException {
    require(
        "Loading " + phase.name(), phase.calls(share), Math.ceilDiv(phase.count(), share.count()));
  }

  /** Until then, all shares together make at most 50 calls a second, which change nothing. */
  void idleUntil(long endNanos) throws InterruptedException {
    String prefix = "idle-" + schedule.size().tag() + "-" + share.index() + "-";
    long gapNanos = IDLE_GAP.toNanos() * share.count();
    for (int number = 0; endNanos - System.nanoTime() > 0; number++) {
      require("Idling", Stream.of(schedule.workload().nothing(prefix + number)), 1);
      TimeUnit.NANOSECONDS.sleep(Math.min(gapNanos, endNanos - System.nanoTime()));
    }
  }

  /** Returns what went wrong. */
  List<String> read(Stream<Reading> readings) throws InterruptedException {
    return send("Auditing", readings, 0);
  }

  /**
   * Returns when every share has come this far. Each leaves a request with a known ID, and looks up
   * the others', so drivers need no connection of their own.
   */
  void meetOtherShares(String name) throws InterruptedException {
    if (share.count() == 1) {
      return;
    }
    String prefix = "meet-" + schedule.size().tag() + "-" + name + "-";
    require("Meeting", Stream.of(schedule.workload().nothing(prefix + share.index())), 1);
    long start = System.nanoTime();
    int turn = share.index();
    for (int other = 0; other < share.count(); other++) {
      while (HttpGets.get(urls.get(turn++ % urls.size()), "/v1/requests/" + prefix + other)
          .join()
          .isEmpty()) {
        if (System.nanoTime() - start > MEETING_TIMEOUT.toNanos()) {
          throw new UsageException("Share " + other + " never reached " + name + ".");
        }
        Thread.sleep(20);
      }
    }
  }

  private void require(String what, Stream<WorkloadCall> calls, long count)
      throws InterruptedException {
    List<String> problems = send(what, calls.map(call -> new Reading(call, _ -> {})), count);
    if (!problems.isEmpty()) {
      throw new UsageException(problems.getFirst());
    }
  }

  private List<String> send(String what, Stream<Reading> readings, long count)
      throws InterruptedException {
    LongAdder answered = new LongAdder();
    AtomicReference<String> failure = new AtomicReference<>();
    RequestSource source =
        RequestSource.of(
            readings
                .map(reading -> new SetupCall(reading, answered, failure))
                .takeWhile(_ -> failure.get() == null)
                .iterator());
    Future<Long> abandoned =
        driver.start(Collections.nCopies(driver.senderCount(), source), options);
    while (true) {
      try {
        if (abandoned.get(REPORT_EVERY_SECONDS, TimeUnit.SECONDS) > 0) {
          return List.of(what + " got no answer for " + TIMEOUT.toSeconds() + " s.");
        }
        return failure.get() == null ? List.of() : List.of(what + " failed: " + failure.get());
      } catch (TimeoutException stillBusy) {
        String part = count == 0 ? "" : ", " + 100 * answered.sum() / count + "%";
        progress.note("%s: %,d requests%s.".formatted(what, answered.sum(), part));
      } catch (ExecutionException broken) {
        throw new IllegalStateException(what + " failed", broken.getCause());
      }
    }
  }

  private record SetupCall(Reading reading, LongAdder answered, AtomicReference<String> failure)
      implements DriverRequest {
    @Override
    public WorkloadCall call() {
      return reading.call();
    }

    @Override
    public void answered(JsonNode reply, long nowNanos) {
      answered.increment();
      if (HttpEncoding.isCommitted(reply)) {
        reading.enter().accept(reply.get("result"));
      } else {
        failure.compareAndSet(null, call().type() + "." + call().method() + " answered " + reply);
      }
    }
  }
}
