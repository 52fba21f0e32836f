package baton.benchmarks.report;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Arrays;
import java.util.List;

/**
 * Everything that happened in the measured seconds. Times are nanoseconds from their start. A sale
 * belongs to the second of its answer, so a backlog cleared afterwards earns nothing. A latency
 * belongs to the second of its arrival, so that backlog still costs.
 */
public final class RunSamples {
  @JsonIgnoreProperties(value = "p99Millis", allowGetters = true)
  public static final class Second {
    public long answered;
    public long sold;
    public long hotSold;
    public long aborted;
    public long retried;
    public LatencyHistogram waits = new LatencyHistogram();

    /** For watching live, when the slowest of this second's arrivals still have no answer. */
    private final LatencyHistogram ended = new LatencyHistogram();

    public double p99OfAnswersMillis() {
      return ended.millisAt(99);
    }

    @JsonProperty
    public double p99Millis() {
      return waits.millisAt(99);
    }

    private void add(Second other) {
      answered += other.answered;
      sold += other.sold;
      hotSold += other.hotSold;
      aborted += other.aborted;
      retried += other.retried;
      waits.add(other.waits);
      ended.add(other.ended);
    }
  }

  static final int TICKS_PER_SECOND = 100;
  private static final long SECOND_NANOS = 1_000_000_000;

  @JsonProperty Second[] seconds;
  @JsonProperty long[] hotSoldEachTick;
  @JsonProperty long[] answeredEachTick;
  @JsonProperty SaleOrder order;
  @JsonProperty LatencyHistogram refusals = new LatencyHistogram();
  @JsonProperty long unsentOfFlood;
  @JsonProperty LatencyHistogram hot = new LatencyHistogram();
  @JsonProperty LatencyHistogram cold = new LatencyHistogram();
  @JsonProperty LatencyHistogram companions = new LatencyHistogram();
  @JsonProperty LatencyHistogram views = new LatencyHistogram();
  @JsonProperty long answeredViews;
  @JsonProperty long unanswered;

  private RunSamples() {}

  public RunSamples(int length) {
    seconds = new Second[length];
    Arrays.setAll(seconds, _ -> new Second());
    hotSoldEachTick = new long[length * TICKS_PER_SECOND];
    answeredEachTick = new long[length * TICKS_PER_SECOND];
    order = new SaleOrder(length * TICKS_PER_SECOND);
  }

  public synchronized void answered(
      boolean isHot, boolean committed, boolean sold, long dueNanos, long nowNanos) {
    waited(isHot, dueNanos, nowNanos - dueNanos);
    if (isMeasured(nowNanos)) {
      Second second = secondAt(nowNanos);
      second.answered++;
      answeredEachTick[tickAt(nowNanos)]++;
      second.ended.record(nowNanos - dueNanos);
      second.aborted += committed ? 0 : 1;
      second.sold += sold ? 1 : 0;
      if (sold && isHot) {
        second.hotSold++;
        hotSoldEachTick[tickAt(nowNanos)]++;
      }
    }
  }

  /** A sale has its place in the serial order, at the time that its reply names. */
  public synchronized void placed(long dueNanos, long placedNanos) {
    if (isMeasured(placedNanos)) {
      order.add(tickAt(placedNanos), (int) (dueNanos / 1_000_000));
    }
  }

  /** A buyer of a flood was turned away, and so waits no longer. */
  public synchronized void refused(long dueNanos, long nowNanos) {
    refusals.record(nowNanos - dueNanos);
  }

  /** A flood ended before the driver had room for one of its buyers. */
  public synchronized void unsentOfFlood() {
    unsentOfFlood++;
  }

  public synchronized void unanswered(boolean isHot, long dueNanos) {
    waited(isHot, dueNanos, Long.MAX_VALUE);
    unanswered += isMeasured(dueNanos) ? 1 : 0;
  }

  public synchronized void retried(long nowNanos) {
    if (isMeasured(nowNanos)) {
      secondAt(nowNanos).retried++;
    }
  }

  public synchronized void companionAnswered(long dueNanos, long nowNanos) {
    if (isMeasured(dueNanos)) {
      companions.record(nowNanos - dueNanos);
    }
  }

  public synchronized void viewAnswered(long dueNanos, long nowNanos) {
    answeredViews += isMeasured(nowNanos) ? 1 : 0;
    if (isMeasured(dueNanos)) {
      views.record(nowNanos - dueNanos);
    }
  }

  public synchronized void viewUnanswered(long dueNanos) {
    if (isMeasured(dueNanos)) {
      views.record(Long.MAX_VALUE);
    }
  }

  /** For watching while a sender still writes. */
  public synchronized void addSecondTo(int number, Second sum) {
    sum.add(seconds[number]);
  }

  public RunSamples plus(RunSamples other) {
    RunSamples sum = new RunSamples(seconds.length);
    for (RunSamples part : List.of(this, other)) {
      for (int number = 0; number < seconds.length; number++) {
        part.addSecondTo(number, sum.seconds[number]);
      }
      Arrays.setAll(
          sum.hotSoldEachTick, tick -> sum.hotSoldEachTick[tick] + part.hotSoldEachTick[tick]);
      Arrays.setAll(
          sum.answeredEachTick, tick -> sum.answeredEachTick[tick] + part.answeredEachTick[tick]);
      sum.order.add(part.order);
      sum.refusals.add(part.refusals);
      sum.unsentOfFlood += part.unsentOfFlood;
      sum.hot.add(part.hot);
      sum.cold.add(part.cold);
      sum.companions.add(part.companions);
      sum.views.add(part.views);
      sum.answeredViews += part.answeredViews;
      sum.unanswered += part.unanswered;
    }
    return sum;
  }

  public double p99Millis() {
    return total(0, seconds.length).p99Millis();
  }

  Second total(int from, int to) {
    Second sum = new Second();
    Arrays.stream(seconds, from, to).forEach(sum::add);
    return sum;
  }

  private void waited(boolean isHot, long dueNanos, long waitNanos) {
    if (isMeasured(dueNanos)) {
      (isHot ? hot : cold).record(waitNanos);
      secondAt(dueNanos).waits.record(waitNanos);
    }
  }

  private boolean isMeasured(long nanos) {
    return nanos >= 0 && nanos < seconds.length * SECOND_NANOS;
  }

  private static int tickAt(long nanos) {
    return (int) (nanos * TICKS_PER_SECOND / SECOND_NANOS);
  }

  private Second secondAt(long nanos) {
    return seconds[(int) (nanos / SECOND_NANOS)];
  }
}
