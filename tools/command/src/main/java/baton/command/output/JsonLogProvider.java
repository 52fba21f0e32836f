package baton.command.output;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.ILoggerFactory;
import org.slf4j.Logger;
import org.slf4j.simple.SimpleServiceProvider;

/** Makes SLF4J write JSON. The levels are still those of {@code simplelogger.properties}. */
public final class JsonLogProvider extends SimpleServiceProvider {
  private final Map<String, Logger> loggers = new ConcurrentHashMap<>();

  /** It takes effect only if nothing has asked for a logger yet. */
  public static void install() {
    System.setProperty("slf4j.provider", JsonLogProvider.class.getName());
    // Or SLF4J would announce the provider, in a line that is not JSON.
    System.setProperty("slf4j.internal.verbosity", "WARN");
  }

  @Override
  public ILoggerFactory getLoggerFactory() {
    ILoggerFactory plain = super.getLoggerFactory();
    return name -> loggers.computeIfAbsent(name, _ -> new JsonLogger(plain.getLogger(name)));
  }
}
