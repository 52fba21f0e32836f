package baton.engine.cluster.health;

import baton.engine.cluster.layout.BroadcastTree;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.port.Platform;
import baton.engine.cluster.port.ThreadTimes;
import baton.engine.cluster.settings.MembershipSettings;
import baton.engine.cluster.support.ClusterClock;
import baton.engine.cluster.support.Jobs;
import baton.engine.cluster.support.Periodic;
import baton.engine.cluster.support.Timeouts;
import baton.engine.cluster.support.WorkerClock;
import baton.engine.cluster.wire.HealthReport;
import baton.engine.cluster.wire.MemberChannel;
import baton.engine.cluster.wire.PeerMessage;
import baton.engine.cluster.wire.PeerSender;
import baton.engine.cluster.wire.RoundTrips;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Measures how promptly this member runs and whether it can reach the log. It periodically sends
 * that to its parent in the tree, with the latest reports from the members below it, so that the
 * leader can compare them all. It never waits for a report.
 */
public final class HealthMonitor {
  static final int WINDOWS_IN_SLOWNESS = 10;

  private final MembershipSettings settings;
  private final WorkerClock clock;
  private final ClusterClock clusterClock;
  private final Platform platform;
  private final PeerSender peerSender;
  private final MemberChannel channel;
  private final LogProbe probe;
  private final RoundTrips roundTrips;

  /** These end only once this thread has the answer. */
  private final RoundTrips answerTimes;

  private final Periodic turn;
  private final long periodMillis;
  private final Map<Integer, HealthReport> subtree = new TreeMap<>();
  private HealthReport.SpeedSample speed =
      new HealthReport.SpeedSample(
          0,
          0,
          0,
          0,
          0,
          HealthReport.SpeedSample.UNMEASURED,
          0,
          0,
          HealthReport.SpeedSample.UNMEASURED);
  private boolean hadLogTrouble;
  private long lastPausesMillis;

  // The open window. It goes by real time, since {@code WorkerClock.now} leaves out the time for
  // which this worker was stalled.
  private long openedMillis;
  private ThreadTimes threadTimesAtOpening;
  private ThreadTimes hostTimesAtOpening;
  private int tickCount;
  private int diskBehindTicks;

  public HealthMonitor(
      MembershipSettings settings,
      WorkerClock clock,
      ClusterClock clusterClock,
      Platform platform,
      Log log,
      PeerSender peerSender,
      Jobs jobs,
      MemberChannel channel) {
    this.settings = settings;
    this.clock = clock;
    this.clusterClock = clusterClock;
    this.platform = platform;
    this.peerSender = peerSender;
    this.channel = channel;
    probe = new LogProbe(clock, log, jobs);
    roundTrips = new RoundTrips(channel.roster().size() - 1);
    answerTimes = new RoundTrips(channel.roster().size() - 1);
    turn = new Periodic(clock);
    periodMillis = Timeouts.of(settings, channel.roster().size()).healthUpdateMillis();
    openWindow(platform.threadTimes(), platform.hostThreadTimes());
  }

  public void probeLog() {
    probe.ask();
  }

  public void answered(PeerMessage.Pong pong) {
    String peer = channel.roster().member(pong.ping().to()).address();
    roundTrips.add(peer, pong.roundTripMicros());
    answerTimes.add(peer, (clock.monotonicNanos() - pong.ping().sentNanos()) / 1_000);
  }

  public void told(List<HealthReport> health) {
    health.forEach(each -> subtree.put(each.worker(), each));
  }

  /** At the leader, this is every worker that has been heard from. */
  List<HealthReport> subtree() {
    return List.copyOf(subtree.values());
  }

  public void tick(
      boolean isDiskBehind, boolean hasLogTrouble, long stalledPercent, boolean hasRestedEnough) {
    tickCount++;
    diskBehindTicks += isDiskBehind ? 1 : 0;
    long millis = clock.realMillis() - openedMillis;
    boolean closes = millis > settings.slownessMillis() / WINDOWS_IN_SLOWNESS;
    if (closes) {
      closeWindow(millis);
    }
    long pausesMillis = clock.recentPausesMillis();
    boolean isNewTrouble = (hasLogTrouble && !hadLogTrouble) || pausesMillis > lastPausesMillis;
    hadLogTrouble = hasLogTrouble;
    lastPausesMillis = pausesMillis;
    if (turn.isDue(periodMillis) || closes || isNewTrouble) {
      int self = channel.self();
      subtree.put(
          self,
          new HealthReport(
              self,
              speed,
              probe.reachability(hasLogTrouble),
              stalledPercent,
              100 * pausesMillis / settings.pausesLimitMillis(),
              hasRestedEnough));
      report();
    }
  }

  /**
   * Call it also as the generation starts, so that the leader has this clock for its first batch.
   */
  public void report() {
    int self = channel.self();
    if (self != BroadcastTree.LEADER) {
      peerSender.send(
          channel.roster().member(channel.tree().parentOf(self)),
          new PeerMessage.HealthUpdate(
              channel.roster().generation(),
              self,
              clock.wallMillis(),
              subtree(),
              clusterClock.readings()));
    }
  }

  private void closeWindow(long millis) {
    ThreadTimes total = platform.threadTimes();
    ThreadTimes threadTimes = total.since(threadTimesAtOpening);
    ThreadTimes hostTotal = platform.hostThreadTimes();
    ThreadTimes hostTimes = hostTotal.since(hostTimesAtOpening);
    long nanosInAPercent = millis * 10_000;
    speed =
        new HealthReport.SpeedSample(
            speed.window() + 1,
            (int) (threadTimes.runningNanos() / nanosInAPercent),
            (int) (threadTimes.heldUpNanos() / nanosInAPercent),
            100 * diskBehindTicks / tickCount,
            threadTimes.cpuProbeNanos(),
            roundTrips.takeLatencyMicros().orElse(HealthReport.SpeedSample.UNMEASURED),
            (int) (hostTimes.runningNanos() / nanosInAPercent),
            (int) (hostTimes.heldUpNanos() / nanosInAPercent),
            answerTimes.takeMeanMicros().orElse(HealthReport.SpeedSample.UNMEASURED));
    openWindow(total, hostTotal);
  }

  private void openWindow(ThreadTimes total, ThreadTimes hostTotal) {
    openedMillis = clock.realMillis();
    threadTimesAtOpening = total;
    hostTimesAtOpening = hostTotal;
    tickCount = 0;
    diskBehindTicks = 0;
  }
}
