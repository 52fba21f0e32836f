package baton.server.http.watch;

import baton.engine.batch.SubmissionReply;
import baton.server.http.exchange.BodyStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * One read that is repeated, and its watchers. Nothing is queued for a watcher: one that is still
 * taking an event is skipped, and catches up with a later read. It belongs to one thread.
 */
final class WatchedRead {
  private static final long SHORTEST_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(75);
  private static final long LONGEST_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** A pause is this many times its read, so costly reads and busy clusters are read less often. */
  private static final int PAUSE_FACTOR = 3;

  /** A change of generation is shorter, so only a worker that stays cut off loses its watchers. */
  private static final long LONGEST_FAILURE_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final long HEARTBEAT_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final byte[] HEARTBEAT = ":\n\n".getBytes(StandardCharsets.US_ASCII);

  private static final class Watcher {
    final BodyStream stream;
    final Runnable onDrop;
    long position = Long.MIN_VALUE;
    long timeMillis;
    byte[] digest;
    long sentNanos;

    Watcher(BodyStream stream, Runnable onDrop) {
      this.stream = stream;
      this.onDrop = onDrop;
    }
  }

  private final WatchBuffers buffers;
  private final List<Watcher> watchers = new ArrayList<>();
  private boolean isReading;
  private boolean awaitsResult;
  private long dueNanos;
  private long readBeganNanos;

  /** When the first read since the last result began. */
  private long waitBeganNanos;

  WatchedRead(WatchBuffers buffers, long nowNanos) {
    this.buffers = buffers;
    dueNanos = nowNanos + SHORTEST_PAUSE_NANOS;
  }

  void add(BodyStream stream, Runnable onDrop, SubmissionReply first, long nowNanos) {
    watchers.add(new Watcher(stream, onDrop));
    offer(new ResultEvent(first), List.of(watchers.getLast()), nowNanos);
  }

  boolean isEmpty() {
    return watchers.isEmpty();
  }

  boolean isDue(long nowNanos) {
    return !isReading && nowNanos - dueNanos >= 0;
  }

  boolean isFailing(long nowNanos) {
    return awaitsResult && nowNanos - waitBeganNanos > LONGEST_FAILURE_NANOS;
  }

  void readBegan(long nowNanos) {
    waitBeganNanos = awaitsResult ? waitBeganNanos : nowNanos;
    readBeganNanos = nowNanos;
    isReading = true;
    awaitsResult = true;
  }

  /** The reply is null if the worker could not read. */
  void readEnded(SubmissionReply reply, long nowNanos) {
    isReading = false;
    long pauseNanos = PAUSE_FACTOR * (nowNanos - readBeganNanos);
    dueNanos = nowNanos + Math.clamp(pauseNanos, SHORTEST_PAUSE_NANOS, LONGEST_PAUSE_NANOS);
    if (WatchTable.hasRun(reply)) {
      awaitsResult = false;
      offer(new ResultEvent(reply), watchers, nowNanos);
    }
  }

  /** A newcomer's own read may have overtaken the shared one, so each watcher has its position. */
  private void offer(ResultEvent event, List<Watcher> candidates, long nowNanos) {
    List<BodyStream> receivers = new ArrayList<>();
    for (Watcher watcher : candidates) {
      if (event.isAfter(watcher.position, watcher.timeMillis)
          && !Arrays.equals(event.digest, watcher.digest)
          && !buffers.isBusy(watcher.stream)) {
        watcher.position = event.reply.position();
        watcher.timeMillis = event.reply.timeMillis();
        watcher.digest = event.digest;
        watcher.sentNanos = nowNanos;
        receivers.add(watcher.stream);
      }
    }
    if (!receivers.isEmpty()) {
      buffers.send(event.bytes(), receivers);
    }
  }

  void sendHeartbeats(long nowNanos) {
    for (Watcher watcher : watchers) {
      if (nowNanos - watcher.sentNanos > HEARTBEAT_NANOS && !buffers.isBusy(watcher.stream)) {
        watcher.sentNanos = nowNanos;
        buffers.send(HEARTBEAT, List.of(watcher.stream));
      }
    }
  }

  /** Hangs up on all watchers, or on those whose client or token has gone. */
  void dropWatchers(boolean dropsAll) {
    watchers.removeIf(
        watcher -> {
          boolean isDropped = dropsAll || !watcher.stream.isOpen();
          if (isDropped) {
            watcher.stream.abort();
            watcher.onDrop.run();
          }
          return isDropped;
        });
  }
}
