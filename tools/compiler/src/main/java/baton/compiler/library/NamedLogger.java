package baton.compiler.library;

import baton.abi.run.Logs;
import java.util.Objects;
import java.util.StringJoiner;

/**
 * What every kind of logger has in common. Levels below INFO are off, and cannot be set, since a
 * request must do the same work on every worker and in every replay.
 */
public abstract class NamedLogger {
  private final String name;

  NamedLogger(String name) {
    this.name = Objects.requireNonNull(name);
  }

  public final String getName() {
    return name;
  }

  final void record(String level, String text, Throwable thrown) {
    Logs.add(level, name, thrown == null ? text : text + ": " + thrown);
  }

  /** Fills in each {}. A last argument that is an exception is not put in the format. */
  final void write(String level, String format, Object[] arguments) {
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

  /**
   * Fills in the {0} and {1} of the JDK's loggers. Their formats, as in {0,number}, are not
   * applied.
   */
  static String numbered(String format, Object[] arguments) {
    String text = String.valueOf(format);
    for (int i = 0; arguments != null && i < arguments.length; i++) {
      text = text.replace("{" + i + "}", textOf(arguments[i]));
    }
    return text;
  }

  /** Logging an object that has no text of its own must not abort the request. */
  static String textOf(Object value) {
    if (value instanceof Object[] elements) {
      StringJoiner joined = new StringJoiner(", ", "[", "]");
      for (Object element : elements) {
        joined.add(textOf(element));
      }
      return joined.toString();
    }
    String name = Logs.nameIfUnprintable(value);
    try {
      return name != null ? name : String.valueOf(value);
    } catch (RuntimeException _) {
      return "[FAILED toString()]";
    }
  }
}
