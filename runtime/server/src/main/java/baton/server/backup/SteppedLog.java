package baton.server.backup;

import baton.engine.cluster.port.Bucket;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.port.LogUnavailable;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Appends no more at a time than the link to the log has lately carried in about a second. An
 * append that is too large for the log's timeout would fail at every try. For one thread.
 */
final class SteppedLog implements Log {
  private static final long MIN_STEP_BYTES = 256 << 10;
  private static final long QUICK_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final Log log;
  private long stepBytes = MIN_STEP_BYTES;
  private long maxStepBytes = 4 << 20;

  SteppedLog(Log log) {
    this.log = log;
  }

  @Override
  public long[] append(int stream, List<byte[]> records) {
    long[] offsets = new long[records.size()];
    for (int first = 0, end; first < offsets.length; first = end) {
      long bytes = records.get(first).length;
      for (end = first + 1; end < offsets.length && bytes < stepBytes; end++) {
        bytes += records.get(end).length;
      }
      long[] step = appendStep(stream, records.subList(first, end), bytes);
      System.arraycopy(step, 0, offsets, first, step.length);
    }
    return offsets;
  }

  private long[] appendStep(int stream, List<byte[]> records, long bytes) {
    long startNanos = System.nanoTime();
    try {
      long[] offsets = log.append(stream, records);
      long nanos = System.nanoTime() - startNanos;
      if (nanos < QUICK_NANOS) {
        stepBytes = Math.clamp(2 * bytes, stepBytes, maxStepBytes);
      } else if (nanos > 2 * QUICK_NANOS) {
        stepBytes = Math.max(MIN_STEP_BYTES, stepBytes / 2);
      }
      return offsets;
    } catch (LogUnavailable failure) {
      maxStepBytes = Math.max(MIN_STEP_BYTES, maxStepBytes / 2);
      stepBytes = MIN_STEP_BYTES;
      throw failure;
    }
  }

  @Override
  public List<byte[]> read(int stream, long[] offsets) {
    return log.read(stream, offsets);
  }

  @Override
  public List<Entry> readFrom(int stream, long offset) {
    return log.readFrom(stream, offset);
  }

  @Override
  public void visitFrom(int stream, long offset, Consumer<Entry> visitor) {
    log.visitFrom(stream, offset, visitor);
  }

  @Override
  public void confirmEnd(int stream) {
    log.confirmEnd(stream);
  }

  @Override
  public Optional<Bucket> bucket() {
    return log.bucket();
  }

  @Override
  public void trim(int stream, long beforeOffset) {
    log.trim(stream, beforeOffset);
  }
}
