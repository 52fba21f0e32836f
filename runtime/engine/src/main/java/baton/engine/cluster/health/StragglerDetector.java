package baton.engine.cluster.health;

import baton.engine.cluster.control.Roster;
import baton.engine.cluster.health.SlownessComparison.Finding;
import baton.engine.cluster.layout.BroadcastTree;
import baton.engine.cluster.layout.PlacementPlanner;
import baton.engine.cluster.membership.Dismissals;
import baton.engine.cluster.membership.Reconfigurator;
import baton.engine.cluster.port.ClusterVersion;
import baton.engine.cluster.port.LifecycleEvent;
import baton.engine.cluster.settings.MembershipSettings;
import baton.engine.cluster.support.Periodic;
import baton.engine.cluster.support.Telemetry;
import baton.engine.cluster.support.Timeouts;
import baton.engine.cluster.support.WorkerClock;
import baton.engine.cluster.wire.HealthReport;
import baton.engine.cluster.wire.MemberChannel;
import baton.engine.cluster.wire.Message;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;

/**
 * Runs on the leader, and finds the members that hold the others up. One that is far slower than
 * the median sheds its work by a planned change, and gets work back when it is well. It is
 * dismissed only if that change stalls. So is one that alone cannot reach the log, or whose disk
 * makes no progress. A slow leader of a grid only hands the lead on. Trouble that all members share
 * costs nobody its work.
 */
public final class StragglerDetector {
  /** Work that has waited this long may be waiting for a worker that cannot reach the log. */
  private static final long STALL_MILLIS = 400;

  /** Longer than one call to a log node that has just died takes to fail. */
  private static final long CUT_OFF_MILLIS = 2_500;

  private static final int MAX_FOUND_DIVISOR = 4;
  private static final int WINDOWS_TO_RECOVER = 5;

  /**
   * Times {@code slownessMillis}, how long a slow member may wait for its standbys to be filled.
   */
  private static final int MAX_WARM_UP_FACTOR = 6;

  private final WorkerClock clock;
  private final Telemetry telemetry;
  private final MemberChannel channel;
  private final Dismissals dismissals;
  private final Dismissals handovers;
  private final StandbyCoverage coverage;
  private final Reconfigurator reconfigurator;
  private final StalledMembers stalledMembers;
  private final SlownessComparison comparison;
  private final WaitAccounts accounts;
  private final WaitAccounts leaderAccounts;
  private final BooleanSupplier isClusterBusy;
  private final Periodic turn;
  private final Periodic probeTurn;
  private final Periodic stallTurn;
  private final long periodMillis;
  private final long slownessMillis;
  private List<Integer> slow = List.of();
  private long foundAt;
  private long warmingUpAt;
  private long waitingAtPosition;
  private long waitingSince;
  private boolean hasDismissed;

  public StragglerDetector(
      MembershipSettings settings,
      WorkerClock clock,
      Telemetry telemetry,
      MemberChannel channel,
      Dismissals dismissals,
      Dismissals handovers,
      BooleanSupplier isClusterBusy,
      StandbyCoverage coverage,
      Reconfigurator reconfigurator) {
    this.reconfigurator = reconfigurator;
    this.clock = clock;
    this.telemetry = telemetry;
    this.channel = channel;
    this.dismissals = dismissals;
    this.handovers = handovers;
    this.coverage = coverage;
    int workerCount = channel.roster().size();
    stalledMembers = new StalledMembers(settings, clock, workerCount);
    turn = new Periodic(clock);
    probeTurn = new Periodic(clock);
    stallTurn = new Periodic(clock);
    periodMillis = Timeouts.of(settings, workerCount).healthUpdateMillis();
    slownessMillis = settings.slownessMillis();
    comparison = new SlownessComparison(workerCount);
    accounts = new WaitAccounts(slownessMillis, clock.now());
    leaderAccounts = new WaitAccounts(slownessMillis, clock.now());
    this.isClusterBusy = isClusterBusy;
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
    if (!slow.isEmpty()) {
      dismissIfSheddingStalls();
    } else if (turn.isDue(periodMillis) || all.stream().anyMatch(SlownessSignal.PAUSED::matters)) {
      Map<Boolean, List<Finding>> byLead =
          comparison.examine(all, trustedSignals(isReplayAdvancing)).stream()
              .collect(
                  Collectors.partitioningBy(each -> each.signal() == SlownessSignal.SLOW_LEADER));
      if (leaderAccounts.areWorthAChange(byLead.get(true), clock.now())) {
        handLeadOn(byLead.get(true).getFirst(), all);
      }
      if (areWorthAChange(byLead.get(false))) {
        chooseAmong(byLead.get(false));
      }
      all.stream()
          .filter(each -> channel.roster().isResting(each.worker()))
          .forEach(this::judgeResting);
    }
  }

  /** The members that should shed their work. Once there are any, they stay the same. */
  public List<Integer> slowMembers() {
    return slow;
  }

  /** Removes those from the generation, for want of a better way. */
  public void dismissSlow() {
    dismiss(slow, LifecycleEvent.DISMISSED_AS_SLOW);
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

  /**
   * A replay gives one worker all the work, and its successor would only start again. A worker of
   * 0.3.1 reports no pauses, and beside it any other would look slow. A small cluster's leader is
   * also a host, and so may be merely busy.
   */
  private Set<SlownessSignal> trustedSignals(boolean isReplayAdvancing) {
    Set<SlownessSignal> signals = EnumSet.allOf(SlownessSignal.class);
    if (isReplayAdvancing) {
      signals.remove(SlownessSignal.HELD_UP);
    }
    if (isReplayAdvancing || channel.roster().version() < ClusterVersion.V0_4_0) {
      signals.remove(SlownessSignal.PAUSED);
    }
    if (isReplayAdvancing
        || channel.roster().version() < ClusterVersion.V0_4_1
        || channel.tree().isFlat()) {
      signals.remove(SlownessSignal.SLOW_LEADER);
    }
    return signals;
  }

  /**
   * A change is brief in a small cluster. In a quiet one it holds few requests up, and a machine
   * that keeps stopping had better go before the load comes.
   */
  private boolean areWorthAChange(List<Finding> findings) {
    boolean pays = accounts.areWorthAChange(findings, clock.now());
    return pays
        || PlacementPlanner.allowsRest(channel.roster().size())
        || (!isClusterBusy.getAsBoolean()
            && findings.stream().anyMatch(each -> each.signal() == SlownessSignal.PAUSED));
  }

  /**
   * The quickest member changes places with the leader. That is none of the leader's neighbours,
   * whose places have more work than others.
   */
  private void handLeadOn(Finding finding, List<HealthReport> all) {
    Roster roster = channel.roster();
    if (!handovers.allows(roster.member(BroadcastTree.LEADER))
        || reconfigurator.readyPlan().isPresent()) {
      return;
    }
    List<Integer> neighbours = channel.tree().neighboursOf(BroadcastTree.LEADER);
    all.stream()
        .filter(each -> !neighbours.contains(each.worker()))
        .filter(each -> finding.signal().slowness(each) <= finding.median())
        .min(Comparator.comparingDouble(finding.signal()::slowness))
        .ifPresent(
            quickest -> {
              explain(finding);
              reconfigurator.handLeadTo(quickest.worker());
            });
  }

  private void chooseAmong(List<Finding> findings) {
    Roster roster = channel.roster();
    int maxCount = maxSheddingCount();
    Set<Integer> found = new TreeSet<>();
    for (Finding finding : findings) {
      if (roster.isResting(finding.worker()) || found.contains(finding.worker())) {
        continue;
      }
      boolean hasMoved = finding.signal() != SlownessSignal.PAUSED && isAnyRestingMemberWell();
      if (found.size() < maxCount
          && !hasMoved
          && dismissals.allows(roster.member(finding.worker()))) {
        found.add(finding.worker());
        explain(finding);
      } else {
        telemetry.count("slow_dismissals_put_off", 1);
      }
    }
    slow = List.copyOf(found);
    foundAt = clock.now();
  }

  private int maxSheddingCount() {
    Roster roster = channel.roster();
    return Math.min(
        Math.ceilDiv(roster.size(), MAX_FOUND_DIVISOR),
        PlacementPlanner.maxRestingOf(roster.size()) - roster.restingMembers().size());
  }

  /** Its trouble has then probably moved with its work, as all but a machine's pauses can. */
  private boolean isAnyRestingMemberWell() {
    Roster roster = channel.roster();
    return roster.restingMembers().stream()
        .anyMatch(each -> comparison.wellWindowsOf(roster.indexOf(each)) > 0);
  }

  private void judgeResting(HealthReport report) {
    int wellWindows = comparison.wellWindowsOf(report.worker());
    if (wellWindows >= WINDOWS_TO_RECOVER && report.hasRestedEnough()) {
      reconfigurator.recovered(report.worker());
    } else if (wellWindows == 0 && report.speed().window() >= WINDOWS_TO_RECOVER) {
      dismissals.stayedSlow(channel.roster().member(report.worker()));
    }
  }

  private void explain(Finding finding) {
    telemetry.count(finding.signal().counter(), 1);
    telemetry.notice(
        LifecycleEvent.FOUND_STRAGGLER,
        String.format(
            Locale.ROOT,
            "%s, by %s: %.1f, where the median is %.1f%s",
            channel.roster().member(finding.worker()).name(),
            finding.signal().name().toLowerCase(Locale.ROOT),
            finding.slowness(),
            finding.median(),
            costOf(finding)));
  }

  private String costOf(Finding finding) {
    return finding.addedMillis() == Double.MAX_VALUE
        ? ""
        : String.format(
            Locale.ROOT,
            "; it adds about %.0f ms to a request, and was first found %d s ago",
            finding.addedMillis(),
            accounts.openMillisOf(finding.worker()) / 1_000);
  }

  /**
   * The standbys may need long to finish their copies. Once they have, the change must be quick.
   */
  private void dismissIfSheddingStalls() {
    if (reconfigurator.isWarmingUp()) {
      warmingUpAt = clock.now();
    }
    if (clock.now() - Math.max(foundAt, warmingUpAt) >= slownessMillis / 2
        || clock.now() - foundAt >= MAX_WARM_UP_FACTOR * slownessMillis) {
      dismissSlow();
    }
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
