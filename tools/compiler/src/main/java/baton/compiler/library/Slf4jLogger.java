package baton.compiler.library;

/** {@code LoggingFacades} makes it implement the application's own version of SLF4J's interface. */
public final class Slf4jLogger extends NamedLogger {
  private Slf4jLogger(String name) {
    super(name);
  }

  public static Slf4jLogger getLogger(String name) {
    return new Slf4jLogger(name);
  }

  public static Slf4jLogger getLogger(Class<?> type) {
    return new Slf4jLogger(type.getName());
  }
}
