package baton.engine.replay;

import baton.engine.cluster.control.LoggedBatch;
import baton.engine.cluster.port.FatalException;
import baton.engine.cluster.scheduling.CutPoint;
import baton.engine.replay.BatchComparison.Difference;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Compares each replayed batch's digest with the logged one, and stops the process if a value may
 * differ, unless the operator has accepted that. Whatever it goes past, it reports.
 */
final class DigestCheck {
  private final List<LoggedBatch> batches;
  private final long startPosition;
  private final ReplayEnvironment environment;
  private final Predicate<LoggedBatch> isTakenAsLogged;
  private final Consumer<String> report;

  /** What has been replayed of the batches that are not checked yet, by their first positions. */
  private final Map<Long, BatchComparison> unchecked = new HashMap<>();

  private int checkedCount;
  private long digest;

  /** The last place where a snapshot was cut, or the replay stopped for one. */
  private long cutPosition;

  DigestCheck(
      CutPoint start,
      List<LoggedBatch> batches,
      ReplayEnvironment environment,
      Predicate<LoggedBatch> isTakenAsLogged,
      Consumer<String> report) {
    this.report = report;
    this.isTakenAsLogged = isTakenAsLogged;
    this.environment = environment;
    this.batches = batches;
    startPosition = start.position();
    cutPosition = startPosition;
    digest = start.digest();
  }

  /**
   * Takes the calls since the last time, which reach that position, and returns what they add to
   * the sum of digests. Throws {@link FatalException}.
   */
  long check(List<ReplayedCalls> replayed, long endPosition) {
    long added = replayed.stream().mapToLong(each -> each.comparison().digest()).sum();
    replayed.forEach(
        each -> unchecked.merge(each.batchPosition(), each.comparison(), BatchComparison::add));
    while (checkedCount < batches.size()
        && batches.get(checkedCount).endPosition() <= endPosition) {
      LoggedBatch logged = batches.get(checkedCount++);
      BatchComparison calls = unchecked.remove(logged.batch().firstPosition());
      digest += calls == null ? 0 : calls.digest();
      if (logged.digest() != digest && logged.digest() != LoggedBatch.UNKNOWN_DIGEST) {
        if (!isTakenAsLogged.test(logged)) {
          judge(logged, calls);
        }
        added += logged.digest() - digest;
        digest = logged.digest();
      }
    }
    return added;
  }

  void noteCut(long position) {
    cutPosition = position;
  }

  /** Returns if the replay may go on. The calls are null if the batch has none. */
  private void judge(LoggedBatch logged, BatchComparison calls) {
    long first = logged.batch().firstPosition();
    Difference difference =
        calls == null ? Difference.UNKNOWN : calls.difference(first >= startPosition);
    if (difference == Difference.UNCHECKABLE && environment.differsFrom(logged.batch())) {
      difference = Difference.UNKNOWN;
    }
    String where = "the batch of positions %d to %d".formatted(first, logged.endPosition() - 1);
    if (calls != null && first >= startPosition) {
      where += ", " + calls.suspects(difference);
    }
    if (difference.showsOtherValues() && logged.endPosition() > environment.acceptedEnd()) {
      throw stop(logged, where + ". " + meaningOf(difference));
    }
    report.accept("in %s. %s. Every request is kept".formatted(where, meaningOf(difference)));
  }

  private static String meaningOf(Difference difference) {
    return switch (difference) {
      case WORDING ->
          "Only the wording of a reply differs: an error's message, or a result's description";
      case REPLY -> "A reply differs, and the writes that were compared are the same";
      case WRITE -> "A write differs, and the replies are the same";
      case REPLY_AND_WRITE -> "Both a reply and a write differ";
      case UNCHECKABLE ->
          "It cannot be compared, since the digests of 0.4.0 depend on the process for such calls";
      case UNKNOWN -> "The log does not say whether a reply or a write differs";
    };
  }

  private FatalException stop(LoggedBatch logged, String where) {
    long first = logged.batch().firstPosition();
    long end = batches.getLast().endPosition();
    if (environment.differsFrom(logged.batch())) {
      where +=
          ". It first ran on JDK %s, and this worker has JDK %s"
              .formatted(logged.batch().environment(), environment.name());
    }
    String caveat =
        cutPosition > first
            ? " If the difference is before position %d, where the replay has cut a snapshot, first run `baton backup`, and `baton restore` into a new log."
                .formatted(cutPosition)
            : "";
    return new FatalException(
        ("Replaying the log up to position %d gave other results than the first run did. The first"
                + " difference is in %s. Baton stops rather than contradict its replies. If the JDK"
                + " or Baton has changed, start with the old one, which loses nothing.%s 0.2 cannot"
                + " read this log any more, so it needs a backup that it took itself. If data of 0.2"
                + " has moved between `baton dev` and a cluster, start once with -Dbaton.trace=true"
                + " (from dev) or -Dbaton.trace=false (from a cluster) in _JAVA_OPTIONS. Otherwise"
                + " start the workers with `--set acceptReplayBefore=%d`. That keeps every request,"
                + " but those at positions %d to %d then store and reply what they give now. The"
                + " output names each batch in which that differs.")
            .formatted(logged.endPosition(), where, caveat, end, first, end - 1));
  }
}
