package baton.server.timing;

import baton.engine.cluster.port.DelayKind;
import java.util.Arrays;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs when the engine thread is busy for a long time, with a sample of its stack. That delays
 * every worker, so the operator needs to know which one it was.
 */
public final class Watchdog {
  private static final Logger LOG = LoggerFactory.getLogger(Watchdog.class);
  private static final int LOOKS_IN_A_DELAY = 2;
  private static final int STUCK_LOOKS = 16;
  private static final int FRAMES_SHOWN = 6;
  private static final long IDLE = Long.MAX_VALUE;

  private final DelayReporter delays;
  private final long lookMillis;
  private volatile long busySinceMillis = IDLE;
  private volatile String lastSeen = "";
  private long lastBusyMillis;

  public Watchdog(DelayReporter delays, long delayMillis) {
    this.delays = delays;
    lookMillis = Math.max(1, delayMillis / LOOKS_IN_A_DELAY);
  }

  /** Only on the watched thread, as are the next two. */
  public void leftSockets() {
    busySinceMillis = nowMillis();
  }

  public void backAtSockets() {
    lastBusyMillis = nowMillis() - busySinceMillis;
    busySinceMillis = IDLE;
    if (delays.isLong(lastBusyMillis)) {
      delays.note(DelayKind.ENGINE, lastBusyMillis, lastSeen);
      lastSeen = "";
    }
  }

  /** How long a frame that is being handled now may have waited for this very thread. */
  public long awayMillis() {
    return lastBusyMillis + Math.max(0, nowMillis() - busySinceMillis);
  }

  public void watch(Thread engine) {
    Thread.ofPlatform().name("watchdog").daemon().start(() -> look(engine));
  }

  private void look(Thread engine) {
    try {
      for (int busyLooks = 0; engine.isAlive(); ) {
        long busySince = busySinceMillis;
        Thread.sleep(lookMillis);
        busyLooks = busySince != IDLE && busySince == busySinceMillis ? busyLooks + 1 : 0;
        if (Integer.bitCount(busyLooks) == 1) {
          lastSeen =
              "seen in " + Arrays.stream(engine.getStackTrace()).limit(FRAMES_SHOWN).toList();
        }
        if (Integer.bitCount(busyLooks) == 1 && busyLooks >= STUCK_LOOKS) {
          LOG.warn("The engine is still busy after {} ms, {}", busyLooks * lookMillis, lastSeen);
        }
      }
    } catch (InterruptedException ending) {
      Thread.currentThread().interrupt();
    }
  }

  private static long nowMillis() {
    return System.nanoTime() / 1_000_000;
  }
}
