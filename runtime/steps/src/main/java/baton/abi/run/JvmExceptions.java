package baton.abi.run;

import baton.Abort;
import baton.Unsupported;
import baton.steps.calls.StaleCall;
import baton.steps.release.CompilerRelease;
import java.util.IllegalFormatConversionException;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Removes from the JVM's own exceptions what would differ between workers, since an application may
 * store or return their messages. The message of a null pointer depends on which copy of a split
 * method was running, and that of a failed cast has the address of a class loader.
 */
public final class JvmExceptions {
  /** Every wording that the JVM has, so that an application's own message is left alone. */
  private static final Pattern NULL_POINTER =
      Pattern.compile(
          "(Cannot (?:(?:invoke|read field|assign field) \"[^\"]*\""
              + "|(?:load from|store to) [a-z/]+ array|read the array length|throw exception"
              + "|(?:enter|exit) synchronized block)) because .*");

  private static final Pattern FAILED_CAST =
      Pattern.compile("(class \\S+ cannot be cast to class \\S+) \\(.*' @.*");

  /** The JVM names a class loader, and the class of one of the JDK's lambdas, with its address. */
  private static final Pattern ADDRESS =
      Pattern.compile(
          "(?<=\\$\\$Lambda)/0x\\p{XDigit}++|(?<=loader '[a-z-]{1,40}') @\\p{XDigit}++");

  /** Each text is printed once, since a client may cause it at every request. */
  private static final Set<String> PRINTED = ConcurrentHashMap.newKeySet();

  private static final int MOST_PRINTED = 1_000;

  private JvmExceptions() {}

  /** Returns what a handler is to see. A fault in generated code gets past every handler. */
  public static Throwable caught(Throwable thrown) {
    if (isBadCode(thrown)) {
      Execution execution = Execution.current();
      throw execution.meter.unsupported(reasonFor(thrown, execution));
    }
    return normalised(thrown);
  }

  /**
   * The message of the abort for a {@link LinkageError}. The JVM's own words go to the worker's
   * log, since they depend on the process and on what it has linked before.
   */
  static String reasonFor(Throwable badCode, Execution execution) {
    String reason = "Baton failed to run this code: ";
    if (!rewordsOutcomes(execution)) {
      return reason + badCode;
    } else if (PRINTED.size() < MOST_PRINTED && PRINTED.add(badCode.toString())) {
      System.getLogger(JvmExceptions.class.getName())
          .log(System.Logger.Level.WARNING, reason + badCode);
    }
    return reason + badCode.getClass().getName() + ". The worker's log has the details";
  }

  /**
   * The exception as a reply shows it. Every abort passes through here, wherever it was thrown, so
   * no path can keep the JVM's words. Baton's own aborts may quote other exceptions.
   */
  static Throwable inReply(Throwable thrown, Execution execution) {
    if (!rewordsOutcomes(execution)) {
      return thrown;
    } else if (isBadCode(thrown)) {
      return inPlaceOf(thrown, new Unsupported(reasonFor(thrown, execution)));
    } else if (thrown instanceof Unsupported || thrown instanceof StaleCall) {
      String steady = DateFailures.steady(withoutAddresses(String.valueOf(thrown.getMessage())));
      return steady.equals(thrown.getMessage())
          ? thrown
          : inPlaceOf(thrown, new Unsupported(steady));
    }
    return normalised(thrown);
  }

  /** The replies of earlier jars must replay as they were. */
  private static boolean rewordsOutcomes(Execution execution) {
    return execution.program.compiler().isAtLeast(CompilerRelease.V0_4_1);
  }

  /**
   * Whether the application's handlers must not see it, because it ends the visit. Any other error,
   * even an InternalError, is the application's to catch.
   */
  static boolean passesEveryHandler(Throwable thrown) {
    return thrown instanceof Abort
        || thrown instanceof StackOverflowError
        || thrown instanceof OutOfMemoryError;
  }

  static boolean isBadCode(Throwable thrown) {
    return thrown instanceof LinkageError;
  }

  /** The same exception, or one like it with a shorter message. Applying it twice is harmless. */
  static Throwable normalised(Throwable thrown) {
    if (thrown.getClass() == NullPointerException.class) {
      String action = steadyPart(NULL_POINTER, thrown);
      return action == null ? thrown : inPlaceOf(thrown, new NullPointerException(action));
    } else if (thrown.getClass() == ClassCastException.class) {
      String cast = steadyPart(FAILED_CAST, thrown);
      Throwable shorter = cast == null ? thrown : inPlaceOf(thrown, new ClassCastException(cast));
      return withoutAddresses(shorter, ClassCastException::new);
    } else if (thrown.getClass() == ArrayStoreException.class) {
      return withoutAddresses(thrown, ArrayStoreException::new);
    } else if (thrown instanceof IllegalFormatConversionException wrong
        && wrong.getClass() == IllegalFormatConversionException.class
        && wrong.getArgumentClass().isHidden()) {
      return inPlaceOf(
          thrown, new IllegalFormatConversionException(wrong.getConversion(), Object.class));
    }
    return DateFailures.normalised(thrown);
  }

  private static Throwable withoutAddresses(Throwable thrown, Function<String, Throwable> remake) {
    String message = String.valueOf(thrown.getMessage());
    String steady = withoutAddresses(message);
    return steady.equals(message) ? thrown : inPlaceOf(thrown, remake.apply(steady));
  }

  static String withoutAddresses(String text) {
    return ADDRESS.matcher(text).replaceAll("");
  }

  private static String steadyPart(Pattern wording, Throwable thrown) {
    Matcher message = wording.matcher(String.valueOf(thrown.getMessage()));
    return message.matches() ? message.group(1) : null;
  }

  static Throwable inPlaceOf(Throwable original, Throwable replacement) {
    if (Execution.wantsStackTraces()) {
      replacement.setStackTrace(original.getStackTrace());
    }
    return replacement;
  }
}
