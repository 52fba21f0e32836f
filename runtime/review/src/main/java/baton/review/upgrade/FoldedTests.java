package baton.review.upgrade;

import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What kotlinc knew of a variable at a wait, and the marks that folding its tests may have left in
 * the code after that wait. A folded test goes by what the code would store, and not by what a
 * waiting run has stored.
 *
 * @param fact a number, a character's number in quotes, {@link #NULL}, {@link #NOT_NULL} or the
 *     name of the value's class. Empty if nothing is known
 * @param digest of that code
 * @param testCount how often that code tests the variable for null or for a class
 * @param flags a character for each whole number that it pushes, of which a folded comparison
 *     leaves one: 0 or 1 for those, and a dot for any other
 * @param lineGaps for each line that begins with no code, as of a folded {@code if}, how many lines
 *     later the code goes on
 */
public record FoldedTests(
    String fact, String digest, int testCount, String flags, List<Integer> lineGaps) {
  public static final String NULL = "(null)";
  public static final String NOT_NULL = "(not null)";

  /** For a field, and for a variable of Java's. */
  public static final FoldedTests NONE = new FoldedTests("", "", 0, "", List.of());

  /** Whether the next version may have folded a test to what it would not give in this one. */
  boolean mayDifferIn(FoldedTests next) {
    if (!hasAnotherFactIn(next) || digest.equals(next.digest)) {
      return false;
    } else if (keepsItsSignIn(next)) {
      // Such edits are common and such tests are rare, so only a mark of one counts.
      return !lineGaps.equals(next.lineGaps) || flipsAFlagIn(next);
    }
    // Only a success is folded for an object, so this version has each test that its own may fail.
    return next.isLiteral() || fact.equals(NULL) || next.testCount < testCount;
  }

  /** The same for any later version, in which only the mark of a further {@code if} counts. */
  boolean gainsATestIn(FoldedTests later) {
    return hasAnotherFactIn(later) && later.isLiteral() && later.lineGaps.size() > lineGaps.size();
  }

  private boolean hasAnotherFactIn(FoldedTests next) {
    return !next.fact.isEmpty() && !next.fact.equals(fact);
  }

  private boolean isLiteral() {
    return fact.equals(NULL) || fact.startsWith("'") || fact.matches("-?[0-9]+");
  }

  private boolean keepsItsSignIn(FoldedTests next) {
    return Stream.of("[1-9][0-9]*", "-[0-9]+")
        .anyMatch(sign -> fact.matches(sign) && next.fact.matches(sign));
  }

  private boolean flipsAFlagIn(FoldedTests next) {
    return !flags.equals(next.flags)
        && flags.replace('1', '0').equals(next.flags.replace('1', '0'));
  }

  void write(ByteWriter out) {
    out.writeString(fact).writeString(digest).writeUnsigned(testCount);
    out.writeString(flags).writeUnsigned(lineGaps.size());
    lineGaps.forEach(out::writeUnsigned);
  }

  static FoldedTests read(ByteReader in) {
    return new FoldedTests(
        in.readString(),
        in.readString(),
        in.readBelow(Integer.MAX_VALUE),
        in.readString(),
        IntStream.range(0, in.readCount()).mapToObj(_ -> in.readBelow(Integer.MAX_VALUE)).toList());
  }
}
