package baton.server.history;

import baton.engine.cluster.control.LoggedBatch;
import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.format.Payload;
import baton.engine.state.StateKey;
import baton.steps.program.Program;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Predicate;

/**
 * What must run again of the input after one snapshot, so that the wanted batches see what they
 * first saw.
 *
 * @param endPosition that of the next snapshot, which may lie within a batch, or of the last input
 * @param isWhole false if some of its input is gone. It then has no batches
 * @param keys every entity that its batches use
 */
record Stretch(
    Snapshot start, long endPosition, boolean isWhole, List<Checked> batches, Set<StateKey> keys) {
  /** About what a key takes, here and in a {@link Rerun}. */
  private static final int BYTES_FOR_A_KEY = 250;

  /** A batch, and what its calls within the stretch added to the digest, if the log says that. */
  record Checked(LoggedBatch logged, OptionalLong digest) {}

  /**
   * A batch is needed if it is wanted, or wrote what a later one that is needed uses.
   *
   * @param end null after the last snapshot
   */
  static Stretch select(
      Snapshot start,
      Snapshot end,
      List<LoggedBatch> input,
      Program program,
      Predicate<DecodedBatch> isWanted,
      Allowance allowance) {
    long reached = input.isEmpty() ? start.position() : input.getLast().endPosition();
    long endPosition = end == null ? reached : end.position();
    long digest = input.isEmpty() ? start.digest() : input.getLast().digest();
    // Positions may be void, and then the digest shows that no call is missing. The batches of 0.2
    // need not name every key.
    if ((reached < endPosition && digest != end.digest()) || program.isOutdated()) {
      return new Stretch(start, endPosition, false, List.of(), Set.of());
    }

    List<Checked> needed = new ArrayList<>();
    Set<StateKey> keys = new HashSet<>();
    try (Allowance.Share memory = allowance.new Share()) {
      for (int index = input.size() - 1; index >= 0; index--) {
        allowance.pace();
        LoggedBatch logged = input.get(index);
        DecodedBatch decoded = DecodedBatch.of(logged, program);
        if (isWanted.test(decoded) || (!keys.isEmpty() && decoded.writesAny(keys::contains))) {
          int keyCount = keys.size();
          decoded.forEachUsed(keys::add);
          memory.add((long) BYTES_FOR_A_KEY * (keys.size() - keyCount));
          long before = index == 0 ? start.digest() : input.get(index - 1).digest();
          long after = logged.endPosition() > endPosition ? end.digest() : logged.digest();
          needed.add(new Checked(logged, difference(before, after)));
        }
      }
    }
    return new Stretch(start, endPosition, true, needed.reversed(), keys);
  }

  /** About what it takes of the heap until it has run. */
  long bytes() {
    return (long) BYTES_FOR_A_KEY * keys.size()
        + batches.stream()
            .flatMap(each -> each.logged().parts().stream())
            .mapToLong(part -> ((Payload.InlinePayload) part).bytes().length)
            .sum();
  }

  private static OptionalLong difference(long before, long after) {
    return before == LoggedBatch.UNKNOWN_DIGEST || after == LoggedBatch.UNKNOWN_DIGEST
        ? OptionalLong.empty()
        : OptionalLong.of(after - before);
  }
}
