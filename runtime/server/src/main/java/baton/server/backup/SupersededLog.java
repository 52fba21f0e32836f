package baton.server.backup;

import baton.engine.cluster.control.ControlLogState;
import baton.engine.cluster.control.ControlRecord;
import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.control.Timeline;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.port.LogUnavailable;
import baton.engine.cluster.port.Streams;
import baton.server.archive.LogHead;
import baton.server.archive.LogReader;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Decides whether a restore has taken the place of a log, so that this may be deleted. Nothing
 * tells such a restore from a copy for staging, so an operator must also have named the log. Every
 * method blocks, and may throw {@link LogUnavailable}.
 *
 * @param current the log of the restored cluster
 * @param timeout for each read
 */
public record SupersededLog(Log old, Log current, Duration timeout) {
  /**
   * Empty if it may go. This ends with a wait for signs of life, so delete it at once.
   *
   * @param discardsLaterRequests whether it may have requests that the restore left out
   * @param silence for how long no worker may answer in it
   */
  public Optional<String> whyItMustStay(boolean discardsLaterRequests, Duration silence)
      throws InterruptedException {
    Optional<String> reason = whyNotSuperseded(discardsLaterRequests);
    if (reason.isPresent()) {
      return reason;
    } else if (showsLifeWithin(silence)) {
      return Optional.of("a worker still uses it");
    }
    return whyNotSuperseded(discardsLaterRequests); // A request may have come before the probe.
  }

  private Optional<String> whyNotSuperseded(boolean discardsLaterRequests) {
    LogHead before = new LogReader(old, timeout).head();
    LogHead after = new LogReader(current, timeout).head();
    long restoreMicros = restoreMicros(after.snapshot());
    if (before.snapshot().fingerprintKey() != after.snapshot().fingerprintKey()
        || restoreMicros <= restoreMicros(before.snapshot())) {
      return Optional.of("the cluster in --topic is no later restore of the one in it");
    } else if (ControlLogState.read(current).leader().isEmpty()) {
      return Optional.of("no worker has yet served the restored cluster");
    } else if (hasAllOf(before, after.timeline())) {
      return Optional.empty();
    }
    List<Timeline.Gap> restores = restoresSince(before.timeline(), after.timeline());
    if (restores.isEmpty()) {
      return Optional.of(
          "the cluster in --topic was not restored from it, but from one that came before both");
    } else if (lastMillis(before)
        > Math.min(restoreMicros, restores.getFirst().endPosition()) / 1_000) {
      return Optional.of("it has served since the restore, so that made only a copy");
    }
    return discardsLaterRequests
        ? Optional.empty()
        : Optional.of(
            "it goes on to position %d, beyond what was restored. To give that up, add --discard"
                .formatted(before.nextPosition() - 1));
  }

  /**
   * The restores that lead from one history to the other, oldest first. Each leaves a gap that ends
   * at its time, and later restores hand that on. So this is empty if the two are siblings.
   */
  private static List<Timeline.Gap> restoresSince(Timeline earlier, Timeline later) {
    List<Timeline.Gap> gaps = later.gaps();
    if (earlier.gaps().isEmpty()) {
      return gaps;
    }
    int own = gaps.indexOf(earlier.gaps().getLast());
    return own < 0 ? List.of() : gaps.subList(own + 1, gaps.size());
  }

  private static boolean hasAllOf(LogHead before, Timeline restored) {
    long end = before.nextPosition();
    return restored.gaps().stream().anyMatch(gap -> end <= gap.firstPosition())
        && !restored.isAbandonedEnd(end)
        && restored.epochBefore(end).equals(before.timeline().epochBefore(end));
  }

  private static long lastMillis(LogHead head) {
    return Stream.concat(head.batches().stream(), head.unsettled().stream())
        .mapToLong(logged -> logged.batch().timeMillis())
        .reduce(head.snapshot().timeMillis(), Math::max);
  }

  private static long restoreMicros(Snapshot snapshot) {
    return Snapshot.restoreMicros(snapshot.clusterId(), snapshot.fingerprintKey());
  }

  /** A leader answers a probe within a second, and any other worker soon claims its place. */
  private boolean showsLifeWithin(Duration silence) throws InterruptedException {
    long probe = new ControlRecord.LeaderProbe().appendTo(old);
    Thread.sleep(silence);
    old.confirmEnd(Streams.CONTROL);
    return !old.readFrom(Streams.CONTROL, probe + 1).isEmpty();
  }
}
