package baton.abi.run;

import java.time.DateTimeException;
import java.time.format.DateTimeParseException;
import java.util.Arrays;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The JDK keeps the fields of a parsed date in a hash table whose keys are enum constants, so their
 * order differs in each process. That order shows in two kinds of message, which this rewords.
 */
final class DateFailures {
  /** A parsed date prints as its unresolved fields, and then its chronology. */
  private static final Pattern FIELDS = Pattern.compile("\\{([^{}]*+)\\}(?=,)");

  private static final Pattern FIELD = Pattern.compile("[^=]++=-?\\d++");

  /** If several fields contradict the date, the JDK names whichever it meets first. */
  private static final Pattern CONFLICT =
      Pattern.compile(
          "Conflict found: (?:Field \\S++ -?\\d++ differs from \\S++ -?\\d++ derived from"
              + "|(Fields resolved to (?:two )?different \\w++): \\S++ \\S++$)");

  /** The JDK's chains are shorter, and an application's may be a cycle. */
  private static final int MOST_CAUSES = 4;

  private DateFailures() {}

  /** The same exception, or one like it whose message and causes are the same on every worker. */
  static Throwable normalised(Throwable thrown) {
    return normalised(thrown, MOST_CAUSES);
  }

  private static Throwable normalised(Throwable thrown, int causesLeft) {
    boolean isOfTheJdk =
        thrown.getClass() == DateTimeException.class
            || thrown.getClass() == DateTimeParseException.class;
    if (!isOfTheJdk) {
      // The JDK wraps whatever a query throws.
      return causesLeft < MOST_CAUSES ? JvmExceptions.normalised(thrown) : thrown;
    } else if (thrown.getMessage() == null) {
      return thrown;
    }
    String message = steady(JvmExceptions.withoutAddresses(thrown.getMessage()));
    if (message.equals(thrown.getMessage())) {
      return thrown; // The JDK's messages repeat whatever is unsteady in their causes'.
    }
    Throwable replacement =
        thrown instanceof DateTimeParseException failure
            ? new DateTimeParseException(
                message, failure.getParsedString(), failure.getErrorIndex())
            : new DateTimeException(message);
    if (thrown.getCause() instanceof Throwable cause) {
      replacement.initCause(causesLeft > 0 ? normalised(cause, causesLeft - 1) : cause);
    }
    Arrays.stream(thrown.getSuppressed()).forEach(replacement::addSuppressed);
    return JvmExceptions.inPlaceOf(thrown, replacement);
  }

  static String steady(String message) {
    String sorted = FIELDS.matcher(message).replaceAll(DateFailures::sorted);
    return CONFLICT
        .matcher(sorted)
        .replaceAll(
            found ->
                found.group(1) == null
                    ? "Conflict found: A field differs from the one derived from"
                    : "Conflict found: $1");
  }

  private static String sorted(MatchResult braces) {
    String[] fields = braces.group(1).split(", ", -1);
    if (Arrays.stream(fields).allMatch(FIELD.asMatchPredicate())) {
      Arrays.sort(fields);
    }
    return Matcher.quoteReplacement("{" + String.join(", ", fields) + "}");
  }
}
