package baton.engine.cluster.health;

import baton.engine.cluster.layout.BroadcastTree;
import baton.engine.cluster.membership.Dismissals;
import baton.engine.cluster.port.LifecycleEvent;
import baton.engine.cluster.settings.MembershipSettings;
import baton.engine.cluster.support.Periodic;
import baton.engine.cluster.support.Telemetry;
import baton.engine.cluster.support.Timeouts;
import baton.engine.cluster.support.WorkerClock;
import baton.engine.cluster.wire.HealthReport;
import baton.engine.cluster.wire.MemberChannel;
import baton.engine.cluster.wire.Message;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;

/**
 * Runs on the leader, and removes from the generation the members that are far slower than the
 * median or that alone cannot reach the log, since requests wait for their objects. Trouble that
 * all members share removes nobody.
 */
public final class StragglerDetector {
  /** Work that has waited this long may be waiting for a worker that cannot reach the log. */
  private static final long STALL_MILLIS = 400;

  /** Longer than one call to a log node that has just died takes to fail. */
  private static final long CUT_OFF_MILLIS = 2_500;

  private static final int MAX_DISMISSED_DIVISOR = 4;

  /**
   * A slow worker stays for at most this many windows because it has the only copy of something.
   */
  private static final int MAX_SPARED_WINDOWS = 60;

  private final WorkerClock clock;
  private final Telemetry telemetry;
  private final MemberChannel channel;
  private final Dismissals dismissals;
  private final StandbyCoverage coverage;
  private final StalledMembers stalledMembers;
  private final Periodic turn;
  private final Periodic probeTurn;
  private final Periodic stallTurn;
  private final long periodMillis;
  private final int[] judgedWindows;

  /** By signal and worker, for how many windows in a row it has shown. */
  private final int[][] streaks;

  private long waitingAtPosition;
  private long waitingSince;
  private boolean hasDismissed;

  public StragglerDetector(
      MembershipSettings settings,
      WorkerClock clock,
      Telemetry telemetry,
      MemberChannel channel,
      Dismissals dismissals,
      StandbyCoverage coverage) {
    this.clock = clock;
    this.telemetry = telemetry;
    this.channel = channel;
    this.dismissals = dismissals;
    this.coverage = coverage;
    int workerCount = channel.roster().size();
    stalledMembers = new StalledMembers(settings, clock, workerCount);
    turn = new Periodic(clock);
    probeTurn = new Periodic(clock);
    stallTurn = new Periodic(clock);
    periodMillis = Timeouts.of(settings, workerCount).healthUpdateMillis();
    judgedWindows = new int[workerCount];
    streaks = new int[SlownessSignal.values().length][workerCount];
    waitingSince = clock.now();
  }

  /** {@code isWaiting}: for a restore, or for a batch to become durable beyond that position. */
  public void noteBatches(boolean isWaiting, long durablePosition) {
    if (!isWaiting || durablePosition != waitingAtPosition) {
      waitingAtPosition = durablePosition;
      waitingSince = clock.now();
    }
  }

  /** If every member has stalled, they go only to make way for a worker that is asking to join. */
  public void dismissStalled(HealthMonitor monitor, boolean hasPendingJoins) {
    if (hasDismissed || !stallTurn.isDue(periodMillis)) {
      return;
    }
    List<HealthReport> all = monitor.subtree();
    StalledMembers.halfWay(all).forEach(coverage::askAbout);
    int memberCount = channel.roster().size();
    List<Integer> stalled = stalledMembers.among(all, coverage::hasOnlyCopy);
    if (!stalled.isEmpty() && (stalled.size() < memberCount || hasPendingJoins)) {
      for (int worker : stalled) {
        telemetry.count("straggler_stalled", 1);
        telemetry.notice(
            LifecycleEvent.FOUND_STRAGGLER,
            channel.roster().member(worker).name()
                + ", whose disk or load of the code makes no progress");
      }
      announce(stalled, LifecycleEvent.DISMISSED_AS_SLOW);
    }
  }

  /**
   * Small batches are logged by the leader alone, so a member that cannot reach the log may show
   * only by making a snapshot late. While a replay advances, nobody counts as held up.
   */
  public void tick(HealthMonitor monitor, boolean isSnapshotLate, boolean isReplayAdvancing) {
    if (channel.roster().size() == 1 || hasDismissed) {
      return;
    }
    List<HealthReport> all = monitor.subtree();
    if (isSnapshotLate
        || clock.now() - waitingSince >= STALL_MILLIS
        || all.stream().anyMatch(each -> each.reachability().isTroubled())) {
      if (probeTurn.isDue(periodMillis)) {
        channel.send(BroadcastTree.LEADER, new Message.ProbeLog());
      }
      dismiss(cutOff(all), LifecycleEvent.DISMISSED_AS_CUT_OFF);
    }
    if (isReplayAdvancing) {
      Arrays.fill(streaks[SlownessSignal.HELD_UP.ordinal()], 0);
    }
    if (turn.isDue(periodMillis)) {
      dismiss(slow(all), LifecycleEvent.DISMISSED_AS_SLOW);
    }
  }

  /**
   * The members that cannot reach the log while another can. Reports lag a little, so those that
   * are near the limit are removed together with the first to reach it.
   */
  private List<Integer> cutOff(List<HealthReport> all) {
    boolean isDue =
        all.stream().anyMatch(each -> each.reachability().reachedMillis() >= CUT_OFF_MILLIS)
            && all.stream()
                .anyMatch(each -> each.reachability().unreachedMillis() >= CUT_OFF_MILLIS);
    return all.stream()
        .filter(each -> isDue && each.reachability().unreachedMillis() >= CUT_OFF_MILLIS / 2)
        .map(HealthReport::worker)
        .toList();
  }

  private List<Integer> slow(List<HealthReport> all) {
    List<HealthReport> measured = all.stream().filter(each -> each.speed().window() > 0).toList();
    if (measured.isEmpty()) {
      return List.of();
    }
    Set<Integer> slow = new TreeSet<>();
    for (SlownessSignal signal : SlownessSignal.values()) {
      for (int worker : examine(measured, signal)) {
        boolean isSpared =
            coverage.hasOnlyCopy(worker) && streaks[signal.ordinal()][worker] < MAX_SPARED_WINDOWS;
        boolean isAllowed = !isSpared && dismissals.allows(channel.roster().member(worker));
        telemetry.count(isAllowed ? signal.counter() : "slow_dismissals_put_off", 1);
        if (isAllowed) {
          slow.add(worker);
          explain(measured, signal, worker);
        }
      }
    }
    measured.forEach(each -> judgedWindows[each.worker()] = each.speed().window());
    return slow.stream()
        .limit(Math.ceilDiv(channel.roster().size(), MAX_DISMISSED_DIVISOR))
        .toList();
  }

  /**
   * Once some worker has shown the signal for enough windows, returns it with those that are only
   * one window short.
   */
  private List<Integer> examine(List<HealthReport> measured, SlownessSignal signal) {
    double median = medianOf(measured, signal);
    int[] streak = streaks[signal.ordinal()];
    for (HealthReport each : measured) {
      if (each.speed().window() > judgedWindows[each.worker()]) {
        boolean shows =
            signal.matters(each.speed()) && signal.slowness(each.speed()) > signal.factor * median;
        streak[each.worker()] = shows ? streak[each.worker()] + 1 : 0;
        if (shows) {
          coverage.askAbout(each.worker());
        }
      }
    }
    boolean isDue = measured.stream().anyMatch(each -> streak[each.worker()] >= signal.windowCount);
    return measured.stream()
        .map(HealthReport::worker)
        .filter(worker -> isDue && streak[worker] >= signal.windowCount - 1)
        .toList();
  }

  private static double medianOf(List<HealthReport> measured, SlownessSignal signal) {
    double[] sorted =
        measured.stream().mapToDouble(each -> signal.slowness(each.speed())).sorted().toArray();
    return sorted[(sorted.length - 1) / 2];
  }

  private void explain(List<HealthReport> measured, SlownessSignal signal, int worker) {
    HealthReport report =
        measured.stream().filter(each -> each.worker() == worker).findFirst().orElseThrow();
    telemetry.notice(
        LifecycleEvent.FOUND_STRAGGLER,
        String.format(
            Locale.ROOT,
            "%s, by %s: %.1f, where the median is %.1f",
            channel.roster().member(worker).name(),
            signal.name().toLowerCase(Locale.ROOT),
            signal.slowness(report.speed()),
            medianOf(measured, signal)));
  }

  private void dismiss(List<Integer> workers, LifecycleEvent why) {
    if (!workers.isEmpty() && workers.size() < channel.roster().size() && !hasDismissed) {
      announce(workers, why);
    }
  }

  private void announce(List<Integer> workers, LifecycleEvent why) {
    hasDismissed = true;
    channel.send(BroadcastTree.LEADER, new Message.Dismiss(workers, why));
  }
}
