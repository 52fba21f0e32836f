package baton.benchmarks.drive;

import java.util.List;

/**
 * The requests of one HTTP call, and when and how often they were sent before. The body is kept, or
 * under overload the driver would spend whole cores on writing it again.
 */
record HttpBatch(
    List<DriverRequest> requests, boolean single, byte[] body, int attempts, long firstSentNanos) {
  HttpBatch(List<DriverRequest> requests, boolean single, long nowNanos) {
    this(requests, single, HttpEncoding.body(requests, single), 0, nowNanos);
  }

  HttpBatch again() {
    return new HttpBatch(requests, single, body, attempts + 1, firstSentNanos);
  }

  long waitedMillis(long nowNanos) {
    return (nowNanos - firstSentNanos) / 1_000_000;
  }

  HttpBatch only(List<DriverRequest> some) {
    return some.equals(requests)
        ? this
        : new HttpBatch(some, single, HttpEncoding.body(some, single), attempts, firstSentNanos);
  }
}
