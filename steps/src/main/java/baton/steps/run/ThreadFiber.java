package baton.steps.run;

import baton.steps.Context;
import java.util.concurrent.Semaphore;

/** A fiber on a virtual thread, which needs no JVM flag but pays for two hand-overs each turn. */
final class ThreadFiber implements Fiber {
  private final Execution execution;
  private final Semaphore fiberTurn = new Semaphore(0);
  private final Semaphore runnerTurn = new Semaphore(0);
  private boolean isDiscarded;

  ThreadFiber(Execution execution, Runnable task) {
    this.execution = execution;
    Thread.startVirtualThread(
        () -> {
          fiberTurn.acquireUninterruptibly();
          try {
            Context.install(execution);
            task.run();
          } finally {
            runnerTurn.release();
          }
        });
  }

  @Override
  public void run() {
    fiberTurn.release();
    runnerTurn.acquireUninterruptibly();
  }

  @Override
  public void pause() {
    runnerTurn.release();
    fiberTurn.acquireUninterruptibly();
    if (isDiscarded) {
      throw new Discarded();
    }
  }

  /** It may be called during another transaction's visit, whose depth the handlers would reset. */
  @Override
  public void discard() {
    int depth = execution.depth;
    isDiscarded = true;
    run();
    execution.depth = depth;
  }
}
