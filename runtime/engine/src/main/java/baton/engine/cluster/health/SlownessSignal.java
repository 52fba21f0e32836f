package baton.engine.cluster.health;

import baton.engine.cluster.layout.BroadcastTree;
import baton.engine.cluster.wire.HealthReport;
import baton.engine.cluster.wire.HealthReport.SpeedSample;
import baton.engine.cluster.wire.RoundTrips;
import java.util.Locale;

/**
 * The symptoms by which the leader recognises a straggler. Each compares a rate with the median
 * worker's. None measures how much work a worker has, which would always blame the one with the hot
 * object.
 */
enum SlownessSignal {
  /**
   * Its machine keeps stopping the whole process, as a host that steals its time does. Its work has
   * no part in that, so a few pauses are proof enough, and no window is waited for.
   */
  PAUSED(4, 0) {
    @Override
    double slowness(HealthReport report) {
      return report.pausedPercent();
    }

    @Override
    boolean matters(HealthReport report) {
      return report.pausedPercent() >= 100;
    }

    /** At the limit it is stopped for a thirteenth of the time, about 100 ms at a time. */
    @Override
    double addedMillis(HealthReport report, double median) {
      return (slowness(report) - median) / 13;
    }
  },

  /**
   * Its own thread, or its host's, gets far less of the time that it asks for. The two are one
   * signal, since most hosts are idle, and beside those alone the busy host of any crowded machine
   * would look slow.
   */
  HELD_UP(2.5, 4) {
    /** Keeps the ratio of a nearly idle thread from being noise. */
    private static final double MIN_RUNNING_PERCENT = 5;

    @Override
    double slowness(HealthReport report) {
      SpeedSample speed = report.speed();
      return 1
          + Math.max(
              speed.heldUpPercent() / (speed.runningPercent() + MIN_RUNNING_PERCENT),
              speed.hostHeldUpPercent() / (speed.hostRunningPercent() + MIN_RUNNING_PERCENT));
    }

    @Override
    boolean matters(HealthReport report) {
      SpeedSample speed = report.speed();
      return Math.max(speed.heldUpPercent(), speed.hostHeldUpPercent()) >= 40;
    }

    /** A thread that still has time to spare is taken to be held up for 100 ms at a time. */
    @Override
    double addedMillis(HealthReport report, double median) {
      SpeedSample speed = report.speed();
      int wantedPercent =
          Math.max(
              speed.runningPercent() + speed.heldUpPercent(),
              speed.hostRunningPercent() + speed.hostHeldUpPercent());
      return wantedPercent >= 90
          ? super.addedMillis(report, median)
          : Math.max(speed.heldUpPercent(), speed.hostHeldUpPercent());
    }
  },

  /**
   * Its processor runs a fixed computation far more slowly. Healthy machines differ by about
   * twofold.
   */
  SLOW_PROCESSOR(4, 4) {
    @Override
    double slowness(HealthReport report) {
      return report.speed().cpuProbeNanos();
    }

    @Override
    boolean matters(HealthReport report) {
      SpeedSample speed = report.speed();
      return Math.max(speed.runningPercent(), speed.hostRunningPercent()) >= 50;
    }
  },

  /**
   * It is far from its peers, which every request that visits it pays for. A worker that has not
   * measured is treated as the farthest, so that it cannot make another look slow.
   */
  SLOW_NETWORK(3, 3) {
    @Override
    double slowness(HealthReport report) {
      return report.speed().latencyMicros();
    }

    @Override
    boolean matters(HealthReport report) {
      SpeedSample speed = report.speed();
      return speed.latencyMicros() != SpeedSample.UNMEASURED
          && speed.latencyMicros() > RoundTrips.HARMLESS_MICROS;
    }

    @Override
    double addedMillis(HealthReport report, double median) {
      return (slowness(report) - median) / 1_000;
    }
  },

  /**
   * It leads, and its round trips take long, be that for its network, its machine or its thread.
   * Every request waits for several of them. Only the lead is taken from it (journal page 692).
   */
  SLOW_LEADER(3, 3) {
    private static final int ROUND_TRIPS_OF_A_REQUEST = 5;

    @Override
    double slowness(HealthReport report) {
      return report.speed().answerMicros();
    }

    @Override
    boolean matters(HealthReport report) {
      long micros = report.speed().answerMicros();
      return report.worker() == BroadcastTree.LEADER
          && micros != SpeedSample.UNMEASURED
          && micros > RoundTrips.HARMLESS_MICROS;
    }

    @Override
    double addedMillis(HealthReport report, double median) {
      return ROUND_TRIPS_OF_A_REQUEST * (slowness(report) - median) / 1_000;
    }
  },

  /**
   * Its disk holds up snapshots. This must last longer than the others, since filling new standbys
   * can keep a healthy disk behind for a few seconds.
   */
  SLOW_DISK(3, HealthMonitor.WINDOWS_IN_SLOWNESS) {
    @Override
    double slowness(HealthReport report) {
      return report.speed().diskBehindPercent();
    }

    @Override
    boolean matters(HealthReport report) {
      return report.speed().diskBehindPercent() >= 50;
    }
  };

  /** A worker shows the signal if it is this many times slower than the median. */
  final double factor;

  /** For how many windows in a row. One pause, however long, spoils at most two. */
  final int windowCount;

  SlownessSignal(double factor, int windowCount) {
    this.factor = factor;
    this.windowCount = windowCount;
  }

  String counter() {
    return "straggler_" + name().toLowerCase(Locale.ROOT);
  }

  abstract double slowness(HealthReport report);

  /**
   * About how much longer each request takes for it. A worker that cannot keep up with its work
   * makes a backlog, whose waits have no bound.
   */
  double addedMillis(HealthReport report, double median) {
    return Double.MAX_VALUE;
  }

  /** Whether it costs enough of the window to hold the others up. */
  abstract boolean matters(HealthReport report);
}
