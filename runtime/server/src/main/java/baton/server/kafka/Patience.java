package baton.server.kafka;

import baton.engine.cluster.port.Streams;
import java.time.Duration;

/**
 * Says whether appends should wait long for their answers. They usually give up early, and are sent
 * again, to get past a dead broker. But a slow broker appends every copy, so none is ever in time.
 * Safe for several threads.
 */
final class Patience {
  private static final long SPELL_NANOS = Duration.ofSeconds(20).toNanos();

  /** More than one failover of the log causes. */
  private static final int FAILURES_OF_A_SLOW_LINK = 3;

  private record Failure(long nanos, long end, int count) {}

  private final Failure[] lastFailures = new Failure[Streams.COUNT];
  private volatile long untilNanos = System.nanoTime();

  boolean isNeeded() {
    return System.nanoTime() - untilNanos < 0;
  }

  /**
   * An append has failed while its stream had that end. If the stream grows between two failures,
   * the log is slow and not gone. So it is if appends keep failing while it tells its end, since on
   * a slow link one that is given up never arrives.
   */
  synchronized void failed(int stream, long end) {
    long now = System.nanoTime();
    Failure last = lastFailures[stream];
    boolean isRepeated = last != null && now - last.nanos() < SPELL_NANOS;
    int count = isRepeated ? last.count() + 1 : 1;
    if (isRepeated && (end > last.end() || count >= FAILURES_OF_A_SLOW_LINK)) {
      untilNanos = now + SPELL_NANOS;
    }
    lastFailures[stream] = new Failure(now, end, count);
  }

  /** Only while it is needed does a slow append count, since a failover makes one too. */
  void wasSlow() {
    if (isNeeded()) {
      untilNanos = System.nanoTime() + SPELL_NANOS;
    }
  }
}
