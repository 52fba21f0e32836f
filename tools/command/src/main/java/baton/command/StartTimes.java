package baton.command;

import java.lang.management.ManagementFactory;
import java.util.StringJoiner;

/**
 * Times the phases of a process's start, for one line in its output. They matter because every
 * client waits for them after a power loss.
 */
public final class StartTimes {
  private final StringJoiner phases = new StringJoiner(", ");
  private long lastMillis;

  /** The first phase began with the process, and each other when the one before it ended. */
  public void ended(String phase) {
    long millis = ManagementFactory.getRuntimeMXBean().getUptime();
    phases.add("%s %d".formatted(phase, millis - lastMillis));
    lastMillis = millis;
  }

  @Override
  public String toString() {
    return "started in %d ms: %s".formatted(lastMillis, phases);
  }
}
