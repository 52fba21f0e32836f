package baton.simulator.scheduler;

import baton.simulator.cluster.EventLoop;
import java.util.HashMap;
import java.util.Map;

/**
 * Delivers events between numbered ends, in order on each link. Loans race with each other, so
 * every link has its own lag, and stalls now and then. Nothing is delivered once it is closed.
 */
final class SeededLinks {
  private static final class Link {
    long lagMicros;
    long lastArrivalMicros;
  }

  private final EventLoop loop;
  private final double stallChance;
  private final Map<Long, Link> links = new HashMap<>();
  private boolean isClosed;

  SeededLinks(EventLoop loop, boolean isCalm) {
    this.loop = loop;
    stallChance = isCalm ? 0 : 0.03 * loop.random.nextInt(3);
  }

  long delayMicros() {
    return loop.chance(stallChance) ? loop.random.nextLong(15_000) : 10 + loop.random.nextLong(500);
  }

  void send(int from, int to, Runnable event) {
    Link link = links.computeIfAbsent((long) from << Integer.SIZE | to, _ -> newLink());
    link.lastArrivalMicros =
        Math.max(link.lastArrivalMicros, loop.now() + link.lagMicros + delayMicros());
    at(link.lastArrivalMicros, event);
  }

  /** In no order with other events. */
  void later(Runnable event) {
    at(loop.now() + delayMicros(), event);
  }

  void at(long micros, Runnable event) {
    loop.at(
        micros,
        () -> {
          if (!isClosed) {
            event.run();
          }
        });
  }

  void close() {
    isClosed = true;
  }

  private Link newLink() {
    Link link = new Link();
    link.lagMicros = loop.chance(2 * stallChance) ? loop.random.nextLong(10_000) : 0;
    return link;
  }
}
