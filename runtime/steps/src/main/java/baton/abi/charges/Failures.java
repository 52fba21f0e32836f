package baton.abi.charges;

import baton.abi.MethodTest;
import baton.abi.meter.Meter;

/**
 * Charges for the messages that the JDK makes for exceptions. Each is a new copy of some text,
 * which may be a client's, and a request can keep any number of them.
 */
public final class Failures {
  /** The fixed price of an exception covers a message of an ordinary length. */
  private static final int FREE_CHARACTERS = 256;

  private static final MethodTest BUILDS_MESSAGE =
      new MethodTest(
          "getMessage",
          method ->
              method.getDeclaringClass() != Throwable.class
                  && method.getDeclaringClass() != NullPointerException.class
                  && method.getDeclaringClass().getClassLoader() == null);

  private Failures() {}

  /** An exception that is given only a cause takes that one's text as its message. */
  public static void wrapped(Object cause, Meter meter) {
    if (cause instanceof Throwable && !(cause instanceof NullPointerException)) {
      Allocation.bytes(Nesting.leastCharacters(cause) - FREE_CHARACTERS, meter);
    }
  }

  /** A text that is too long for a number is quoted in full by the exception that says so. */
  public static void quoted(Object text, Meter meter) {
    Allocation.bytes(LibrarySizes.count(text) - FREE_CHARACTERS, meter);
  }

  public static void quoted(Object text, long from, long to, Meter meter) {
    if (from >= 0 && to <= LibrarySizes.count(text)) {
      Allocation.bytes(to - from - FREE_CHARACTERS, meter);
    }
  }

  /** Some, such as {@code URISyntaxException}, build their message each time that it is read. */
  public static void message(Object exception, Object message, Meter meter) {
    if (BUILDS_MESSAGE.get(exception.getClass())) {
      quoted(message, meter);
    }
  }
}
