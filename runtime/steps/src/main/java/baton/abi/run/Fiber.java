package baton.abi.run;

import baton.Abort;

/**
 * A Java stack that can be set aside, for a remote call beneath frames that cannot be split. It
 * never runs at the same time as the code that runs it.
 */
sealed interface Fiber permits StackFiber, ThreadFiber {
  /** Unwinds a fiber that is no longer wanted, past all of the application's handlers. */
  final class Discarded extends Abort {
    Discarded() {
      super("discarded");
    }
  }

  static Fiber of(Execution execution, Runnable task) {
    return StackFiber.IS_AVAILABLE
        ? new StackFiber(execution, task)
        : new ThreadFiber(execution, task);
  }

  /** Starts or continues the task, and returns when it pauses or ends. */
  void run();

  /** Called by the task. */
  void pause();

  /** Frees a paused fiber. */
  void discard();
}
