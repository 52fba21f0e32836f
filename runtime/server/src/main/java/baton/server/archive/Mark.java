package baton.server.archive;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A place in one history, from which a reader goes on. It is one token, so that nobody keeps the
 * position without the history, in which another log would have other changes.
 *
 * @param position the last one that the reader has
 * @param history as {@link LogHead#markAt} names it
 */
public record Mark(long position, String history) {
  /** Every history begins here, so it names none. */
  public static final Mark BEGINNING = new Mark(-1, "");

  private static final Pattern TOKEN =
      Pattern.compile("(\\d{1,18})-([0-9a-f]{16}(_[0-9a-f]{16})?)");

  /** Empty unless the text has the form that {@link #toString} gives. */
  public static Optional<Mark> parse(String text) {
    Matcher token = TOKEN.matcher(text);
    return token.matches()
        ? Optional.of(new Mark(Long.parseLong(token.group(1)), token.group(2)))
        : Optional.of(BEGINNING).filter(beginning -> beginning.toString().equals(text));
  }

  /** Whether both are of one cluster, though perhaps of different histories. */
  public boolean isOfClusterOf(Mark other) {
    return history.replaceFirst("_.*", "").equals(other.history.replaceFirst("_.*", ""));
  }

  @Override
  public String toString() {
    return history.isEmpty() ? Long.toString(position) : position + "-" + history;
  }
}
