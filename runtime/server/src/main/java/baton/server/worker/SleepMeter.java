package baton.server.worker;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.OptionalLong;
import java.util.function.LongSupplier;

/**
 * Measures how long the machine has been suspended, as a laptop often is. The JVM's monotonic clock
 * stands still meanwhile, so waking up looks like a jump of the time of day. Linux's uptime counts
 * sleep, and tells the two apart. On other systems every jump ahead is taken for sleep. One thread
 * at a time.
 */
final class SleepMeter {
  /** The uptime is read again only after the time of day has jumped by this much. */
  private static final long MIN_JUMP_MILLIS = 500;

  private final LongSupplier monotonicMillis;
  private final LongSupplier wallMillis;
  private final Path uptimeFile;

  // A lead is another clock's time, less the monotonic one.
  private final long firstWallLead;
  private final OptionalLong firstUptimeLead;
  private long lastWallLead;
  private long sleptMillis;

  SleepMeter(LongSupplier monotonicMillis, LongSupplier wallMillis, Path uptimeFile) {
    this.monotonicMillis = monotonicMillis;
    this.wallMillis = wallMillis;
    this.uptimeFile = uptimeFile;
    firstWallLead = lastWallLead = wallLead();
    firstUptimeLead = uptimeLead();
  }

  static SleepMeter ofThisMachine() {
    return new SleepMeter(
        () -> System.nanoTime() / 1_000_000, System::currentTimeMillis, Path.of("/proc/uptime"));
  }

  /** Since this was made. */
  long sleptMillis() {
    long wallLead = wallLead();
    if (Math.abs(wallLead - lastWallLead) >= MIN_JUMP_MILLIS) {
      lastWallLead = wallLead;
      if (firstUptimeLead.isEmpty()) {
        sleptMillis = Math.max(sleptMillis, wallLead - firstWallLead);
      } else {
        uptimeLead().ifPresent(lead -> sleptMillis = lead - firstUptimeLead.getAsLong());
      }
    }
    return sleptMillis;
  }

  private long wallLead() {
    return wallMillis.getAsLong() - monotonicMillis.getAsLong();
  }

  private OptionalLong uptimeLead() {
    try {
      double seconds = Double.parseDouble(Files.readString(uptimeFile).split(" ", 2)[0]);
      return OptionalLong.of((long) (1_000 * seconds) - monotonicMillis.getAsLong());
    } catch (IOException | NumberFormatException _) {
      return OptionalLong.empty();
    }
  }
}
