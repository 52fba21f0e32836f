package baton.server.http.watch;

import baton.server.http.exchange.BodyStream;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.Executor;

/**
 * The events that clients have not yet taken. A stream has at most one, and an event is held once
 * for all of its streams. Past the bound on bytes or on time, the streams of the oldest event are
 * closed. It belongs to one thread.
 */
final class WatchBuffers {
  private static final class UnsentEvent {
    final long sinceNanos = System.nanoTime();
    final Set<BodyStream> streams;
    final int length;

    UnsentEvent(List<BodyStream> streams, int length) {
      this.streams = new HashSet<>(streams);
      this.length = length;
    }
  }

  private final long maxBytes;
  private final long timeoutNanos;
  private final Executor thread;
  private final Runnable onEviction;
  private final SequencedSet<UnsentEvent> oldestFirst = new LinkedHashSet<>();
  private final Map<BodyStream, UnsentEvent> byStream = new HashMap<>();
  private long heldBytes;

  WatchBuffers(long maxBytes, long timeoutNanos, Executor thread, Runnable onEviction) {
    this.maxBytes = maxBytes;
    this.timeoutNanos = timeoutNanos;
    this.thread = thread;
    this.onEviction = onEviction;
  }

  boolean isBusy(BodyStream stream) {
    return byStream.containsKey(stream);
  }

  /** There must be at least one stream, and none may be busy. */
  void send(byte[] bytes, List<BodyStream> streams) {
    while (!oldestFirst.isEmpty() && heldBytes + bytes.length > maxBytes) {
      evictOldest();
    }
    UnsentEvent event = new UnsentEvent(streams, bytes.length);
    oldestFirst.add(event);
    heldBytes += bytes.length;
    for (BodyStream stream : streams) {
      byStream.put(stream, event);
      stream.writeAsync(bytes, () -> thread.execute(() -> release(stream)));
    }
  }

  void evictOverdue(long nowNanos) {
    while (!oldestFirst.isEmpty() && nowNanos - oldestFirst.getFirst().sinceNanos > timeoutNanos) {
      evictOldest();
    }
  }

  private void evictOldest() {
    for (BodyStream stream : List.copyOf(oldestFirst.getFirst().streams)) {
      stream.abort();
      release(stream);
      onEviction.run();
    }
  }

  private void release(BodyStream stream) {
    UnsentEvent event = byStream.remove(stream);
    if (event != null && event.streams.remove(stream) && event.streams.isEmpty()) {
      oldestFirst.remove(event);
      heldBytes -= event.length;
    }
  }
}
