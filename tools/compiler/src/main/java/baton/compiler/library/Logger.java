package baton.compiler.library;

import java.util.function.Supplier;
import java.util.logging.Level;

/** Takes the place of {@code java.util.logging.Logger}, which many libraries use. */
public class Logger extends NamedLogger {
  private Logger(String name) {
    super(name);
  }

  public static Logger getLogger(String name) {
    return new Logger(name);
  }

  public boolean isLoggable(Level level) {
    return level.intValue() >= Level.INFO.intValue();
  }

  public void log(Level level, String text, Throwable thrown) {
    if (isLoggable(level)) {
      int rank = level.intValue();
      record(
          rank >= Level.SEVERE.intValue()
              ? "ERROR"
              : rank >= Level.WARNING.intValue() ? "WARN" : "INFO",
          text,
          thrown);
    }
  }

  public void log(Level level, String text) {
    log(level, text, (Throwable) null);
  }

  public void log(Level level, String format, Object argument) {
    log(level, format, new Object[] {argument});
  }

  public void log(Level level, String format, Object[] arguments) {
    if (isLoggable(level)) {
      log(level, numbered(format, arguments));
    }
  }

  public void log(Level level, Supplier<String> text) {
    if (isLoggable(level)) {
      log(level, text.get());
    }
  }

  public void severe(String text) {
    log(Level.SEVERE, text);
  }

  public void severe(Supplier<String> text) {
    log(Level.SEVERE, text);
  }

  public void warning(String text) {
    log(Level.WARNING, text);
  }

  public void warning(Supplier<String> text) {
    log(Level.WARNING, text);
  }

  public void info(String text) {
    log(Level.INFO, text);
  }

  public void info(Supplier<String> text) {
    log(Level.INFO, text);
  }

  public void fine(String text) {
    log(Level.FINE, text);
  }

  public void fine(Supplier<String> text) {
    log(Level.FINE, text);
  }

  public void finer(String text) {
    log(Level.FINER, text);
  }

  public void finer(Supplier<String> text) {
    log(Level.FINER, text);
  }

  public void finest(String text) {
    log(Level.FINEST, text);
  }

  public void finest(Supplier<String> text) {
    log(Level.FINEST, text);
  }
}
