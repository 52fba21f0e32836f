package baton.server.timing;

import baton.engine.cluster.port.ThreadTimes;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;

/**
 * Measures how much of its time the engine thread runs, is idle, or is kept from running, for the
 * detection of stragglers. Only that thread calls it.
 */
public final class ThreadTimeMeter {
  private static final int CPU_PROBE_STEPS = 4_000;
  private static final int CPU_PROBE_TRIES = 3;

  private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
  private final Schedstat schedstat = new Schedstat();
  private long idleNanos;
  private long lastStalledNanos;
  private long lastQueuedNanos;
  private long heldUpNanos;
  private long cpuProbeState = 1;

  public void started() {
    schedstat.attach();
  }

  /** Any time beyond what it asked to wait was not idleness. */
  public void waited(long askedNanos, long tookNanos) {
    idleNanos += Math.min(askedNanos, tookNanos);
  }

  public long idleNanos() {
    return idleNanos;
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
    long queuedNanos = schedstat.read().queued();
    // The two overlap. Only the second sees a wait for a processor at the end of a short sleep.
    heldUpNanos += Math.max(stalledNanos - lastStalledNanos, queuedNanos - lastQueuedNanos);
    lastStalledNanos = stalledNanos;
    lastQueuedNanos = queuedNanos;
    return new ThreadTimes(runningNanos, heldUpNanos, cpuProbeNanos);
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
