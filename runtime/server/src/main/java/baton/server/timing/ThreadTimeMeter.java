package baton.server.timing;

import baton.engine.cluster.port.ThreadTimes;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Measures how much of its time the engine thread runs, is idle, or is kept from running, for the
 * detection of stragglers. Only that thread calls it.
 */
public final class ThreadTimeMeter {
  private static final int CPU_PROBE_STEPS = 4_000;
  private static final int CPU_PROBE_TRIES = 3;
  private static final Path SCHEDULER_TOTALS = Path.of("/proc/thread-self/schedstat");

  private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
  private long idleNanos;
  private long lastStalledNanos;
  private long lastQueuedNanos;
  private long heldUpNanos;
  private long cpuProbeState = 1;

  /** Any time beyond what it asked to wait was not idleness. */
  public void waited(long askedNanos, long tookNanos) {
    idleNanos += Math.min(askedNanos, tookNanos);
  }

  /** Where a thread's processor time cannot be read, it never seems held up. */
  public ThreadTimes threadTimes() {
    long busyNanos = System.nanoTime() - idleNanos;
    long runningNanos =
        threads.isCurrentThreadCpuTimeSupported() ? threads.getCurrentThreadCpuTime() : busyNanos;
    long cpuProbeNanos = Long.MAX_VALUE;
    for (int i = 0; i < CPU_PROBE_TRIES; i++) {
      long startNanos = System.nanoTime();
      cpuProbe();
      cpuProbeNanos = Math.min(cpuProbeNanos, System.nanoTime() - startNanos);
    }
    long stalledNanos = busyNanos - runningNanos;
    long queuedNanos = queuedNanos();
    // The two overlap. Only the second sees a wait for a processor at the end of a short sleep.
    heldUpNanos += Math.max(stalledNanos - lastStalledNanos, queuedNanos - lastQueuedNanos);
    lastStalledNanos = stalledNanos;
    lastQueuedNanos = queuedNanos;
    return new ThreadTimes(runningNanos, heldUpNanos, cpuProbeNanos);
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
  private void cpuProbe() {
    long state = cpuProbeState;
    for (int i = 0; i < CPU_PROBE_STEPS; i++) {
      state = (state ^ (state >>> 29)) * 0x9E3779B97F4A7C15L;
    }
    cpuProbeState = state;
  }
}
