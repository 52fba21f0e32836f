package baton.server.timing;

import baton.engine.cluster.port.Pace;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;

/** Accounts for the engine thread's time. Only that thread calls it. */
public final class Pacer {
  private static final int DRILL_STEPS = 4_000;
  private static final int DRILL_TRIES = 3;
  private static final Path SCHEDULER_TOTALS = Path.of("/proc/thread-self/schedstat");

  private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
  private long idleNanos;
  private long lastStalledNanos;
  private long lastQueuedNanos;
  private long heldUpNanos;
  private long drillState = 1;

  /** Any time beyond what it asked to wait was not idleness. */
  public void waited(long askedNanos, long tookNanos) {
    idleNanos += Math.min(askedNanos, tookNanos);
  }

  /** Where a thread's processor time cannot be read, it never seems held up. */
  public Pace pace() {
    long busyNanos = System.nanoTime() - idleNanos;
    long runningNanos =
        threads.isCurrentThreadCpuTimeSupported() ? threads.getCurrentThreadCpuTime() : busyNanos;
    long drillNanos = Long.MAX_VALUE;
    for (int i = 0; i < DRILL_TRIES; i++) {
      long startNanos = System.nanoTime();
      drill();
      drillNanos = Math.min(drillNanos, System.nanoTime() - startNanos);
    }
    long stalledNanos = busyNanos - runningNanos;
    long queuedNanos = queuedNanos();
    // The two overlap. Only the second sees a wait for a processor at the end of a short sleep.
    heldUpNanos += Math.max(stalledNanos - lastStalledNanos, queuedNanos - lastQueuedNanos);
    lastStalledNanos = stalledNanos;
    lastQueuedNanos = queuedNanos;
    return new Pace(runningNanos, heldUpNanos, drillNanos);
  }

  /** How long Linux has kept this thread waiting for a processor. */
  private long queuedNanos() {
    try {
      return Long.parseLong(Files.readString(SCHEDULER_TOTALS).split(" ", -1)[1]);
    } catch (IOException notLinux) {
      return lastQueuedNanos;
    }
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
