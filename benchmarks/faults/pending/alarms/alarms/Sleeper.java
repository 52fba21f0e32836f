package alarms;

import baton.Run;
import baton.Workflow;
import java.time.Instant;

/** Waits with a deadline and a variable, for a signal that never comes. */
public final class Sleeper extends Run<Integer> {
  private final long dueMillis;
  private boolean isRoused;

  Sleeper(String key, long dueMillis) {
    super(key);
    this.dueMillis = dueMillis;
  }

  @Workflow
  public static void set(String prefix, int count, long dueMillis) {
    for (int i = 0; i < count; i++) {
      new Sleeper(prefix + "." + i, dueMillis).start();
    }
  }

  @Override
  protected Integer run() {
    int letters = key().length();
    return await("morning", Instant.ofEpochMilli(dueMillis), () -> isRoused) ? letters : -letters;
  }
}
