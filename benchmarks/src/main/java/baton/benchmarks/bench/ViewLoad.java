package baton.benchmarks.bench;

import baton.benchmarks.drive.DriverRequest;
import baton.benchmarks.drive.HttpEncoding;
import baton.benchmarks.drive.RequestSource;
import baton.benchmarks.report.RunSamples;
import baton.workloads.Auditor;
import baton.workloads.WorkloadCall;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.function.Consumer;
import java.util.function.LongFunction;

/** One sender's reads beside an {@link OpenLoopLoad}. Each is checked to be fresh. */
final class ViewLoad implements RequestSource {
  private final ArrivalTimes times;
  private final RunSamples samples;
  private final LongFunction<Auditor.View> views;
  private final Consumer<String> wrongAnswers;

  /** {@code views} is given another number each time. */
  ViewLoad(
      ArrivalTimes times,
      int seconds,
      LongFunction<Auditor.View> views,
      Consumer<String> wrongAnswers) {
    this.times = times;
    this.views = views;
    this.wrongAnswers = wrongAnswers;
    samples = new RunSamples(seconds);
  }

  @Override
  public DriverRequest next(long nowNanos) {
    if (!times.isDue(nowNanos)) {
      return null;
    }
    long dueNanos = times.take();
    return new Read(views.apply(dueNanos), dueNanos);
  }

  @Override
  public boolean isExhausted(long nowNanos) {
    return times.isExhausted(nowNanos);
  }

  @Override
  public long nanosUntilDue(long nowNanos) {
    return times.nanosUntilDue(nowNanos);
  }

  /** Call it once its sender has ended. */
  RunSamples finish() {
    while (times.hasMore()) {
      samples.viewUnanswered(times.take());
    }
    return samples;
  }

  private final class Read implements DriverRequest {
    private final Auditor.View view;
    private final long dueNanos;

    Read(Auditor.View view, long dueNanos) {
      this.view = view;
      this.dueNanos = dueNanos;
    }

    @Override
    public WorkloadCall call() {
      return view.call();
    }

    @Override
    public void answered(JsonNode reply, long nowNanos) {
      if (!HttpEncoding.isRead(reply) || !view.isFresh().test(reply.path("result").asLong(-1))) {
        wrongAnswers.accept(reply + ", which is no fresh view of " + view.call().key());
      }
      samples.viewAnswered(dueNanos, times.sinceZero(nowNanos));
    }

    @Override
    public void abandoned() {
      samples.viewUnanswered(dueNanos);
    }
  }
}
