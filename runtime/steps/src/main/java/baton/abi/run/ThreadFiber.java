package baton.abi.run;

import baton.abi.values.Context;
import baton.abi.values.RunnerThread;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;

/**
 * A fiber on a thread of its own, which needs no JVM flag but pays for two hand-overs each turn. A
 * virtual thread would not do: its stack is too small for the depth that the limits allow.
 */
final class ThreadFiber implements Fiber {
  private static final Executor THREADS =
      Executors.newCachedThreadPool(
          task -> {
            Thread thread = new RunnerThread("baton-fiber", task);
            thread.setDaemon(true);
            return thread;
          });

  private final Execution execution;
  private final Semaphore fiberTurn = new Semaphore(0);
  private final Semaphore runnerTurn = new Semaphore(0);
  private boolean isDiscarded;

  ThreadFiber(Execution execution, Runnable task) {
    this.execution = execution;
    THREADS.execute(
        () -> {
          fiberTurn.acquireUninterruptibly();
          try {
            Context.install(execution);
            task.run();
          } finally {
            Context.install(null);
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
