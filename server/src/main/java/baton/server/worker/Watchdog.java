package baton.server.worker;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Says where the engine thread is when it stays busy for long, since every worker is waiting. */
final class Watchdog {
  private static final Logger LOG = LoggerFactory.getLogger(Watchdog.class);
  private static final Duration LOOK_EVERY = Duration.ofMillis(300);
  private static final Duration REST_AFTER_WARNING = Duration.ofSeconds(5);
  private static final int PATIENCE_LOOKS = 2;
  private static final int FRAMES_SHOWN = 6;

  private volatile long passCount;

  /** Only on the watched thread, which must come by at least once a tick. */
  @SuppressWarnings("NonAtomicVolatileUpdate") // It has one writer.
  void passed() {
    passCount++;
  }

  void watch(Thread engine) {
    Thread.ofPlatform().name("watchdog").daemon().start(() -> look(engine));
  }

  private void look(Thread engine) {
    long seenCount = 0;
    try {
      for (int idleLooks = 0; engine.isAlive(); seenCount = passCount) {
        Thread.sleep(LOOK_EVERY);
        idleLooks = seenCount > 0 && passCount == seenCount ? idleLooks + 1 : 0;
        if (idleLooks >= PATIENCE_LOOKS) {
          List<StackTraceElement> frames =
              Arrays.stream(engine.getStackTrace()).limit(FRAMES_SHOWN).toList();
          LOG.warn("The engine has been busy for over half a second, now in {}", frames);
          Thread.sleep(REST_AFTER_WARNING);
          idleLooks = 0;
        }
      }
    } catch (InterruptedException ending) {
      Thread.currentThread().interrupt();
    }
  }
}
