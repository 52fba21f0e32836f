package baton.lognode;

import baton.server.kafka.status.LogNodeHealth;
import java.util.List;
import java.util.function.Supplier;

/**
 * Decides when a log node with a slow disk should stand aside, which means leaving Kafka's in-sync
 * replicas while it goes on copying. An append waits for every in-sync replica, and Kafka keeps one
 * in that set even if it takes a second for each write. {@link Starvation} counts as such a write
 * does.
 *
 * <p>It affects only speed: Kafka still acknowledges nothing that is on fewer than two disks.
 */
final class SlowDiskPolicy {
  static final int TICK_MILLIS = 200;
  static final int SLOW_MILLIS = 100;
  private static final int SLOWER_THAN_PEERS = 4;
  static final int SLOW_TICKS = 1_000 / TICK_MILLIS;
  static final int NEEDED_TICKS = 2;
  static final int QUICK_TICKS = 10_000 / TICK_MILLIS;
  private static final int MAX_QUICK_TICKS = 32 * QUICK_TICKS;

  private boolean aside;
  private int slowness;
  private int quickness;
  private int neededTicks;
  private int awaitedQuickness = QUICK_TICKS;

  /** Returns whether the node is to stand aside. The peers are asked only if that matters. */
  boolean tick(int syncMillis, Supplier<List<LogNodeHealth>> peers) {
    boolean slow = syncMillis >= SLOW_MILLIS;
    slowness = Math.clamp(slowness + (slow ? 1 : -1), 0, SLOW_TICKS);
    quickness = slowness > 1 ? 0 : Math.min(quickness + 1, MAX_QUICK_TICKS);
    if (aside) {
      neededTicks = peers.get().stream().allMatch(LogNodeHealth::fit) ? 0 : neededTicks + 1;
      if (quickness >= awaitedQuickness) {
        // It may be quick only because it has had less to do, so the wait doubles for next time.
        awaitedQuickness = Math.min(2 * awaitedQuickness, MAX_QUICK_TICKS);
        quickness = 0;
        aside = false;
      } else if (neededTicks >= NEEDED_TICKS) {
        aside = false;
      }
    } else if (slowness == SLOW_TICKS) {
      neededTicks = 0;
      aside =
          peers.get().stream()
              .allMatch(peer -> peer.fit() && peer.syncMillis() <= syncMillis / SLOWER_THAN_PEERS);
    } else if (quickness == MAX_QUICK_TICKS) {
      awaitedQuickness = QUICK_TICKS;
    }
    return aside;
  }
}
