package baton.command.output;

import baton.steps.calls.JsonWriter;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import org.slf4j.Logger;
import org.slf4j.Marker;
import org.slf4j.event.Level;
import org.slf4j.helpers.LegacyAbstractLogger;
import org.slf4j.helpers.MessageFormatter;

/** Writes each event to standard error as one line, which is a JSON object. */
final class JsonLogger extends LegacyAbstractLogger {
  private static final long serialVersionUID = 1;

  private final transient Logger levels;

  /** The other logger only says which levels are enabled. */
  JsonLogger(Logger levels) {
    this.levels = levels;
    name = levels.getName();
  }

  @Override
  protected void handleNormalizedLoggingCall(
      Level level, Marker marker, String pattern, Object[] arguments, Throwable thrown) {
    JsonWriter line = new JsonWriter();
    line.ascii("{\"time\":").string(Instant.now().truncatedTo(ChronoUnit.MILLIS).toString());
    line.ascii(",\"level\":").string(level.name());
    line.ascii(",\"logger\":").string(name);
    line.ascii(",\"message\":").string(MessageFormatter.basicArrayFormat(pattern, arguments));
    if (thrown != null) {
      StringWriter trace = new StringWriter();
      thrown.printStackTrace(new PrintWriter(trace));
      line.ascii(",\"exception\":").string(trace.toString());
    }
    line.ascii("}\n");
    System.err.write(line.array(), 0, line.size()); // One write, so threads' lines do not mix.
  }

  @Override
  public boolean isTraceEnabled() {
    return levels.isTraceEnabled();
  }

  @Override
  public boolean isDebugEnabled() {
    return levels.isDebugEnabled();
  }

  @Override
  public boolean isInfoEnabled() {
    return levels.isInfoEnabled();
  }

  @Override
  public boolean isWarnEnabled() {
    return levels.isWarnEnabled();
  }

  @Override
  public boolean isErrorEnabled() {
    return levels.isErrorEnabled();
  }

  @Override
  protected String getFullyQualifiedCallerName() {
    return null;
  }
}
