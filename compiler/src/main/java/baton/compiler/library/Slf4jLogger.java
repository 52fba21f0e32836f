package baton.compiler.library;

/** {@code Substitutes} makes it implement the application's own version of SLF4J's interface. */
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

  /** A last argument that is an exception is not put in the format. */
  void write(String level, String format, Object[] arguments) {
    int count = arguments == null ? 0 : arguments.length;
    Throwable thrown = count > 0 && arguments[count - 1] instanceof Throwable last ? last : null;
    String rest = String.valueOf(format);
    StringBuilder text = new StringBuilder();
    int from = 0;
    for (int i = 0, at;
        i < count - (thrown == null ? 0 : 1) && (at = rest.indexOf("{}", from)) >= 0;
        from = at + 2) {
      boolean isEscaped = at > from && rest.charAt(at - 1) == '\\';
      text.append(rest, from, isEscaped ? at - 1 : at)
          .append(isEscaped ? "{}" : textOf(arguments[i++]));
    }
    record(level, text.append(rest.substring(from)).toString(), thrown);
  }
}
