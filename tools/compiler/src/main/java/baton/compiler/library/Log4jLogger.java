package baton.compiler.library;

/** {@code LoggingFacades} makes it implement the application's own version of Log4j's interface. */
public final class Log4jLogger extends NamedLogger {
  private Log4jLogger(String name) {
    super(name);
  }

  public static Log4jLogger getLogger(String name) {
    return new Log4jLogger(name);
  }

  public static Log4jLogger getLogger(Class<?> type) {
    return new Log4jLogger(type.getName());
  }
}
