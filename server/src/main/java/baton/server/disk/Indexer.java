package baton.server.disk;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayDeque;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/**
 * Changes the tables on a second thread while a store is being opened, so that the first can go on
 * reading and decompressing. Steps run in order, and only a few may wait.
 */
final class Indexer implements AutoCloseable {
  private static final int MOST_WAITING_STEPS = 8;

  interface Step {
    void run() throws IOException;
  }

  private final ExecutorService thread =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("indexer").daemon().factory());
  private final ArrayDeque<Future<?>> waiting = new ArrayDeque<>();

  /** Throws what an earlier step threw. */
  void add(Step step) throws IOException {
    awaitAllBut(MOST_WAITING_STEPS);
    waiting.add(
        thread.submit(
            () -> {
              step.run();
              return null;
            }));
  }

  void finish() throws IOException {
    awaitAllBut(0);
  }

  /** Waits for the running step, which reads files that the caller may be about to unmap. */
  @Override
  public void close() {
    waiting.forEach(step -> step.cancel(false));
    thread.close();
  }

  private void awaitAllBut(int count) throws IOException {
    try {
      while (waiting.size() > count) {
        waiting.remove().get();
      }
    } catch (ExecutionException failure) {
      switch (failure.getCause()) {
        case IOException problem -> throw problem;
        case RuntimeException problem -> throw problem;
        default -> throw new IllegalStateException("cannot index the store", failure.getCause());
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }
}
