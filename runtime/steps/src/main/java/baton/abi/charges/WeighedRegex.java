package baton.abi.charges;

import baton.abi.charges.MeteredRegex.Input;
import baton.abi.charges.RegexBacktracking.Excess;
import baton.abi.meter.Meter;
import baton.abi.values.Context;
import java.util.Collections;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Matches at a price that depends on the pattern. One with a class of thousands of characters, or
 * with thousands of ways to match nothing, does that much more for each character that it reads.
 *
 * <p>Each public method but the first four replaces the JDK's method of that name, and takes the
 * receiver first.
 */
public final class WeighedRegex {
  private static final int BYTES_PER_COMPILED_CHARACTER = 32;
  private static final int TICKS_PER_STEP = 2;
  private static final int TICKS_PER_TEST = 3;

  /** Only spares reading a pattern again: the price is the same without it. */
  private static final Map<Pattern, Excess> EXCESSES =
      Collections.synchronizedMap(new WeakHashMap<>());

  private WeighedRegex() {}

  /** Before a pattern is compiled into a node or two for each of its characters. */
  public static void fits(Object regex, Meter meter) {
    meter.requireRoom(LibrarySizes.count(regex) * BYTES_PER_COMPILED_CHARACTER);
  }

  /** {@code pattern} is a {@link Pattern}, its text, or a {@link Matcher} of it. */
  public static Object input(Object pattern, Object text) {
    return pattern == null || text == null ? text : input(excessOf(pattern), (CharSequence) text);
  }

  /** Lets the result of {@link #input} see where its matcher's region ends. */
  public static void reads(Object matcher, Object input) {
    ((Input) input).matcher = (Matcher) matcher;
  }

  /**
   * After a match from a fixed start. One that failed at the end of the text may have tried every
   * way there without a read.
   */
  public static void tried(Object attempt, boolean matched, Meter meter) {
    Matcher matcher = (Matcher) attempt;
    if (!matched && matcher.hitEnd()) {
      meter.spendTicks(excessOf(matcher).stepsAtEnd() * TICKS_PER_STEP);
    }
  }

  public static boolean matches(String text, String regex) {
    return matches(matcher(text, regex));
  }

  public static String[] split(String text, String regex) {
    return split(text, regex, 0);
  }

  public static String[] split(String text, String regex, int limit) {
    return regex.length() <= 2
        ? MeteredRegex.split(text, regex, limit)
        : compile(regex).split(input(excessOf(regex), text), limit);
  }

  public static String[] splitWithDelimiters(String text, String regex, int limit) {
    return compile(regex).splitWithDelimiters(input(excessOf(regex), text), limit);
  }

  public static String replaceAll(String text, String regex, String replacement) {
    return MeteredRegex.replaceAll(matcher(text, regex), replacement);
  }

  public static String replaceFirst(String text, String regex, String replacement) {
    return MeteredRegex.replaceFirst(matcher(text, regex), replacement);
  }

  public static Predicate<String> asPredicate(Pattern pattern) {
    return text -> pattern.matcher(input(excessOf(pattern), text)).find();
  }

  public static Predicate<String> asMatchPredicate(Pattern pattern) {
    return text -> matches(pattern.matcher(input(excessOf(pattern), text)));
  }

  private static boolean matches(Matcher matcher) {
    boolean matches = matcher.matches();
    tried(matcher, matches, Context.current().meter);
    return matches;
  }

  private static Matcher matcher(String text, String regex) {
    return compile(regex).matcher(input(excessOf(regex), text));
  }

  private static Pattern compile(String regex) {
    fits(regex, Context.current().meter);
    return MeteredRegex.compile(regex);
  }

  /** A search may try every place and read nothing at all, so one pass is paid for beforehand. */
  private static Input input(Excess excess, CharSequence text) {
    long stepTicks = excess.steps() * TICKS_PER_STEP;
    Context.current().meter.spendTicks(LibrarySizes.count(text) * stepTicks);
    return new Input(
        text, stepTicks + excess.tests() * TICKS_PER_TEST, excess.stepsAtEnd() * TICKS_PER_STEP);
  }

  private static Excess excessOf(Object pattern) {
    return switch (pattern) {
      case Matcher matcher -> excessOf(matcher.pattern());
      case Pattern compiled when isSimple(compiled.pattern()) -> Excess.NONE;
      case Pattern compiled ->
          EXCESSES.computeIfAbsent(compiled, _ -> read(compiled.pattern(), compiled.flags()));
      default -> isSimple((String) pattern) ? Excess.NONE : read((String) pattern, 0);
    };
  }

  private static boolean isSimple(String regex) {
    return regex.length() < RegexBacktracking.ORDINARY_STEPS
        && regex.indexOf('(') < 0
        && regex.indexOf('{') < 0;
  }

  private static Excess read(String regex, int flags) {
    return RegexBacktracking.excessOf(regex, flags, Context.current().meter);
  }
}
