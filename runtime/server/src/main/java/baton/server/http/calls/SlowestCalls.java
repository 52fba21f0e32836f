package baton.server.http.calls;

import baton.engine.waits.RequestTimes;
import baton.server.spans.CallStages;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** Keeps one call of each workflow for a minute, or until a slower one comes. For any thread. */
final class SlowestCalls {
  private static final long KEPT_NANOS = TimeUnit.MINUTES.toNanos(1);

  /** The ID of a read is empty. */
  record View(String workflow, String id, long ageMillis, CallStages stages) {}

  private record Kept(String id, long arrivedNanos, RequestTimes times, long repliedNanos) {
    boolean yieldsTo(long latencyNanos, long nowNanos) {
      return latencyNanos > times.committedNanos() - arrivedNanos || hasExpired(nowNanos);
    }

    boolean hasExpired(long nowNanos) {
      return nowNanos - repliedNanos > KEPT_NANOS;
    }

    View view(String workflow, long nowNanos) {
      return new View(
          workflow,
          id,
          (nowNanos - repliedNanos) / 1_000_000,
          CallStages.of(arrivedNanos, times, repliedNanos));
    }
  }

  /** Only deployed workflows get in, so clients cannot make it grow. */
  private final Map<String, Kept> byWorkflow = new ConcurrentHashMap<>();

  void offer(String workflow, String id, long arrivedNanos, RequestTimes times, long nowNanos) {
    long latencyNanos = times.committedNanos() - arrivedNanos;
    // Nearly every call is quicker than the one that is kept, and so takes no lock.
    if (!(byWorkflow.get(workflow) instanceof Kept kept) || kept.yieldsTo(latencyNanos, nowNanos)) {
      byWorkflow.merge(
          workflow,
          new Kept(id, arrivedNanos, times, nowNanos),
          (old, next) -> old.yieldsTo(latencyNanos, nowNanos) ? next : old);
    }
  }

  List<View> list(long nowNanos) {
    return byWorkflow.entrySet().stream()
        .filter(each -> !each.getValue().hasExpired(nowNanos))
        .map(each -> each.getValue().view(each.getKey(), nowNanos))
        .sorted(Comparator.comparing(View::workflow))
        .toList();
  }
}
