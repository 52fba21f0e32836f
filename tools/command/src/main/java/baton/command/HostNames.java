package baton.command;

import baton.server.net.Address;
import java.security.Security;
import java.time.Duration;
import org.slf4j.LoggerFactory;

/** For hosts whose names move between IP addresses, as those of Kubernetes' pods do. */
public final class HostNames {
  private static final Duration CACHE_TIME = Duration.ofSeconds(1);

  /** Kubernetes' name servers keep a failure for this long by default. */
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(30);

  private HostNames() {}

  /** Call it before the first look-up. The JDK would keep answers for 30 s, and failures for 10. */
  static void cacheBriefly() {
    String seconds = Long.toString(CACHE_TIME.toSeconds());
    Security.setProperty("networkaddress.cache.ttl", seconds);
    Security.setProperty("networkaddress.cache.negative.ttl", seconds);
  }

  /**
   * Waits a while for a node's own name, which may be published only after the node has started.
   */
  public static void await(Address own) throws InterruptedException {
    if (own.resolve().isUnresolved()) {
      LoggerFactory.getLogger(HostNames.class)
          .warn(
              "The host name {} is not known; waiting up to {} s for it",
              own.host(),
              LONGEST_WAIT.toSeconds());
      long startNanos = System.nanoTime();
      do {
        Thread.sleep(CACHE_TIME);
      } while (own.resolve().isUnresolved()
          && System.nanoTime() - startNanos < LONGEST_WAIT.toNanos());
    }
  }
}
