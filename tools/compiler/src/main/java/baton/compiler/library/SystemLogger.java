package baton.compiler.library;

import java.util.ResourceBundle;

/** What {@code System.getLogger} gives. */
public final class SystemLogger extends NamedLogger implements System.Logger {
  private SystemLogger(String name) {
    super(name);
  }

  public static System.Logger getLogger(String name) {
    return new SystemLogger(name);
  }

  @Override
  public boolean isLoggable(Level level) {
    return level == Level.INFO || level == Level.WARNING || level == Level.ERROR;
  }

  @Override
  public void log(Level level, ResourceBundle unused, String text, Throwable thrown) {
    if (isLoggable(level)) {
      record(level == Level.WARNING ? "WARN" : level.name(), text, thrown);
    }
  }

  @Override
  public void log(Level level, ResourceBundle unused, String format, Object... arguments) {
    if (isLoggable(level)) {
      log(level, unused, numbered(format, arguments), (Throwable) null);
    }
  }

  @Override
  public void log(Level level, Object value) {
    if (isLoggable(level)) {
      log(level, null, textOf(value), (Throwable) null);
    }
  }
}
