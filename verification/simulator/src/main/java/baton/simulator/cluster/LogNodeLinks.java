package baton.simulator.cluster;

import static baton.simulator.cluster.EventLoop.SECOND;

import java.util.Arrays;

/**
 * What the log nodes send to readers. Each node has one rate, which all readers share in turn. A
 * job runs at one instant, so this also keeps the time at which the running job's reads end.
 */
final class LogNodeLinks {
  private static final int NODE_COUNT = 3;

  /** A job whose reads have taken this long gets no more. */
  private static final long TIMEOUT_MICROS = 2 * SECOND;

  private final EventLoop eventLoop;
  private final double[] busyUntil = new double[NODE_COUNT];
  private final long[] sentBytes = new long[NODE_COUNT];
  private long jobEndsAt;

  /** That of a real log node, by default. */
  double bytesPerSecond = 600e6;

  LogNodeLinks(EventLoop eventLoop) {
    this.eventLoop = eventLoop;
  }

  long sentBytes() {
    return Arrays.stream(sentBytes).sum();
  }

  /** Returns false, and sends nothing, if the reader would have given up by then. */
  boolean send(int stream, int bytes) {
    int node = stream % NODE_COUNT;
    double start = Math.max(busyUntil[node], Math.max(eventLoop.now(), jobEndsAt));
    if (start - eventLoop.now() > TIMEOUT_MICROS) {
      return false;
    }
    busyUntil[node] = start + bytes * SECOND / bytesPerSecond;
    sentBytes[node] += bytes;
    jobEndsAt = (long) busyUntil[node];
    return true;
  }

  /** How long the reads since the last call have taken. */
  long takeJobMicros() {
    long micros = Math.max(0, jobEndsAt - eventLoop.now());
    jobEndsAt = 0;
    return micros;
  }
}
