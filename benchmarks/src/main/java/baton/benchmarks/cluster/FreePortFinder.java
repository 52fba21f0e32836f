package baton.benchmarks.cluster;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.OptionalInt;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/** Finds room for a cluster, below the ports that the kernel hands to outgoing connections. */
public final class FreePortFinder {
  private static final int BLOCK = 1_000;
  private static final int LOWEST = Integer.getInteger("baton.ports.from", 10_000);
  private static final int BLOCKS = (Integer.getInteger("baton.ports.to", 32_000) - LOWEST) / BLOCK;

  /** The kernel may hold a port for a minute after its last connection has closed. */
  private static final int PATIENCE_SECONDS = 70;

  private FreePortFinder() {}

  /** The first of a thousand ports that are free just now. */
  public static int freeBlock() throws IOException {
    for (int second = 0; second < PATIENCE_SECONDS; second++) {
      OptionalInt port = findBlock();
      if (port.isPresent()) {
        return port.getAsInt();
      }
      LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(1));
    }
    throw new IOException("Found no thousand free ports. Choose with --port.");
  }

  private static OptionalInt findBlock() {
    int first = ThreadLocalRandom.current().nextInt(BLOCKS);
    return IntStream.range(first, first + BLOCKS)
        .map(block -> LOWEST + block % BLOCKS * BLOCK)
        .filter(port -> IntStream.range(port, port + BLOCK).allMatch(FreePortFinder::isFree))
        .findFirst();
  }

  private static boolean isFree(int port) {
    try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return true;
    } catch (IOException taken) {
      return false;
    }
  }
}
