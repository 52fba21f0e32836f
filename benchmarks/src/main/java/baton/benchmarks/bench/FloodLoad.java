package baton.benchmarks.bench;

import baton.benchmarks.drive.DriverRequest;
import baton.benchmarks.drive.RequestSource;
import baton.benchmarks.report.RunSamples;
import baton.workloads.Workload;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * One sender's part of the buyers that a flood adds to an {@link OpenLoopLoad}. A buyer who is
 * refused goes away, or retries would prolong the flood. But a refused call may still have run, so
 * the audit needs each one {@linkplain #refused sent again} after the measured seconds.
 */
final class FloodLoad implements RequestSource {
  /** Before the measured seconds, so that the wait is not counted. */
  private static final long UNMEASURED_NANOS = -1;

  private final ArrivalTimes times;
  private final Workload workload;
  private final LongSupplier indexes;
  private final Arrival.Recording recording;
  private final LongStream.Builder refusedIndexes = LongStream.builder();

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
    long next = indexes.getAsLong();
    return new Arrival(next, workload.request(next), times.take(), recording) {
      @Override
      public void refused(long refusedNanos) {
        recording.samples().refused(dueNanos, recording.sinceZero(refusedNanos));
        refusedIndexes.add(index);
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
    return refusedIndexes
        .build()
        .mapToObj(
            index -> new Arrival(index, workload.request(index), UNMEASURED_NANOS, recording));
  }

  /** Call it once its sender has ended. */
  RunSamples finish() {
    for (; times.hasMore(); times.take()) {
      samples().unsentOfFlood();
    }
    return samples();
  }
}
