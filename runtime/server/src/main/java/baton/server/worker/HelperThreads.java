package baton.server.worker;

import baton.abi.values.RunnerThread;
import baton.engine.run.SpareThreads;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;

/**
 * A few threads that the engine thread can use for parallel work, such as encoding entities. The
 * engine thread takes tasks too, and waits only for those that a helper has begun, so a helper that
 * gets no core costs nothing.
 */
final class HelperThreads {
  /** More would mostly wait for memory. */
  private static final int MAX_THREADS = 3;

  private static final class Work {
    final SpareThreads.Task task;
    final int taskCount;
    final AtomicInteger next = new AtomicInteger();
    final CountDownLatch unfinished;
    final AtomicReference<Throwable> failure = new AtomicReference<>();

    Work(int taskCount, SpareThreads.Task task) {
      this.task = task;
      this.taskCount = taskCount;
      unfinished = new CountDownLatch(taskCount);
    }

    void takePart(int thread) {
      for (int index = next.getAndIncrement(); index < taskCount; index = next.getAndIncrement()) {
        try {
          task.run(index, thread);
        } catch (RuntimeException | Error problem) {
          failure.compareAndSet(null, problem);
        }
        unfinished.countDown();
      }
    }
  }

  private final List<Executor> helpers;

  HelperThreads(int coreCount) {
    helpers =
        Stream.generate(HelperThreads::newHelper)
            .limit(Math.min(MAX_THREADS, coreCount - 1))
            .toList();
  }

  int count() {
    return helpers.size();
  }

  void runAll(int taskCount, SpareThreads.Task task) {
    Work work = new Work(taskCount, task);
    for (int i = 0; i < helpers.size(); i++) {
      int thread = i + 1;
      helpers.get(i).execute(() -> work.takePart(thread));
    }
    work.takePart(0);
    try {
      work.unfinished.await();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("the engine thread was interrupted", e);
    }
    if (work.failure.get() instanceof Throwable problem) {
      throw new IllegalStateException("a task of the engine has failed", problem);
    }
  }

  /** Work that it has not come to when the next arrives has been done by the others. */
  private static Executor newHelper() {
    return new ThreadPoolExecutor(
        1,
        1,
        0,
        TimeUnit.SECONDS,
        new ArrayBlockingQueue<>(1),
        task -> {
          Thread thread = new RunnerThread("helper", task);
          thread.setDaemon(true);
          return thread;
        },
        new ThreadPoolExecutor.DiscardOldestPolicy());
  }
}
