package baton.steps.meter;

import baton.Abort;
import baton.steps.Context;

/** What compiled code calls at its loops, method entries and exception handlers. */
public final class Flow {
  /** A loop counts its turns in a local variable, and pays only this often. */
  private static final int TURNS_PER_PAYMENT = 1024;

  private static final int TICKS_PER_CALL = 4;

  /** An exception leaves a loop's last turns unpaid, and takes long itself. */
  private static final int TICKS_PER_CATCH = 256 * Meter.TICKS_PER_TURN;

  private Flow() {}

  /** Counts one more turn, and returns how many are now unpaid. */
  public static int turn(int unpaidTurns) {
    if (unpaidTurns < TURNS_PER_PAYMENT) {
      return unpaidTurns + 1;
    }
    leaveLoop(unpaidTurns, Context.current().meter);
    return 1;
  }

  public static void leaveLoop(int unpaidTurns, Meter meter) {
    meter.spendTicks((long) unpaidTurns * Meter.TICKS_PER_TURN);
  }

  /** Bounds a tree of calls that is wide but not deep, and has no loop. */
  public static void enterMethod(Meter meter) {
    meter.spendTicks(TICKS_PER_CALL);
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
    meter.spendTicks(TICKS_PER_CATCH);
  }
}
