package baton.abi.charges;

import baton.abi.meter.Meter;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HexFormat;
import java.util.regex.Pattern;

/**
 * Estimates from a pattern's text how far it can backtrack without reading a character, as {@code
 * (|)(|)(|)} can. Matching pays only for what it reads, so this is the work that would be free.
 */
final class RegexBacktracking {
  /** Far more than any pattern that was written to match something. */
  private static final double MOST_FREE_STEPS = 10_000;

  /** The price of reading a character covers this many steps or tests. */
  static final int ORDINARY_STEPS = 64;

  /**
   * Paths through a part of a pattern: those that read nothing, those that leave it after one read,
   * and the most that reach any point within it. A second path is tried only after a failure, so
   * {@code tried} is that most if nothing after the part fails. {@code mayFail} is whether the part
   * itself can, at the end of the text.
   */
  private record Paths(double empty, double afterRead, double most, double tried, boolean mayFail) {
    static final Paths NONE = new Paths(0, 0, 0, 0, true);
    static final Paths ZERO_WIDTH = new Paths(1, 0, 1, 1, false);
    static final Paths ASSERTION = new Paths(1, 0, 1, 1, true);
    static final Paths CHARACTER = new Paths(0, 1, 1, 1, true);

    Paths {
      empty = Math.min(empty, 2 * MOST_FREE_STEPS);
      afterRead = Math.min(afterRead, 2 * MOST_FREE_STEPS);
      most = Math.max(most, Math.max(empty, afterRead));
    }

    Paths then(Paths next) {
      double mostOfBoth = Math.max(most, Math.max(1, Math.max(empty, afterRead)) * next.most);
      return new Paths(
          empty * next.empty,
          Math.max(afterRead * next.empty, next.afterRead),
          mostOfBoth,
          next.mayFail ? mostOfBoth : Math.max(tried, next.tried),
          mayFail || next.mayFail);
    }

    Paths or(Paths other) {
      return new Paths(
          empty + other.empty,
          Math.max(afterRead, other.afterRead),
          Math.max(most, other.most),
          Math.max(tried, other.tried),
          mayFail && other.mayFail);
    }

    Paths atLeast(double times) {
      if (times == 0) {
        return or(ZERO_WIDTH);
      }
      double once = mayFail && times > 1 ? most : tried;
      return empty == 0
          ? new Paths(0, afterRead, most, once, mayFail)
          : new Paths(StrictMath.pow(empty, times), afterRead, most * times, once * times, mayFail);
    }
  }

  private static final class Group {
    boolean looksAround;
    int flagsOutside;
    Paths branches = Paths.NONE;
    Paths before = Paths.ZERO_WIDTH;
    Paths last = Paths.ZERO_WIDTH;

    void add(Paths part) {
      before = before.then(last);
      last = part;
    }

    Paths endBranch() {
      branches = branches.or(before.then(last));
      before = Paths.ZERO_WIDTH;
      last = Paths.ZERO_WIDTH;
      return looksAround ? new Paths(1, 0, branches.most, branches.most, true) : branches;
    }
  }

  private final String regex;
  private final Meter meter;
  private final Deque<Group> outer = new ArrayDeque<>();
  private Group group = new Group();
  private int flags;
  private int next;

  /**
   * Whether some text is left. An optional character is then read, even where it is passed over.
   */
  private final boolean isWithinText;

  private boolean isAfterCharacter;

  /** The parts that read nothing since the last that reads, and the most of those in a row. */
  private int emptyParts;

  private int mostEmptyParts;

  /** The most members of any class that the JDK tests one by one. */
  private int mostMembers;

  private RegexBacktracking(String regex, int flags, boolean isWithinText, Meter meter) {
    this.isWithinText = isWithinText;
    this.regex = withoutQuotations(regex);
    this.flags = flags;
    this.meter = meter;
  }

  /** A malformed pattern may pass, for the JDK to refuse. */
  static void requireFew(String regex, int flags, Meter meter) {
    if ((flags & Pattern.LITERAL) != 0 || (regex.indexOf('(') < 0 && regex.indexOf('{') < 0)) {
      return;
    }
    if (read(regex, flags, false, meter).group.endBranch().most > MOST_FREE_STEPS) {
      throw meter.limitExceeded("a regular expression with too many ways to match nothing");
    }
  }

  /**
   * What a pattern may do beyond an ordinary one: steps that read nothing, at each place that it
   * tries and at the end of the text, and tests of each character that it reads.
   */
  record Excess(long steps, long stepsAtEnd, long tests) {
    static final Excess NONE = new Excess(0, 0, 0);
  }

  static Excess excessOf(String regex, int flags, Meter meter) {
    if ((flags & Pattern.LITERAL) != 0) {
      return Excess.NONE;
    }
    RegexBacktracking atEnd = read(regex, flags, false, meter);
    Paths whole = atEnd.group.endBranch();
    long steps = 0;
    if (atEnd.excessSteps(whole.most) > 0) {
      RegexBacktracking within = read(regex, flags, true, meter);
      steps = within.excessSteps(within.group.endBranch().most);
    }
    return new Excess(
        steps, atEnd.excessSteps(whole.tried), Math.max(0, atEnd.mostMembers - ORDINARY_STEPS));
  }

  private long excessSteps(double paths) {
    return Math.max(0, (long) Math.min(paths, MOST_FREE_STEPS) + mostEmptyParts - ORDINARY_STEPS);
  }

  private static RegexBacktracking read(
      String regex, int flags, boolean isWithinText, Meter meter) {
    RegexBacktracking reader = new RegexBacktracking(regex, flags, isWithinText, meter);
    while (reader.hasNext()) {
      reader.readOne();
      if (reader.outer.size() > Math.max(meter.limits().depth(), 100)) {
        throw meter.tooDeep();
      }
    }
    return reader;
  }

  /** The JDK turns quotations into escapes before it looks at anything else, even at comments. */
  static String withoutQuotations(String regex) {
    StringBuilder plain = new StringBuilder();
    for (int at = 0; at < regex.length(); ) {
      if (regex.startsWith("\\Q", at)) {
        int end = regex.indexOf("\\E", at + 2);
        end = end < 0 ? regex.length() : end;
        for (int i = at + 2; i < end; i++) {
          char c = regex.charAt(i);
          if (i == at + 2 && c >= '0' && c <= '9') {
            plain.append("\\x3");
          } else if (c < 0x80 && !Character.isLetterOrDigit(c)) {
            plain.append('\\');
          }
          plain.append(c);
        }
        at = end + 2;
      } else {
        int end = Math.min(at + (regex.charAt(at) == '\\' ? 2 : 1), regex.length());
        plain.append(regex, at, end);
        at = end;
      }
    }
    return plain.toString();
  }

  private void readOne() {
    boolean followsCharacter = isAfterCharacter;
    isAfterCharacter = false;
    switch (regex.charAt(next++)) {
      case '(' -> open();
      case ')' -> close();
      case '|' -> group.endBranch();
      case '?', '*' -> repeat(isWithinText && followsCharacter ? 1 : 0);
      case '+' -> repeat(1);
      case '{' -> repeat(count());
      case '[' -> characterClass();
      case '\\' -> add(escape());
      case '^' -> add(Paths.ASSERTION);
      case '$' -> add(Paths.ZERO_WIDTH);
      default -> add(Paths.CHARACTER);
    }
  }

  private void add(Paths part) {
    isAfterCharacter = part.empty == 0;
    emptyParts = part.empty == 0 ? 0 : emptyParts + 1;
    mostEmptyParts = Math.max(mostEmptyParts, emptyParts);
    group.add(part);
  }

  private void open() {
    outer.push(group);
    group = new Group();
    group.flagsOutside = flags;
    if (!take('?')) {
      return;
    }
    boolean isBehindOrNamed = take('<');
    group.looksAround = take('=') || take('!');
    if (group.looksAround || take('>')) {
      return;
    } else if (isBehindOrNamed) {
      skipPast('>');
      return;
    }
    for (boolean sets = true; hasNext() && !take(':'); ) {
      char letter = regex.charAt(next++);
      if (letter == ')') { // Only flags, which last to the end of the group around them.
        group = outer.pop();
        group.add(Paths.ZERO_WIDTH);
        return;
      }
      int flag = letter == 'x' ? Pattern.COMMENTS : letter == 'd' ? Pattern.UNIX_LINES : 0;
      sets &= letter != '-';
      flags = sets ? flags | flag : flags & ~flag;
    }
  }

  private void close() {
    if (!outer.isEmpty()) {
      Paths whole = group.endBranch();
      flags = group.flagsOutside;
      group = outer.pop();
      add(whole);
      isAfterCharacter = false; // A group may fail before it reads.
    }
  }

  private void repeat(double leastTimes) {
    group.last = group.last.atLeast(leastTimes);
    var _ = take('?') || take('+');
    group.add(Paths.ZERO_WIDTH); // The JDK applies a further count to the empty text.
  }

  private double count() {
    double count = 0;
    while (hasNext() && Character.isDigit(regex.charAt(next))) {
      count = Math.min(count * 10 + Character.digit(regex.charAt(next++), 10), Integer.MAX_VALUE);
    }
    skipPast('}');
    return count;
  }

  private void characterClass() {
    openClass();
    int members = 0;
    boolean isLastCounted = false;
    boolean endsRange = false;
    for (int depth = 1; depth > 0 && hasNext(); ) {
      char c = regex.charAt(next++);
      if (!Character.isLowSurrogate(c)) {
        // Single characters of Latin-1 share one table, and a range is one member.
        boolean isCounted = c > 0xFF || "\\[-&".indexOf(c) >= 0;
        members += isCounted && (c == '[' || !(endsRange || (c == '-' && isLastCounted))) ? 1 : 0;
        isLastCounted = isCounted && !endsRange;
        endsRange = c == '-' && !endsRange;
      }
      switch (c) {
        case '\\' -> {
          int start = next;
          escape();
          skipDigitsOfEscapeAt(start);
        }
        case '[' -> {
          openClass();
          depth++;
        }
        case ']' -> depth--;
        case '-', '&' -> requireNoBracketAfterBlanks();
        default -> {}
      }
    }
    mostMembers = Math.max(mostMembers, members);
    add(Paths.CHARACTER);
  }

  private void skipDigitsOfEscapeAt(int start) {
    int end = start + (regex.startsWith("u", start) ? 5 : regex.startsWith("x", start) ? 3 : 0);
    while (next < Math.min(end, regex.length()) && HexFormat.isHexDigit(regex.charAt(next))) {
      next++;
    }
  }

  /** A class cannot be empty, so a bracket that would close it at once is a member. */
  private void openClass() {
    next += regex.startsWith("^", next) ? 1 : 0;
    take(']');
  }

  /** Whether the JDK then takes the bracket for a member depends on more than is known here. */
  private void requireNoBracketAfterBlanks() {
    int before = next;
    if (hasNext()
        && next > before
        && (regex.charAt(before) == '#' || "[]&".indexOf(regex.charAt(next)) >= 0)) {
      throw meter.unsupported(
          "a regular expression with a comment, or a blank and a bracket, right after - or & in a class");
    }
  }

  private Paths escape() {
    char letter = next < regex.length() ? regex.charAt(next++) : '\\';
    if ("pPxN".indexOf(letter) >= 0 && take('{')) {
      skipPast('}');
    } else if (letter == 'k') {
      skipPast('>');
    } else if (letter == 'b' && regex.startsWith("{g}", next)) {
      skipPast('}');
    } else if (letter == 'c' && hasNext()) {
      next++;
    } else if (letter >= '1' && letter <= '9') {
      while (hasNext() && Character.isDigit(regex.charAt(next))) {
        next++; // They may be part of the group's number.
      }
    }
    if (letter == 'z' || letter == 'Z') {
      return Paths.ZERO_WIDTH;
    }
    return "bBAGk123456789".indexOf(letter) >= 0 ? Paths.ASSERTION : Paths.CHARACTER;
  }

  /** Under the flag x, it first passes over blanks and comments. */
  private boolean hasNext() {
    boolean inComment = false;
    for (; (flags & Pattern.COMMENTS) != 0 && next < regex.length(); next++) {
      char c = regex.charAt(next);
      inComment = inComment ? !endsComment(c) : c == '#';
      if (!inComment && c != ' ' && (c < '\t' || c > '\r')) {
        break;
      }
    }
    return next < regex.length();
  }

  private boolean endsComment(char c) {
    boolean isOtherLineEnd = c == '\r' || c == 0x85 || c == 0x2028 || c == 0x2029;
    return c == 0 || c == '\n' || (isOtherLineEnd && (flags & Pattern.UNIX_LINES) == 0);
  }

  private boolean take(char wanted) {
    boolean isNext = hasNext() && regex.charAt(next) == wanted;
    next += isNext ? 1 : 0;
    return isNext;
  }

  private void skipPast(char end) {
    while (hasNext() && !take(end)) {
      next++;
    }
  }
}
