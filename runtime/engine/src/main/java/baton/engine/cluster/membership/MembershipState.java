package baton.engine.cluster.membership;

import baton.engine.cluster.control.ControlLogState;
import baton.engine.cluster.control.Roster;
import baton.engine.cluster.layout.BroadcastTree;
import baton.engine.cluster.port.ClusterMember;
import baton.engine.cluster.port.LifecycleEvent;
import baton.engine.cluster.support.WorkerClock;
import baton.engine.cluster.wire.SilenceLimit;
import java.util.List;
import java.util.Optional;

/**
 * What a worker remembers about its membership across generations: the latest generation that it
 * knows, so that it never goes back to an older one, and how often it has dropped out lately, so
 * that it backs off before it joins again.
 */
public final class MembershipState {
  private static final long FORGIVEN_AFTER_MILLIS = 30_000;
  private static final long FIRST_PENALTY_MILLIS = 1_000;
  private static final int MAX_DOUBLINGS = 4;

  /**
   * The first wait of a worker that was dismissed as slow. It is longer, since only another try as
   * a member shows whether it has recovered, and that may slow everyone again.
   */
  private static final long FIRST_SLOW_PENALTY_MILLIS = 20_000;

  static final long MAX_SLOW_PENALTY_MILLIS = 900_000;

  /** A starved worker may keep up for as long as the load is light, or its own share is small. */
  static final long SLOWNESS_FORGIVEN_AFTER_MILLIS = 300_000;

  private static final long FIRST_PROBATION_MILLIS = 10_000;

  /** A dismissal rests on seconds of evidence, so it counts as this many exits more. */
  private static final int SURE_EXIT_WEIGHT = 2;

  private static final int MAX_QUADRUPLINGS = 4;

  /**
   * A leader probe that was seen in the log at that time, with nothing committed after that offset.
   */
  record SeenLeaderProbe(long lastCommitted, long seenAt) {}

  private final ClusterMember self;
  private final WorkerClock clock;
  private final Dismissals dismissals;
  private final Dismissals handovers;
  private final Rests rests;
  private final BrokenLinks brokenLinks;
  private final JoinBans joinBans;
  private final SilenceLimit silenceLimit = new SilenceLimit();
  private long latestKnown = ControlLogState.NO_GENERATION;
  private long latestUsed = ControlLogState.NO_GENERATION;
  private long admittedAt;
  private long exitedAt;
  private int recentExits;
  private int recentSlowExits;
  private LifecycleEvent dismissal;
  private ClusterMember lastLeader;
  private SeenLeaderProbe leaderProbe;
  private boolean hasLedInVain;
  private boolean hasFailedAsLeader;
  private boolean hasServed;
  private boolean hasAcceptedLog;

  public MembershipState(ClusterMember self, WorkerClock clock) {
    this.self = self;
    this.clock = clock;
    dismissals = new Dismissals(clock);
    handovers = new Dismissals(clock);
    rests = new Rests(self, clock, dismissals, silenceLimit::hasLatelyBeenBusy);
    brokenLinks = new BrokenLinks(clock);
    joinBans = new JoinBans(clock);
  }

  public Dismissals dismissals() {
    return dismissals;
  }

  /** The leaders that have lost only the lead. */
  public Dismissals handovers() {
    return handovers;
  }

  /** Call it for each generation that this worker enters. */
  public void noteLeaderOf(Roster roster) {
    if (lastLeader != null && roster.indexOf(lastLeader) > BroadcastTree.LEADER) {
      handovers.add(List.of(lastLeader));
    }
    lastLeader = roster.member(BroadcastTree.LEADER);
  }

  public Rests rests() {
    return rests;
  }

  BrokenLinks brokenLinks() {
    return brokenLinks;
  }

  public JoinBans joinBans() {
    return joinBans;
  }

  public SilenceLimit silenceLimit() {
    return silenceLimit;
  }

  /** Whether that worker was dismissed as slow, and the cluster has lately been busy. */
  public boolean isReturnToABusyCluster(ClusterMember joiner) {
    return dismissals.isAway(joiner) && silenceLimit.hasLatelyBeenBusy();
  }

  public void heardOf(long generation) {
    latestKnown = Math.max(latestKnown, generation);
  }

  /** Whether no later generation is known, and this worker has had no part in that one yet. */
  public boolean isNew(long generation) {
    return generation >= latestKnown && generation > latestUsed;
  }

  boolean mayLead(ControlLogState logState) {
    return logState.isFreshlyClaimedBy(self) && isNew(logState.generation());
  }

  /** This worker now leads or has entered that generation. */
  public void use(long generation) {
    heardOf(generation);
    latestUsed = generation;
  }

  void logAccepted() {
    hasAcceptedLog = true;
  }

  /** Whether this process has found its disk to agree with the log. Until then it joins nothing. */
  public boolean hasAcceptedLog() {
    return hasAcceptedLog;
  }

  public void served() {
    hasServed = true;
    hasLedInVain = false;
    hasFailedAsLeader = false;
  }

  /** Whether this process ever has. */
  public boolean hasServed() {
    return hasServed;
  }

  public void admitted() {
    admittedAt = clock.now();
    if (wasDismissed() && recentSlowExits > 0 && admittedAt - exitedAt < penaltyMillis()) {
      recentSlowExits--; // A new leader called it back early, so this return does not add to its
      // back-off.
    }
    dismissal = null;
  }

  /** This worker was a member, and is one no more. */
  public void exited() {
    exitedAt = clock.now();
    if (clock.now() - admittedAt >= FORGIVEN_AFTER_MILLIS) {
      recentExits = 0;
    }
    if (clock.now() - admittedAt >= SLOWNESS_FORGIVEN_AFTER_MILLIS) {
      recentSlowExits = 0;
    }
    recentExits++;
    recentSlowExits += dismissal == LifecycleEvent.DISMISSED_AS_SLOW ? 1 : 0;
  }

  void dismissed(LifecycleEvent why) {
    dismissal = why;
  }

  /** Whether it is out because the leader said so, and the others are carrying on. */
  boolean wasDismissed() {
    return dismissal != null;
  }

  /**
   * It won a claim, and gave up before it served. A claim is small and a roster is not, so a bad
   * path may let only claims through.
   */
  public void ledInVain() {
    hasFailedAsLeader |= hasLedInVain;
    hasLedInVain = true;
  }

  /** Its links kept breaking. Only another try shows whether they still do, as with slowness. */
  void failedAsLeader() {
    hasFailedAsLeader = true;
    dismissed(LifecycleEvent.DISMISSED_AS_SLOW);
  }

  boolean hasFailedAsLeader() {
    return hasFailedAsLeader;
  }

  void probedLeader(ControlLogState logState) {
    if (leaderProbe == null || leaderProbe.lastCommitted != logState.lastCommitted()) {
      leaderProbe = new SeenLeaderProbe(logState.lastCommitted(), clock.now());
    }
  }

  /** The leader probe that it made as a member, which spares it another as an outsider. */
  Optional<SeenLeaderProbe> takeLeaderProbe() {
    Optional<SeenLeaderProbe> taken = Optional.ofNullable(leaderProbe);
    leaderProbe = null;
    return taken;
  }

  /**
   * How long it must wait before it joins again. The first exit may be a mere pause and is free.
   * The wait grows after that, since each exit and return pauses the cluster.
   */
  long penaltyMillis() {
    if (wasDismissed() && recentSlowExits > 0) {
      return slowPenaltyMillis(recentSlowExits);
    }
    return recentExits < 2 ? 0 : FIRST_PENALTY_MILLIS << Math.min(recentExits - 2, MAX_DOUBLINGS);
  }

  /**
   * For this long after leaving, it may join only if its pings are prompt. The condition expires,
   * since some networks are never prompt.
   */
  long probationMillis() {
    int earlierExits = recentExits - 1 + (wasDismissed() ? SURE_EXIT_WEIGHT : 0);
    return recentExits == 0 ? 0 : quadrupled(FIRST_PROBATION_MILLIS, earlierExits);
  }

  /** The wait of a worker that has lately been slow so many times. */
  static long slowPenaltyMillis(int count) {
    return Math.min(quadrupled(FIRST_SLOW_PENALTY_MILLIS, count - 1), MAX_SLOW_PENALTY_MILLIS);
  }

  private static long quadrupled(long millis, int times) {
    return millis << (2 * Math.min(times, MAX_QUADRUPLINGS));
  }
}
