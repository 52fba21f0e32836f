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

  private record Failure(long nanos, long end) {}

  private final Failure[] lastFailures = new Failure[Streams.COUNT];
  private volatile long untilNanos = System.nanoTime();

  boolean isNeeded() {
    return System.nanoTime() - untilNanos < 0;
  }

  /**
   * An append has failed while its stream had that end. If the stream grows between two failures,
   * the log is slow and not gone.
   */
  synchronized void failed(int stream, long end) {
    long now = System.nanoTime();
    Failure last = lastFailures[stream];
    if (last != null && now - last.nanos() < SPELL_NANOS && end > last.end()) {
      untilNanos = now + SPELL_NANOS;
    }
    lastFailures[stream] = new Failure(now, end);
  }

  /** Only while it is needed does a slow append count, since a failover makes one too. */
  void wasSlow() {
    if (isNeeded()) {
      untilNanos = System.nanoTime() + SPELL_NANOS;
    }
  }
}
