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

  /** Clients must leave the worker enough file descriptors for its disk, its peers and the log. */
  private static long maxOpenFiles() {
    return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
            && unix.getMaxFileDescriptorCount() > 0
        ? unix.getMaxFileDescriptorCount()
        : Integer.MAX_VALUE;
  }
}
