package baton.engine.batch;

import baton.steps.Facts;
import baton.steps.Limits;
import java.util.List;
import java.util.Set;

/**
 * What every worker knows about a batch before it runs. Its positions are dense.
 *
 * @param spans in order; replay joins several logged batches into one, with a span for each
 * @param endPosition one past the last position
 * @param condemned positions that an operator has aborted, which do not run
 */
public record Batch(List<Span> spans, long endPosition, Limits limits, Set<Long> condemned) {
  /** The time and the secret seed of the positions from here up to the next span. */
  public record Span(long firstPosition, long timeMillis, long seedHigh, long seedLow) {}

  public long firstPosition() {
    return spans.getFirst().firstPosition();
  }

  public Facts factsAt(long position) {
    int low = 0;
    for (int high = spans.size() - 1; low < high; ) {
      int middle = (low + high + 1) >>> 1;
      if (spans.get(middle).firstPosition() <= position) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    Span span = spans.get(low);
    return new Facts(position, span.timeMillis(), span.seedHigh(), span.seedLow(), limits);
  }
}
