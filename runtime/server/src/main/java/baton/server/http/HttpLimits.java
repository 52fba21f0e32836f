package baton.server.http;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;

/**
 * The HTTP server's limits on threads, connections, memory and time. The limits on the size of a
 * single request are fixed by the contract, and are not here.
 *
 * @param memoryBytes for all requests that are arriving or running. Replies that are leaving have
 *     less than this again
 * @param largestMemoryBytes the most that another worker may have
 * @param timeout how long a client may take to send a request or to read a reply; a large one gets
 *     more, at a modest rate for each byte
 * @param answerTimeout how long a request may go unanswered before its client is told to retry
 */
public record HttpLimits(
    int threads,
    int connections,
    long memoryBytes,
    long largestMemoryBytes,
    Duration timeout,
    Duration answerTimeout) {
  private static final long MAX_MEMORY_BYTES = 2L << 30;

  /** About the most that a watcher holds: its path, its call and one chunk of an event. */
  private static final int WATCHER_BYTES = 64 << 10;

  /** For a cluster whose workers are known to be alike. */
  public HttpLimits(
      int threads, int connections, long memoryBytes, Duration timeout, Duration answerTimeout) {
    this(threads, connections, memoryBytes, memoryBytes, timeout, answerTimeout);
  }

  public static HttpLimits forThisMachine() {
    Runtime machine = Runtime.getRuntime();
    return new HttpLimits(
        Math.clamp(machine.availableProcessors() / 2, 1, 4),
        (int) Math.min(16_384, maxOpenFiles() / 4 * 3),
        Math.clamp(machine.maxMemory() / 8, 64 << 20, MAX_MEMORY_BYTES),
        MAX_MEMORY_BYTES,
        Duration.ofSeconds(10),
        Duration.ofSeconds(30));
  }

  /** A watcher's connection is never evicted, so half of all connections are kept for calls. */
  int watchers() {
    return (int) Math.min(connections / 2, memoryBytes / WATCHER_BYTES);
  }

  /** Clients must leave the worker enough file descriptors for its disk, its peers and the log. */
  private static long maxOpenFiles() {
    return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
            && unix.getMaxFileDescriptorCount() > 0
        ? unix.getMaxFileDescriptorCount()
        : Integer.MAX_VALUE;
  }
}
