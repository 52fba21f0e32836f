package baton.abi.jdk;

import baton.Abort;
import baton.abi.MethodTest;
import baton.abi.Replaces;
import baton.abi.codec.EncodableThrowable;
import baton.abi.codec.NullCauses;
import baton.abi.journal.MarkWord;
import baton.abi.values.Context;

/**
 * Replaces the JDK's methods that change an exception, such as {@code addSuppressed}. Those changes
 * cannot be undone, so they abort if the exception is stored or frozen.
 */
public final class Exceptions {
  private static final MethodTest INHERITS_INIT_CAUSE =
      new MethodTest(
          "initCause",
          method -> method.getDeclaringClass().getClassLoader() == null,
          Throwable.class);

  private Exceptions() {}

  @Replaces(Throwable.class)
  public static void addSuppressed(Throwable exception, Throwable suppressed) {
    boolean isMistake = suppressed == null || suppressed == exception;
    if (isMistake
        || !(exception instanceof EncodableThrowable own && own.batonIgnoresSuppressed())) {
      requireOwn(exception).addSuppressed(suppressed);
    }
  }

  @Replaces(Throwable.class)
  public static Throwable initCause(Throwable exception, Throwable cause) {
    return requireOwn(exception).initCause(cause);
  }

  /** Before a call that may run the JDK's {@code initCause}, or the application's. */
  public static void beforeInitCause(Throwable exception, Throwable cause) {
    if (exception != null && INHERITS_INIT_CAUSE.get(exception.getClass())) {
      requireOwn(exception);
      if (cause == null) {
        NullCauses.causeGiven(exception);
      }
    }
  }

  /**
   * Wraps what is given to a stream's {@code onClose}. The JDK adds such a handler's exception to
   * whichever came before it, and that may be a stored one.
   */
  public static Runnable closeHandler(Runnable handler) {
    if (handler == null) {
      return null;
    }
    return () -> {
      try {
        handler.run();
      } catch (Abort | StackOverflowError | OutOfMemoryError endsTheVisit) {
        throw endsTheVisit;
      } catch (Throwable failure) {
        throw Context.current().meter.unsupported("an exception from a stream's onClose handler");
      }
    };
  }

  public static Throwable requireOwn(Throwable exception) {
    long mark = MarkWord.of(exception);
    if (MarkWord.isFrozen(mark) || MarkWord.isInState(mark)) {
      throw Context.current()
          .meter
          .unsupported(
              "a change to an exception that is stored or shared. Make a new one with it as the cause");
    }
    return exception;
  }
}
