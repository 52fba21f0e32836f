package baton.server.kafka;

import baton.engine.cluster.port.FatalException;
import baton.engine.cluster.port.LostRecords;
import baton.engine.cluster.port.Streams;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * For each stream, an end that it is known to have reached. A broker that shows less has been
 * deposed, and does not know it. Safe for several threads.
 */
final class KnownEnds {
  private final AtomicLongArray ends = new AtomicLongArray(Streams.COUNT);
  private volatile Consumer<LostRecords> listener = _ -> {};
  private volatile LostRecords loss;

  void onLoss(Consumer<LostRecords> listener) {
    this.listener = listener;
  }

  /** Whether the caller is the listener, which may still append. */
  boolean isReportingLoss() {
    return loss != null && Thread.holdsLock(this);
  }

  /** Throws {@link FatalException} for good once any stream is known to have lost records. */
  long of(int stream) {
    if (loss != null) {
      throw lost(loss);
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
    if (end < known || loss != null) {
      throw lost(new LostRecords(stream, known));
    }
  }

  /** Every thread waits here for the listener, since the exception ends the process. */
  synchronized FatalException lost(LostRecords found) {
    if (loss == null) {
      loss = found;
      listener.accept(found);
    }
    return loss.toException();
  }
}
