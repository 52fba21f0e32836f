package baton.server.worker;

import baton.engine.cluster.port.Pace;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;

/** Accounts for the engine thread's time. Only that thread calls it. */
final class Pacer {
  private static final int DRILL_STEPS = 4_000;
  private static final int DRILL_TRIES = 3;

  private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
  private long idleNanos;
  private long drillState = 1;

  /** Any time beyond what it asked to wait was not idleness. */
  void waited(long askedNanos, long tookNanos) {
    idleNanos += Math.min(askedNanos, tookNanos);
  }

  /** Where a thread's processor time cannot be read, it never seems held up. */
  Pace pace() {
    long busyNanos = System.nanoTime() - idleNanos;
    long runningNanos =
        threads.isCurrentThreadCpuTimeSupported() ? threads.getCurrentThreadCpuTime() : busyNanos;
    long drillNanos = Long.MAX_VALUE;
    for (int i = 0; i < DRILL_TRIES; i++) {
      long startNanos = System.nanoTime();
      drill();
      drillNanos = Math.min(drillNanos, System.nanoTime() - startNanos);
    }
    return new Pace(runningNanos, busyNanos - runningNanos, drillNanos);
  }

  /** Each step needs the one before, so the compilers can do little about it. */
  private void drill() {
    long state = drillState;
    for (int i = 0; i < DRILL_STEPS; i++) {
      state = (state ^ (state >>> 29)) * 0x9E3779B97F4A7C15L;
    }
    drillState = state;
  }
}
