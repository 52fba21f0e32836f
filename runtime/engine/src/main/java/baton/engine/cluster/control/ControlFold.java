package baton.engine.cluster.control;

import baton.engine.cluster.control.ControlRecord.LeaderAppend;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.port.LogUnavailable;
import baton.engine.cluster.port.Streams;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Builds a {@link ControlLogState} one record at a time, since the stream may hold far more than
 * what follows its last snapshot. A read that fails keeps what it has got, and the next goes on
 * from there. After a gap it starts again, as in a log that was trimmed up to there.
 */
final class ControlFold {
  private static final long NONE = -1;

  private final long firstOffset;

  /** The records so far, while none of them is known to be committed. */
  private final List<Log.Entry> unanchored = new ArrayList<>();

  /** Null until one is. */
  private ControlLogState logState;

  private long start = NONE;
  private long end = NONE;
  private long skipped = NONE;

  ControlFold(long firstOffset) {
    this.firstOffset = firstOffset;
  }

  boolean isOfWholeStream() {
    return firstOffset == 0;
  }

  /**
   * Blocks. Empty if the records lack the last snapshot, or a manifest after it.
   *
   * @param observer is shown each record before it is followed
   */
  Optional<ControlLogState> readOn(Log log, Consumer<Log.Entry> observer) {
    if (logState == null || !logState.followSequel(log, observer)) {
      logState = null;
      start = NONE;
      end = NONE;
      log.visitFrom(Streams.CONTROL, firstOffset, observer.andThen(this::accept));
    }
    if (start == NONE && isOfWholeStream()) {
      return Optional.of(new ControlLogState());
    } else if (logState != null && !logState.isWhole(start)) {
      logState = null;
    }
    return Optional.ofNullable(logState);
  }

  /** Why the last read gave nothing. */
  LogUnavailable failure() {
    return skipped == NONE
        ? new LogUnavailable("the control log lacks its last snapshot or a manifest after it")
        : ControlLogState.skipOf(skipped);
  }

  private void accept(Log.Entry entry) {
    if (entry.offset() != end) {
      skipped = end;
      start = entry.offset();
      logState = start == 0 ? new ControlLogState() : null;
      unanchored.clear();
    }
    end = entry.offset() + 1;
    if (logState != null) {
      logState.follow(entry);
      return;
    }
    unanchored.add(entry);
    if (ControlRecord.from(entry) instanceof LeaderAppend append
        && append.previous() >= start
        && append.previous() < end) {
      int anchor = (int) (append.previous() - start);
      logState = ControlLogState.before(unanchored.get(anchor));
      unanchored.subList(anchor, unanchored.size()).forEach(logState::follow);
      unanchored.clear();
    }
  }
}
