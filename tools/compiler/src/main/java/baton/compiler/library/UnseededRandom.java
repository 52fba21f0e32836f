package baton.compiler.library;

import java.util.Random;
import java.util.concurrent.ThreadLocalRandom;

/**
 * What a dependency's {@code new Random()} makes. Many make one in case it is needed, so the abort
 * comes only with the first number that is drawn without a seed.
 */
public final class UnseededRandom extends Random {
  private static final long serialVersionUID = 1;

  private boolean isSeeded;

  public UnseededRandom() {
    super(0);
    isSeeded = false; // The JDK's constructor has called setSeed.
  }

  @Override
  public synchronized void setSeed(long seed) {
    super.setSeed(seed);
    isSeeded = true;
  }

  @Override
  protected int next(int bits) {
    return isSeeded ? super.next(bits) : ThreadLocalRandom.current().nextInt();
  }
}
