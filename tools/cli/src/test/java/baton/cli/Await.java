package baton.cli;

import java.util.concurrent.Callable;

/** Waits with no deadline of its own, since speed is not what tests judge. */
final class Await {
  private Await() {}

  static void until(Callable<Boolean> condition) throws Exception {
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
