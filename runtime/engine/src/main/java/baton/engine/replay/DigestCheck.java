package baton.engine.replay;

import baton.engine.cluster.control.LoggedBatch;
import baton.engine.cluster.port.FatalException;
import baton.engine.cluster.scheduling.CutPoint;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Compares each replayed batch's digest with the logged one, and stops the process if they differ.
 */
public final class DigestCheck {
  private final List<LoggedBatch> batches;
  private final long startPosition;
  private final ReplayEnvironment environment;
  private final Predicate<LoggedBatch> isTakenAsLogged;

  /** What has been replayed of the batches that are not checked yet, by their first positions. */
  private final Map<Long, ReplayedCalls> unchecked = new HashMap<>();

  private int checkedCount;
  private long digest;

  /** The last place where a snapshot was cut, or the replay stopped for one. */
  private long cutPosition;

  public DigestCheck(
      CutPoint start,
      List<LoggedBatch> batches,
      ReplayEnvironment environment,
      Predicate<LoggedBatch> isTakenAsLogged) {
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
  public long check(List<ReplayedCalls> replayed, long endPosition) {
    long added = replayed.stream().mapToLong(ReplayedCalls::digest).sum();
    replayed.forEach(each -> unchecked.merge(each.batchPosition(), each, ReplayedCalls::plus));
    while (checkedCount < batches.size()
        && batches.get(checkedCount).endPosition() <= endPosition) {
      LoggedBatch logged = batches.get(checkedCount++);
      ReplayedCalls calls = unchecked.remove(logged.batch().firstPosition());
      digest += calls == null ? 0 : calls.digest();
      if (logged.digest() != digest && logged.digest() != LoggedBatch.UNKNOWN_DIGEST) {
        if (!isTakenAsLogged.test(logged)) {
          throw difference(logged, calls);
        }
        added += logged.digest() - digest;
        digest = logged.digest();
      }
    }
    return added;
  }

  public void noteCut(long position) {
    cutPosition = position;
  }

  /** The log has one digest for a whole batch, so only a request that was alone can be named. */
  private FatalException difference(LoggedBatch logged, ReplayedCalls calls) {
    long first = logged.batch().firstPosition();
    String where =
        "The first difference is in the batch of positions %d to %d"
            .formatted(first, logged.endPosition() - 1);
    if (calls != null && first >= startPosition) {
      where +=
          calls.callCount() == 1
              ? ", in the request " + calls.firstRequestId()
              : ", among %d requests from %s on"
                  .formatted(calls.callCount(), calls.firstRequestId());
    }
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
    String lastResort =
        first == 0
            ? "start on an empty log"
            : "run `baton backup`, and `baton restore --to-position %d` into a new log"
                .formatted(first - 1);
    return new FatalException(
        ("Replaying the log up to position %d gave other results than the first run did. %s."
                + " Baton stops rather than contradict its replies. If the JDK or Baton has changed,"
                + " start with the old one, which loses nothing.%s 0.2 cannot read this log any"
                + " more, so it needs a backup that it took itself. If data of 0.2 has moved between"
                + " `baton dev` and a cluster, start once with -Dbaton.trace=true (from dev) or"
                + " -Dbaton.trace=false (from a cluster) in _JAVA_OPTIONS. Otherwise %s, which gives up the"
                + " acknowledged requests at positions %d to %d.")
            .formatted(
                logged.endPosition(),
                where,
                caveat,
                lastResort,
                first,
                batches.getLast().endPosition() - 1));
  }
}
