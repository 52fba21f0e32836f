package baton.lognode;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.TimeUnit;

/**
 * Measures this node's disk by timing a small synced write several times a second. Kafka's own
 * timings would show neither a write that hangs nor the speed of an idle disk.
 */
final class DiskProbe {
  private record Reading(long lastNanos, boolean writing, long sinceNanos) {}

  private volatile Reading reading = new Reading(0, false, 0);

  /** What the last write took, or the present one so far if that is more. */
  int syncMillis() {
    Reading seen = reading;
    long soFarNanos = seen.writing() ? System.nanoTime() - seen.sinceNanos() : 0;
    long millis = TimeUnit.NANOSECONDS.toMillis(Math.max(seen.lastNanos(), soFarNanos));
    return Math.clamp(millis, 0, Integer.MAX_VALUE);
  }

  /** Returns only by failing. */
  void run(Path file) throws IOException, InterruptedException {
    try (FileChannel channel =
        FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      for (; ; Thread.sleep(SlowDiskPolicy.TICK_MILLIS)) {
        long startNanos = System.nanoTime();
        reading = new Reading(reading.lastNanos(), true, startNanos);
        channel.write(ByteBuffer.allocate(Long.BYTES).putLong(0, startNanos), 0);
        channel.force(true);
        reading = new Reading(System.nanoTime() - startNanos, false, 0);
      }
    }
  }
}
