package baton.benchmarks.bench;

import baton.benchmarks.drive.DriverRequest;
import baton.benchmarks.drive.RequestSource;
import baton.benchmarks.report.RunSamples;
import baton.workloads.Workload;
import baton.workloads.WorkloadCall;
import java.util.ArrayDeque;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * One sender's part of the buyers that a flood adds to an {@link OpenLoopLoad}. A buyer who is
 * refused goes away, or retries would prolong the flood. A later arrival takes over its call, which
 * spares the driver the work of making millions. A refused call may still have run, so the audit
 * needs those that are left {@linkplain #refused sent again} after the measured seconds.
 */
final class FloodLoad implements RequestSource {
  /** Before the measured seconds, so that the wait is not counted. */
  private static final long UNMEASURED_NANOS = -1;

  private final ArrivalTimes times;
  private final Workload workload;
  private final LongSupplier indexes;
  private final Arrival.Recording recording;
  private final ArrayDeque<Arrival> refused = new ArrayDeque<>();

  FloodLoad(
      ArrivalTimes times, Workload workload, LongSupplier indexes, Arrival.Recording recording) {
    this.times = times;
    this.workload = workload;
    this.indexes = indexes;
    this.recording = recording;
  }

  @Override
  public DriverRequest next(long nowNanos) {
    if (!times.isDue(nowNanos)) {
      return null;
    }
    Arrival earlier = refused.poll();
    long next = earlier == null ? indexes.getAsLong() : earlier.index;
    WorkloadCall call = earlier == null ? workload.request(next) : earlier.call();
    return new Arrival(next, call, times.take(), recording) {
      @Override
      public void refused(long refusedNanos) {
        recording.samples().refused(dueNanos, recording.sinceZero(refusedNanos));
        refused.add(this);
      }
    };
  }

  @Override
  public boolean isExhausted(long nowNanos) {
    return times.isExhausted(nowNanos);
  }

  RunSamples samples() {
    return recording.samples();
  }

  /** Call it once, after its sender has ended. */
  Stream<Arrival> refused() {
    return refused.stream()
        .map(each -> new Arrival(each.index, each.call(), UNMEASURED_NANOS, recording));
  }

  /** Call it once its sender has ended. */
  RunSamples finish() {
    for (; times.hasMore(); times.take()) {
      samples().unsentOfFlood();
    }
    return samples();
  }
}
