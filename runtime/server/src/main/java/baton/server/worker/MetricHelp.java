package baton.server.worker;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Properties;

/** The help text of the engine's counters and gauges, which the engine knows only by name. */
final class MetricHelp {
  private static final Properties TEXTS = load();

  private MetricHelp() {}

  /** A name that has no text yet is spelt out, since Prometheus wants some help for each. */
  static String of(String name) {
    return TEXTS.getProperty(name, "This worker's " + name.replace('_', ' '));
  }

  private static Properties load() {
    try (InputStream file = MetricHelp.class.getResourceAsStream("metrics.properties")) {
      Properties texts = new Properties();
      texts.load(file);
      return texts;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
