package baton.server.archive;

import baton.abi.values.RunnerThread;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Does jobs side by side, and hands their results to its one calling thread in the order in which
 * they were submitted. A job may run an application's code. Its failure is thrown to the caller.
 */
public final class OrderedWork implements AutoCloseable {
  /** Enough that no thread is idle while the oldest job ends. */
  private static final int JOBS_FOR_A_THREAD = 2;

  private final int maxJobs;
  private final Queue<CompletableFuture<Runnable>> jobs = new ArrayDeque<>();

  /** Null if the calling thread does the jobs itself. */
  private final ExecutorService threads;

  /** With no threads, each job is done at once by the caller. */
  public OrderedWork(String name, int threadCount) {
    maxJobs = JOBS_FOR_A_THREAD * threadCount;
    threads =
        threadCount == 0
            ? null
            : Executors.newFixedThreadPool(threadCount, task -> newThread(name, task));
  }

  /** Blocks while too many jobs are under way. */
  public <T> void submit(Supplier<T> job, Consumer<T> then) {
    if (threads == null) {
      then.accept(job.get());
      return;
    }
    jobs.add(CompletableFuture.supplyAsync(job, threads).thenApply(got -> () -> then.accept(got)));
    while (jobs.size() > maxJobs) {
      var _ = finishOldest();
    }
  }

  /** Runs that once the results of all earlier jobs have been handed over. */
  public void then(Runnable next) {
    submit(() -> next, Runnable::run);
  }

  /** Returns false if no job was under way. */
  public boolean finishOldest() {
    if (jobs.isEmpty()) {
      return false;
    }
    Runnable handOver;
    try {
      handOver = jobs.remove().join();
    } catch (CompletionException failed) {
      throw failed.getCause() instanceof RuntimeException cause ? cause : failed;
    }
    handOver.run();
    return true;
  }

  public void finish() {
    while (!jobs.isEmpty()) {
      var _ = finishOldest();
    }
  }

  /** Jobs that have not begun are dropped. */
  @Override
  public void close() {
    jobs.forEach(job -> job.cancel(false));
    if (threads != null) {
      threads.shutdownNow();
    }
  }

  private static Thread newThread(String name, Runnable task) {
    Thread thread = new RunnerThread(name, task);
    thread.setDaemon(true);
    return thread;
  }
}
