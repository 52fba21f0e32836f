package baton.server.kafka;

import baton.engine.cluster.port.FatalException;
import baton.engine.cluster.port.Streams;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.LongSupplier;

/**
 * For each stream, an end that it is known to have reached. A broker that shows less has been
 * deposed, and does not know it. Safe for several threads.
 */
final class KnownEnds {
  private final AtomicLongArray ends = new AtomicLongArray(Streams.COUNT);
  private volatile String loss;

  /** Throws {@link FatalException} for good once any stream is known to have lost records. */
  long of(int stream) {
    if (loss != null) {
      throw new FatalException(loss);
    }
    return ends.get(stream);
  }

  void reached(int stream, long end) {
    ends.accumulateAndGet(stream, end, Math::max);
  }

  /**
   * Takes in an end that only the true leader could give. If that is below one which was known
   * before it was asked for, the log has lost records, and whatever is appended now would begin
   * another history.
   */
  void confirm(int stream, LongSupplier trueEnd) {
    long known = of(stream);
    long end = trueEnd.getAsLong();
    requireNoLoss(stream, known, end);
    reached(stream, end);
  }

  void requireNoLoss(int stream, long known, long end) {
    if (end < known) {
      loss =
          ("The log has lost acknowledged records: stream %d had reached offset %d, and has gone"
                  + " back to %d. Check the log nodes' folders, or fill a new log with `baton"
                  + " restore`.")
              .formatted(stream, known, end);
      throw new FatalException(loss);
    }
  }
}
