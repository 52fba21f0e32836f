package baton.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.temporal.ChronoUnit;

/**
 * A monotonic clock that stands still while threads wait for a core, by Linux's pressure stall
 * information. A crowded host slows it, and a node that waits for a timeout or a lock does not.
 */
final class UncrowdedClock {
  private static final Path PRESSURE = Path.of("/proc/pressure/cpu");

  private UncrowdedClock() {}

  static Duration read() {
    return Duration.ofNanos(System.nanoTime()).minus(timeWaitedForCores());
  }

  private static Duration timeWaitedForCores() {
    try {
      String some = Files.readAllLines(PRESSURE).getFirst();
      return Duration.of(Long.parseLong(some.replaceFirst(".*total=", "")), ChronoUnit.MICROS);
    } catch (IOException systemDoesNotTell) {
      return Duration.ZERO;
    }
  }
}
