package baton.engine.cluster.health;

import baton.engine.cluster.support.Environment;
import java.util.OptionalLong;

/**
 * How long this worker takes over a middling round. Keys are hashed, so that is the same work for
 * every worker, and a median ignores the few rounds in which one has far more than the others.
 */
public final class Fitness {
  /** Until then its code is not compiled, and it may have only a small share of the keys. */
  private static final int FEWEST_ROUNDS = 1_000;

  /** The median is followed in steps of one part in this. */
  private static final int STEP_DIVISOR = 128;

  /** A new host is slow until its huddle's code is compiled, so it must be clearly better. */
  private static final int RECENT_HOST_PERCENT = 65;

  private static final long RECENT_MILLIS = 30_000;

  private final Environment environment;
  private long medianNanos = 1_000_000;
  private long roundCount;
  private long recentHostUntil = Long.MIN_VALUE;

  public Fitness(Environment environment) {
    this.environment = environment;
  }

  public void roundTook(long nanos) {
    roundCount++;
    medianNanos += Long.signum(nanos - medianNanos) * (1 + medianNanos / STEP_DIVISOR);
  }

  public void hostsLargeHuddle() {
    environment.count("large_huddles_hosted", 1);
    recentHostUntil = environment.now() + RECENT_MILLIS;
  }

  public long medianRoundNanos() {
    return medianNanos;
  }

  public OptionalLong sluggishness() {
    int percent = environment.now() < recentHostUntil ? RECENT_HOST_PERCENT : 100;
    return roundCount < FEWEST_ROUNDS
        ? OptionalLong.empty()
        : OptionalLong.of(medianNanos * percent / 100);
  }
}
