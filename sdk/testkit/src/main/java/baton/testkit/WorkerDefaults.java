package baton.testkit;

import java.util.Locale;
import java.util.TimeZone;
import java.util.function.Supplier;

/**
 * Gives application code the default locale and zone that it has on a worker. They are the whole
 * JVM's, so the machine's come back once no testkit is running any.
 */
final class WorkerDefaults {
  private static final TimeZone UTC = TimeZone.getTimeZone("UTC");

  private static int userCount;
  private static Runnable restore;

  private WorkerDefaults() {}

  static <T> T during(Supplier<T> work) {
    enter();
    try {
      return work.get();
    } finally {
      leave();
    }
  }

  private static synchronized void enter() {
    if (userCount++ == 0) {
      Locale locale = Locale.getDefault();
      Locale display = Locale.getDefault(Locale.Category.DISPLAY);
      Locale format = Locale.getDefault(Locale.Category.FORMAT);
      TimeZone zone = TimeZone.getDefault();
      restore =
          () -> {
            Locale.setDefault(locale);
            Locale.setDefault(Locale.Category.DISPLAY, display);
            Locale.setDefault(Locale.Category.FORMAT, format);
            TimeZone.setDefault(zone);
          };
      Locale.setDefault(Locale.US);
      TimeZone.setDefault(UTC);
    }
  }

  private static synchronized void leave() {
    if (--userCount == 0) {
      restore.run();
    }
  }
}
