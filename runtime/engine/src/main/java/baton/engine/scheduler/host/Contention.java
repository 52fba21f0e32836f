package baton.engine.scheduler.host;

import baton.engine.batch.HotKey;
import baton.engine.batch.Submission;
import baton.engine.scheduler.common.ActorContext;
import baton.engine.waits.HostWait;
import baton.steps.program.Program;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Tells operators which of a host's objects are the hottest, and which workflows it has struck. No
 * decision depends on it. Only the host's thread may use it, except for {@link #report}.
 */
public final class Contention {
  /**
   * @param hottestKeys with their uses in the latest period, the most used first
   * @param deferralsByWorkflow the runs that had no effect, in this generation
   * @param longestDeferralNanos from a request's first strike to its end
   */
  public record Report(
      List<HotKey> hottestKeys,
      Map<String, Long> deferralsByWorkflow,
      int mostAttempts,
      long longestDeferralNanos) {}

  private static final int HOTTEST_COUNT = 6;
  private static final long PERIOD_NANOS = 1_000_000_000;

  private final Program program;
  private final Map<String, Long> deferralsByWorkflow = new HashMap<>();

  /** The objects that have been used most in this period, and more than once. */
  private final List<HostedSlot> hottest = new ArrayList<>();

  /** An object is among the hottest, or joins them, once it has more uses than this. */
  private int thresholdUses = 1;

  private int period = 1;
  private long periodEndNanos = ActorContext.NEVER;
  private boolean hasNews;

  // Of the last heavy request that has finished.
  private String heavyWorkflow = "";
  private long heavyEndNanos = Long.MIN_VALUE;

  private HostedSlot lastNamed;
  private String lastName;

  private int mostAttempts;
  private long longestDeferralNanos;
  private volatile Report report = new Report(List.of(), Map.of(), 0, 0);

  Contention(Program program) {
    this.program = program;
  }

  /** Any thread may call it. It is up to a period old. */
  public Report report() {
    return report;
  }

  /** Notes that a request which used that resident has finished. */
  void used(HostedSlot slot) {
    slot.periodUses = slot.usePeriod == period ? slot.periodUses + 1 : 1;
    slot.usePeriod = period;
    if (slot.periodUses > thresholdUses && isEntity(slot) && !hottest.contains(slot)) {
      hasNews = true;
      hottest.add(slot);
      if (hottest.size() > HOTTEST_COUNT) {
        sortHottest();
        hottest.removeLast();
        thresholdUses = hottest.getLast().periodUses;
      }
    }
  }

  /** Notes a run of that request, which is its last unless it was struck. */
  void ran(Parcel parcel, boolean isStruck, long nowNanos) {
    if (++parcel.attemptCount == 1) {
      parcel.firstAttemptNanos = nowNanos;
    }
    if (isStruck && parcel.join.submission() instanceof Submission.Call call) {
      hasNews = true;
      deferralsByWorkflow.merge(program.workflowOf(call.call()), 1L, Long::sum);
    } else if (!isStruck && parcel.attemptCount > 1) {
      hasNews = true;
      mostAttempts = Math.max(mostAttempts, parcel.attemptCount);
      longestDeferralNanos = Math.max(longestDeferralNanos, nowNanos - parcel.firstAttemptNanos);
    }
  }

  /** Notes that the request begins to wait for the objects that it lacks. */
  void waits(Parcel parcel) {
    for (ObjectPin pin : parcel.pins.subList(parcel.firstMissingIndex(), parcel.pins.size())) {
      if (!pin.isServed() && isEntity(pin.slot)) {
        parcel.awaitedObject = pin.slot;
        return;
      }
    }
  }

  /** Returns null unless the request, which has finished, was heavy or waited long. */
  HostWait waitOf(Parcel parcel, boolean isHeavy, long nowNanos) {
    long millis = Math.max(0, nowNanos - parcel.arrivedNanos) / 1_000_000;
    if (millis < HostWait.MIN_MILLIS && !isHeavy) {
      return null;
    }
    String behind = workflowOf(parcel.awaitedRequest);
    if (isHeavy) {
      behind = behind.isEmpty() && heavyEndNanos >= parcel.arrivedNanos ? heavyWorkflow : behind;
      heavyWorkflow = workflowOf(parcel.join.submission());
      heavyEndNanos = nowNanos;
    }
    HostedSlot object = parcel.awaitedObject != null ? parcel.awaitedObject : parcel.anchor;
    return new HostWait(
        millis,
        parcel.attemptCount,
        isHeavy,
        object == null || !isEntity(object) ? "" : nameOf(object),
        behind);
  }

  /** All the requests of a long queue have waited for one object. */
  private String nameOf(HostedSlot object) {
    if (object != lastNamed) {
      lastNamed = object;
      lastName = object.type.name() + "/" + object.key;
    }
    return lastName;
  }

  /** The record of a request ID has no class. */
  private static boolean isEntity(HostedSlot slot) {
    return !slot.type.name().isEmpty();
  }

  private String workflowOf(Submission submission) {
    return submission instanceof Submission.Call call ? program.workflowOf(call.call()) : "";
  }

  /** Makes a report if a period has ended, and returns when to be called again at the latest. */
  long advance(long nowNanos) {
    if (nowNanos >= periodEndNanos) {
      sortHottest();
      report =
          new Report(
              hottest.stream()
                  .map(slot -> new HotKey(slot.type.name() + "/" + slot.key, slot.periodUses))
                  .toList(),
              Map.copyOf(deferralsByWorkflow),
              mostAttempts,
              longestDeferralNanos);
      hasNews = !hottest.isEmpty(); // The next report must withdraw them, even if nothing runs.
      hottest.clear();
      thresholdUses = 1;
      period++;
      periodEndNanos = ActorContext.NEVER;
    }
    if (hasNews && periodEndNanos == ActorContext.NEVER) {
      periodEndNanos = nowNanos + PERIOD_NANOS;
    }
    return periodEndNanos;
  }

  private void sortHottest() {
    hottest.sort(Comparator.comparingInt(slot -> -slot.periodUses));
  }
}
