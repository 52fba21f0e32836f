package baton.server.kafka.status;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/**
 * An outline of a controller's log, by which two nodes can tell that their logs have forked. Raft
 * rules that out, but only while disks never forget. Nodes that run on old copies use the same
 * epochs and offsets again, and a later copy may then come back.
 *
 * @param spans the last epochs of the log, in order and without a gap
 * @param committed a position that the leader of its own epoch has committed, so that every later
 *     leader must have it
 */
public record ControllerHistory(List<Span> spans, RaftPosition committed) {
  public static final ControllerHistory NONE = new ControllerHistory(List.of(), RaftPosition.NONE);

  /** So many fit a socket's buffer, which a status must, since its server never waits. */
  private static final int MAX_SPANS = 512;

  /**
   * The records of one epoch.
   *
   * @param electedMillis the date of the epoch's first record, or 0 if the log begins after it. It
   *     only tells two elections apart, so the clock may be wrong.
   */
  public record Span(int epoch, long electedMillis, long startOffset, long endOffset) {
    private Span endingAt(long offset) {
      return new Span(epoch, electedMillis, startOffset, offset);
    }

    private boolean isSameElection(Span other) {
      return epoch == other.epoch && electedMillis != 0 && electedMillis == other.electedMillis;
    }

    private boolean isOtherElection(Span other) {
      return epoch == other.epoch
          && electedMillis != 0
          && other.electedMillis != 0
          && electedMillis != other.electedMillis;
    }
  }

  /** Whatever precedes a gap is dropped, since a missing record would look like a replaced one. */
  public ControllerHistory followedBy(Span next) {
    if (spans.isEmpty() || spans.getLast().endOffset != next.startOffset) {
      return new ControllerHistory(List.of(next), committed);
    }
    List<Span> all = new ArrayList<>(spans);
    if (all.getLast().epoch == next.epoch) {
      all.add(all.removeLast().endingAt(next.endOffset));
    } else {
      all.add(next);
    }
    if (all.size() > MAX_SPANS) {
      all.removeFirst();
    }
    return new ControllerHistory(all, committed);
  }

  /**
   * Adds what has been trimmed, if those go on up to the epoch in which this log begins.
   *
   * @param starts of consecutive epochs, in order. Their ends are ignored.
   */
  public ControllerHistory precededBy(List<Span> starts) {
    List<Span> all = new ArrayList<>();
    for (int index = 0; index < starts.size() && !spans.isEmpty(); index++) {
      Span start = starts.get(index);
      Span first = spans.getFirst();
      if (start.epoch == first.epoch && start.startOffset <= first.startOffset) {
        all.add(first.electedMillis == 0 ? start.endingAt(first.endOffset) : first);
        all.addAll(spans.subList(1, spans.size()));
        return new ControllerHistory(
            all.subList(Math.max(0, all.size() - MAX_SPANS), all.size()), committed);
      } else if (index + 1 < starts.size()) {
        all.add(start.endingAt(starts.get(index + 1).startOffset));
      }
    }
    return this;
  }

  /** The epochs of which a record is known to be committed. None if the log lacks that record. */
  public List<Span> committedSpans() {
    return holds(committed)
        ? spans.stream().filter(span -> span.epoch <= committed.epoch()).toList()
        : List.of();
  }

  /** For the operator, who must tell which nodes share a history. */
  public String lastElection() {
    long millis = spans.isEmpty() ? 0 : spans.getLast().electedMillis;
    return millis == 0 ? "an unknown time" : Instant.ofEpochMilli(millis).toString();
  }

  /** Whether no one run of Raft can have left both logs. False also if nothing tells. */
  public boolean contradicts(ControllerHistory other) {
    return wouldOverwrite(other)
        || other.wouldOverwrite(this)
        || spans.stream().anyMatch(span -> other.spans.stream().anyMatch(span::isOtherElection));
  }

  /** Whether both logs have the same election, and so began as one. */
  public boolean sharesAnElectionWith(ControllerHistory other) {
    return spans.stream().anyMatch(span -> other.spans.stream().anyMatch(span::isSameElection));
  }

  /** Whether the other outline begins only after all of this one, so that nothing can tell. */
  public boolean endsBefore(ControllerHistory other) {
    return !spans.isEmpty()
        && !other.spans.isEmpty()
        && spans.getLast().epoch < other.spans.getFirst().epoch
        && spans.getLast().endOffset < other.spans.getFirst().startOffset;
  }

  /** Whether this log has gone on to a later epoch without a record that the other committed. */
  private boolean wouldOverwrite(ControllerHistory other) {
    return other.holds(other.committed)
        && !spans.isEmpty()
        && spans.getFirst().startOffset < other.committed.endOffset()
        && spans.getLast().epoch > other.committed.epoch()
        && !holds(other.committed);
  }

  private boolean holds(RaftPosition position) {
    return spans.stream()
        .anyMatch(span -> span.epoch == position.epoch() && span.endOffset >= position.endOffset());
  }
}
