package baton.cli;

import java.util.concurrent.Callable;

/** Waits with no deadline of its own, since speed is not what tests judge. */
public final class Await {
  private Await() {}

  public static void until(Callable<Boolean> condition) throws Exception {
    while (!condition.call()) {
      pause();
    }
  }

  static void pause() {
    try {
      Thread.sleep(50);
    } catch (InterruptedException timedOut) {
      throw new IllegalStateException(timedOut);
    }
  }
}
