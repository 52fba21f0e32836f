package baton.abi.charges;

import baton.Abort;
import baton.abi.meter.Meter;
import baton.abi.values.Context;

/** What compiled code calls at its loops, method entries and exception handlers. */
public final class ControlFlow {
  /** A loop counts its turns in a local variable, and pays only this often. */
  private static final int TURNS_PER_PAYMENT = 1024;

  private static final int TICKS_PER_CALL = 4;

  /**
   * The price of a catch. It covers the turns that a loop had not yet paid for when the exception
   * left it, and the time that throwing takes.
   */
  private static final int TICKS_PER_CATCH = 256 * Meter.TICKS_PER_TURN;

  /** The JVM takes about a microsecond to leave a compiled frame by an exception. */
  private static final int TICKS_PER_UNWOUND_CALL = 16 * Meter.TICKS_PER_TURN;

  private static final int INSTRUCTIONS_PER_TICK = 8;

  private ControlFlow() {}

  /** Counts one more turn, and returns how many are now unpaid. */
  public static int turn(int unpaidTurns) {
    if (unpaidTurns < TURNS_PER_PAYMENT) {
      return unpaidTurns + 1;
    }
    leaveLoop(unpaidTurns, Context.current().meter);
    return 1;
  }

  public static void leaveLoop(int unpaidTurns, Meter meter) {
    meter.spendTicks((long) unpaidTurns * (Meter.TICKS_PER_TURN + meter.chainTicks()));
  }

  /**
   * Charges for a call. Without that, a recursion that branches but is shallow, and has no loop,
   * could run for ever within the limits.
   */
  public static void enterMethod(Meter meter) {
    meter.spendTicks(TICKS_PER_CALL + meter.chainTicks());
  }

  /**
   * Charges for a long run of instructions. The price of a loop turn or a call covers only its
   * first few.
   */
  public static void instructions(int count, Meter meter) {
    meter.spendTicks(count / INSTRUCTIONS_PER_TICK);
  }

  /** Charges for making one of the JDK's exceptions, which records every frame on the stack. */
  public static void stackTrace(Meter meter) {
    meter.spendTicks((long) depth() * Meter.TICKS_PER_TURN);
  }

  private static int depth() {
    return Context.current() instanceof Context context ? context.depth : 0;
  }

  /** Runs before every catch and finally block, and throws if that block must not run. */
  public static void caught(Throwable thrown, Meter meter) {
    if (thrown instanceof OutOfMemoryError failureOfWorker) {
      throw failureOfWorker;
    }
    Abort abort = meter.verdict(thrown);
    if (abort != null) {
      throw abort;
    }
    // Unwinding is charged by the frame. The depth of the throw is not known, so this assumes the
    // greatest depth since the last catch.
    int depth = depth();
    int unwound = meter.takeDeepest(depth) - depth;
    meter.spendTicks(
        TICKS_PER_CATCH
            + (long) depth * Meter.TICKS_PER_TURN
            + (long) unwound * TICKS_PER_UNWOUND_CALL);
  }
}
