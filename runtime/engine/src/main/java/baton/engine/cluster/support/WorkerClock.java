package baton.engine.cluster.support;

import baton.engine.cluster.port.Platform;
import baton.engine.cluster.settings.Settings;
import java.util.OptionalLong;

/** One worker's own readings of time. */
public final class WorkerClock {
  /** For a time that has not come, and is not due. */
  public static final long NEVER = Long.MAX_VALUE;

  private static final long MAX_TICK_MILLIS = 4L * Settings.TICK_MILLIS;

  /** A pause has faded to about a third after this long. */
  private static final double PAUSES_FADE_MILLIS = 2_000;

  private final Platform platform;
  private long lastTickMillis;
  private long runningMillis;
  private long pausedMillis;
  private double recentPausesMillis;

  public WorkerClock(Platform platform) {
    this.platform = platform;
    lastTickMillis = realMillis();
  }

  /**
   * The milliseconds for which this worker has been running, as of the last tick. A long pause of
   * the worker counts only as a short one, so that it does not blame others for the silence. Every
   * timeout uses this time, as does any field named like {@code heardAt} or {@code failingSince}.
   */
  public long now() {
    return runningMillis;
  }

  /** Monotonic, and with every pause in full. */
  public long realMillis() {
    return monotonicNanos() / 1_000_000;
  }

  public long monotonicNanos() {
    return platform.monotonicNanos();
  }

  /** The time of day, which may jump either way. */
  public long wallMillis() {
    return platform.wallMillis();
  }

  /** For how long the machine has been suspended, which {@link #realMillis} leaves out. */
  public long sleptMillis() {
    return platform.sleptMillis();
  }

  /** The time of day by the log nodes, if they have given it. */
  public OptionalLong logMillis() {
    return platform.logMillis();
  }

  /**
   * The sum of the {@linkplain Platform#pausedNanos pauses} of the last few seconds. Here too a
   * long one counts only as a short one, so that only several in a row make a large sum.
   */
  public long recentPausesMillis() {
    return (long) recentPausesMillis;
  }

  public void tick() {
    long millis = realMillis();
    long stepMillis = Math.clamp(millis - lastTickMillis, 0, MAX_TICK_MILLIS);
    runningMillis += stepMillis;
    long lastPausedMillis = pausedMillis;
    pausedMillis = platform.pausedNanos() / 1_000_000;
    recentPausesMillis *= 1 - stepMillis / PAUSES_FADE_MILLIS;
    recentPausesMillis += Math.min(pausedMillis - lastPausedMillis, MAX_TICK_MILLIS);
    lastTickMillis = millis;
  }
}
