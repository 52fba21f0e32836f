package baton;

import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;

/**
 * A thread that runs only while the one that resumed it waits, so the whole stays sequential. One
 * that is never resumed again runs no {@code finally} block.
 */
final class Coroutine {
  /** Java 17 has no virtual threads. */
  private static final Optional<Method> NEW_VIRTUAL_EXECUTOR =
      Arrays.stream(Executors.class.getMethods())
          .filter(method -> method.getName().equals("newVirtualThreadPerTaskExecutor"))
          .filter(method -> Runtime.version().feature() >= 21)
          .findFirst();

  private final Semaphore bodysTurn = new Semaphore(0);
  private final Semaphore callersTurn = new Semaphore(0);
  private Thread thread;
  private Throwable thrown;

  /** The body begins at the first {@link #resume}. */
  Coroutine(Executor threads, Runnable body) {
    threads.execute(
        () -> {
          bodysTurn.acquireUninterruptibly();
          thread = Thread.currentThread();
          try {
            body.run();
          } catch (Throwable failure) {
            thrown = failure;
          }
          callersTurn.release();
        });
  }

  /**
   * Gives each task a thread. The JDK keeps other virtual threads for ever, but those of an
   * executor are collected along with it, and so with the world that holds it.
   */
  static Executor newThreads() {
    if (NEW_VIRTUAL_EXECUTOR.isEmpty()) {
      return task -> {
        Thread thread = new Thread(task, "baton-run");
        thread.setDaemon(true);
        thread.start();
      };
    }
    try {
      return (Executor) NEW_VIRTUAL_EXECUTOR.get().invoke(null);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("cannot make virtual threads", e);
    }
  }

  /** Runs the body until it suspends or ends, and throws what it throws. */
  void resume() {
    bodysTurn.release();
    callersTurn.acquireUninterruptibly();
    if (thrown != null) {
      Coroutine.<RuntimeException>rethrow(thrown);
    }
  }

  /** Only the body calls this. */
  void suspend() {
    callersTurn.release();
    bodysTurn.acquireUninterruptibly();
  }

  boolean isCurrent() {
    return Thread.currentThread().equals(thread);
  }

  boolean hasThrown() {
    return thrown != null;
  }

  @SuppressWarnings("unchecked")
  private static <T extends Throwable> void rethrow(Throwable thrown) throws T {
    throw (T) thrown;
  }
}
