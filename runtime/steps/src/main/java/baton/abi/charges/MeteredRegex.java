package baton.abi.charges;

import baton.abi.meter.Meter;
import baton.abi.values.Context;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Regular expressions that are charged for each character that they read, since backtracking can
 * take exponential time. Each public method but the first three replaces the JDK's method of that
 * name, and takes the receiver first. Where {@link WeighedRegex} has a method of the same name, the
 * one here serves only the jars of 0.2.0, whose requests must replay at the old prices.
 */
public final class MeteredRegex {
  private static final int TICKS_PER_READ = Meter.TICKS_PER_TURN;
  private static final int TICKS_PER_COMPILED_CHARACTER = 16;
  private static final Pattern SETS_COMMENTS = Pattern.compile("\\(\\?[a-wyzU]*+x");
  private static final int PAIRS_PER_TICK = 8;
  private static final int SHORT_CHARACTERS = 4096;
  private static final int SHORT_GRAPHEME_CHARACTERS = 64;

  /**
   * The JDK recurses for each repetition of a group. Counting its frames makes a long match abort
   * at the same point everywhere, whatever the size of the stack.
   */
  private static final int MOST_FRAMES = 10_000;

  private static final int READS_PER_LOOK_AT_STACK = 1024;
  private static final int TICKS_PER_FRAME = 64;

  /** A match that does not backtrack reads the last character about once for each optional part. */
  private static final int FREE_READS_AT_END = 32;

  private MeteredRegex() {}

  public static Object input(Object text) {
    return text == null ? null : new Input((CharSequence) text);
  }

  public static void compiled(Object regex, Meter meter) {
    compiled(regex, 0, meter);
  }

  public static void compiled(Object regex, long flags, Meter meter) {
    meter.spendTicks(LibrarySizes.count(regex) * TICKS_PER_COMPILED_CHARACTER);
    if (regex instanceof String text) {
      RegexBacktracking.requireFew(text, (int) flags, meter);
      if (text.length() > SHORT_CHARACTERS) {
        long literal = longestLiteral(text, flags);
        meter.spendTicks(literal * literal / PAIRS_PER_TICK);
      }
      if ((flags & Pattern.CANON_EQ) != 0 && (flags & Pattern.LITERAL) == 0) {
        NormalForms.equivalents(text, meter);
      }
      for (int at = text.indexOf('{'), end; at >= 0; at = text.indexOf('{', end)) {
        end = text.indexOf('}', at) < 0 ? text.length() : text.indexOf('}', at);
        Cases.folded(text.substring(at, end), meter); // It may name a class of characters.
      }
    }
  }

  /** The JDK compares an opening literal with itself at every shift. */
  private static int longestLiteral(String regex, long flags) {
    if ((flags & (Pattern.LITERAL | Pattern.COMMENTS)) != 0
        || SETS_COMMENTS.matcher(regex).find()) {
      return regex.length();
    }
    String plain = RegexBacktracking.withoutQuotations(regex);
    int longest = 0;
    for (int at = 0, run = 0; at < plain.length(); at++) {
      run = "|()[.*+?".indexOf(plain.charAt(at)) >= 0 ? 0 : run + 1;
      longest = Math.max(longest, run);
      if (plain.charAt(at) == '\\') {
        at += plain.startsWith("c", at + 1) ? 2 : 1;
      }
    }
    return longest;
  }

  public static boolean matches(String text, String regex) {
    return matcher(text, regex).matches();
  }

  public static String[] split(String text, String regex) {
    return split(text, regex, 0);
  }

  public static String[] split(String text, String regex, int limit) {
    if (text.length() < SHORT_CHARACTERS && regex.length() <= 2) {
      Context.current().meter.allocate(text.length());
      return text.split(regex, limit);
    }
    return compile(regex).split(new Input(text), limit);
  }

  public static String[] splitWithDelimiters(String text, String regex, int limit) {
    return compile(regex).splitWithDelimiters(new Input(text), limit);
  }

  public static String replaceAll(String text, String regex, String replacement) {
    return replaceAll(matcher(text, regex), replacement);
  }

  public static String replaceFirst(String text, String regex, String replacement) {
    return replaceFirst(matcher(text, regex), replacement);
  }

  public static String replaceAll(Matcher matcher, String replacement) {
    return replaceAll(matcher, _ -> replacement);
  }

  public static String replaceFirst(Matcher matcher, String replacement) {
    return replaceFirst(matcher, _ -> replacement);
  }

  public static String replaceAll(Matcher matcher, Function<MatchResult, String> replacer) {
    return matcher.replaceAll(paying(replacer));
  }

  public static String replaceFirst(Matcher matcher, Function<MatchResult, String> replacer) {
    return matcher.replaceFirst(paying(replacer));
  }

  public static Predicate<String> asPredicate(Pattern pattern) {
    return text -> pattern.matcher(new Input(text)).find();
  }

  public static Predicate<String> asMatchPredicate(Pattern pattern) {
    return text -> pattern.matcher(new Input(text)).matches();
  }

  private static Function<MatchResult, String> paying(Function<MatchResult, String> replacer) {
    return match -> {
      String replacement = replacer.apply(match);
      Context.current().meter.allocate(LibrarySizes.count(replacement));
      return replacement;
    };
  }

  private static Matcher matcher(String text, String regex) {
    return compile(regex).matcher(new Input(text));
  }

  static Pattern compile(String regex) {
    compiled(regex, Context.current().meter);
    return Pattern.compile(regex);
  }

  static final class Input implements CharSequence {
    private final CharSequence text;
    private final long ticksPerRead;
    private final long ticksAtEnd;
    private int reads;
    private int readsAtEnd;
    private int countedEnd;
    private long longestGrapheme;

    /** Null unless the application has the matcher, and so may give it a region. */
    Matcher matcher;

    Input(CharSequence text) {
      this(text, 0, 0);
    }

    Input(CharSequence text, long moreTicksPerRead, long ticksAtEnd) {
      this.ticksAtEnd = ticksAtEnd;
      this.text = text;
      ticksPerRead = TICKS_PER_READ + moreTicksPerRead;
    }

    @Override
    public char charAt(int index) {
      Meter meter = Context.current().meter;
      meter.spendTicks(ticksPerRead);
      if (ticksAtEnd > 0 && isEnd(index + 1) && countReadAtEnd() > FREE_READS_AT_END) {
        meter.spendTicks(ticksAtEnd);
      }
      if (++reads % READS_PER_LOOK_AT_STACK == 0) {
        long frames = framesOfMatching();
        meter.spendTicks(frames * TICKS_PER_FRAME);
        if (frames >= MOST_FRAMES) {
          throw meter.tooDeep();
        }
      }
      return text.charAt(index);
    }

    @Override
    public int length() {
      return text.length();
    }

    @Override
    public CharSequence subSequence(int start, int end) {
      Allocation.bytes(LibrarySizes.STRING_BYTES + end - start, Context.current().meter);
      return text.subSequence(start, end);
    }

    /**
     * Under {@code CANON_EQ}, which a pattern can also set for itself, the JDK calls this to
     * normalise each prefix of the grapheme that it has just read.
     */
    @Override
    public String toString() {
      if (reads > SHORT_GRAPHEME_CHARACTERS) {
        if (longestGrapheme == 0) {
          longestGrapheme = NormalForms.longestGrapheme(text.toString());
        }
        Context.current().meter.spendTicks(longestGrapheme * longestGrapheme);
      }
      return text.toString();
    }

    private boolean isEnd(int index) {
      return index == text.length() || (matcher != null && index == matcher.regionEnd());
    }

    /** Each region starts anew, since one matcher may be moved over a text line by line. */
    private int countReadAtEnd() {
      if (matcher != null && matcher.regionEnd() != countedEnd) {
        countedEnd = matcher.regionEnd();
        readsAtEnd = 0;
      }
      return ++readsAtEnd;
    }

    private static long framesOfMatching() {
      return StackWalker.getInstance()
          .walk(
              frames ->
                  frames
                      .map(StackWalker.StackFrame::getClassName)
                      .dropWhile(name -> !name.startsWith("java.util.regex."))
                      .takeWhile(name -> name.startsWith("java.util.regex."))
                      .limit(MOST_FRAMES)
                      .count());
    }
  }
}
