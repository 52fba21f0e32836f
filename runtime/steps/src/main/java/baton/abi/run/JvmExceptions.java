package baton.abi.run;

import baton.Abort;
import java.util.IllegalFormatConversionException;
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

  /** The class of one of the JDK's lambdas has its address in its name. */
  private static final Pattern LAMBDA_ADDRESS = Pattern.compile("(\\$\\$Lambda)/0x\\p{XDigit}+");

  private JvmExceptions() {}

  /** Returns what a handler is to see. A fault in generated code gets past every handler. */
  public static Throwable caught(Throwable thrown) {
    if (isBadCode(thrown)) {
      throw Execution.current().meter.unsupported("Baton failed to run this code: " + thrown);
    }
    return normalised(thrown);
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
    Matcher address = LAMBDA_ADDRESS.matcher(String.valueOf(thrown.getMessage()));
    return address.find() ? inPlaceOf(thrown, remake.apply(address.replaceAll("$1"))) : thrown;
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
