package baton.server.worker;

import baton.engine.schedule.Errand;
import baton.steps.Runner;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;

/** An errand that is done once, by whichever thread comes to it first. */
final class SharedErrand<T> implements Errand<T> {
  private final Function<Runner, T> work;
  private final AtomicBoolean isTaken = new AtomicBoolean();
  private final CompletableFuture<T> result = new CompletableFuture<>();

  SharedErrand(Function<Runner, T> work) {
    this.work = work;
  }

  /** The runner must be the calling thread's own. */
  void runUnlessTaken(Runner runner) {
    if (isTaken.compareAndSet(false, true)) {
      try {
        result.complete(work.apply(runner));
      } catch (RuntimeException | Error failure) {
        result.completeExceptionally(failure);
      }
    }
  }

  /** Waits only if the other thread is in the middle of it. Its failure is thrown here. */
  @Override
  public T finish(Runner runner) {
    runUnlessTaken(runner);
    return result.join();
  }

  @Override
  public void cancel() {
    if (!isTaken.compareAndSet(false, true)) {
      result.exceptionally(_ -> null).join();
    }
  }
}
