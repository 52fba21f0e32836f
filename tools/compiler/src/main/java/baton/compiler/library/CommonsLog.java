package baton.compiler.library;

/**
 * {@code LoggingFacades} makes it implement the application's own version of Commons Logging's
 * interface.
 */
public final class CommonsLog extends NamedLogger {
  private CommonsLog(String name) {
    super(name);
  }

  public static CommonsLog getLog(String name) {
    return new CommonsLog(name);
  }

  public static CommonsLog getLog(Class<?> type) {
    return new CommonsLog(type.getName());
  }
}
