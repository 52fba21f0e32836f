package baton.server.worker;

import baton.engine.cluster.membership.Founding;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.port.LogUnavailable;
import java.security.SecureRandom;
import java.time.Duration;

/** Carries out a {@link Founding} on a real log, whose streams may have no leaders yet. */
public final class Founder {
  private static final Duration PATIENCE = Duration.ofMinutes(1);
  private static final long RETRY_MILLIS = 100;

  private Founder() {}

  /** Returns false if the log is not empty, and then leaves its cluster as it is. */
  public static boolean foundIfEmpty(Log log, byte[] code) throws InterruptedException {
    return foundIfEmpty(log, code, PATIENCE);
  }

  /** Likewise, but tries for that long. */
  public static boolean foundIfEmpty(Log log, byte[] code, Duration patience)
      throws InterruptedException {
    long clusterId = new SecureRandom().nextLong();
    for (long startNanos = System.nanoTime(); ; Thread.sleep(RETRY_MILLIS)) {
      try {
        return Founding.attempt(log, code, clusterId);
      } catch (LogUnavailable failure) {
        if (System.nanoTime() - startNanos > patience.toNanos()) {
          throw failure;
        }
      }
    }
  }
}
