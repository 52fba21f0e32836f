package baton.engine.cluster.support;

import baton.engine.cluster.port.LifecycleEvent;
import baton.engine.cluster.port.LogUnavailable;
import baton.engine.cluster.port.Platform;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Runs the blocking work of one part of a worker on other threads, retries it while the log is
 * unavailable, and hands the results back on the worker's thread. Once it is closed, results are
 * thrown away, so none reaches a role that has ended.
 */
public final class Jobs {
  private static final long RETRY_MILLIS = 50;
  private static final long NOTICE_MILLIS = 2_000;

  private final WorkerClock clock;
  private final Telemetry telemetry;
  private final Platform platform;
  private final List<Retry<?>> failing = new ArrayList<>();
  private long nextNoticeAt;
  private volatile boolean closed;

  public Jobs(WorkerClock clock, Telemetry telemetry, Platform platform) {
    this.clock = clock;
    this.telemetry = telemetry;
    this.platform = platform;
  }

  /** Runs the work once. */
  public <T> void attempt(Supplier<T> work, Consumer<T> done, Runnable logFailed) {
    attemptOrTell(work, done, _ -> logFailed.run());
  }

  /** Likewise, for a caller that needs to know what has failed. */
  public <T> void attemptOrTell(
      Supplier<T> work, Consumer<T> done, Consumer<LogUnavailable> failed) {
    platform.start(
        () -> {
          try {
            T result = work.get();
            return unlessClosed(() -> done.accept(result));
          } catch (LogUnavailable failure) {
            return unlessClosed(
                () -> {
                  complain(failure);
                  failed.accept(failure);
                });
          }
        });
  }

  /** Runs the work until the log lets it succeed. It is told how often it has failed. */
  public <T> void insist(IntFunction<T> work, Consumer<T> done) {
    insist(work, () -> 0, done);
  }

  /**
   * Likewise, for long work. It is not in trouble while that number, which any thread may raise,
   * rises.
   */
  public <T> void insist(IntFunction<T> work, LongSupplier progress, Consumer<T> done) {
    new Retry<>(work, progress, done).start();
  }

  public void after(long nanos, Runnable event) {
    platform.after(nanos, unlessClosed(event));
  }

  public void tick() {
    for (int i = 0; i < failing.size(); i++) {
      failing.get(i).noteProgress();
      if (failing.get(i).dueAt <= clock.now()) {
        failing.get(i).start();
      }
    }
  }

  /** The longest that any work which has failed at least once has been trying without progress. */
  public long troubleMillis() {
    long millis = 0;
    for (Retry<?> retry : failing) {
      millis = Math.max(millis, clock.now() - retry.advancedAt);
    }
    return millis;
  }

  public void close() {
    closed = true;
  }

  /** A long job may ask, and stop early. */
  public boolean isClosed() {
    return closed;
  }

  private Runnable unlessClosed(Runnable event) {
    return () -> {
      if (!closed) {
        event.run();
      }
    };
  }

  private void complain(LogUnavailable failure) {
    if (clock.now() >= nextNoticeAt) {
      nextNoticeAt = clock.now() + NOTICE_MILLIS;
      telemetry.notice(LifecycleEvent.LOG_TROUBLE, failure.getMessage());
    }
  }

  private final class Retry<T> {
    final IntFunction<T> work;
    final Consumer<T> done;
    final LongSupplier progress;
    long lastProgress;
    long advancedAt = clock.now();
    int failures;
    long dueAt;

    Retry(IntFunction<T> work, LongSupplier progress, Consumer<T> done) {
      this.work = work;
      this.done = done;
      this.progress = progress;
      lastProgress = progress.getAsLong();
    }

    void noteProgress() {
      long latest = progress.getAsLong();
      if (latest != lastProgress) {
        lastProgress = latest;
        advancedAt = clock.now();
      }
    }

    void start() {
      dueAt = WorkerClock.NEVER;
      int failuresSoFar = failures;
      attempt(() -> work.apply(failuresSoFar), this::succeeded, this::failed);
    }

    void succeeded(T result) {
      failing.remove(this);
      done.accept(result);
    }

    void failed() {
      noteProgress();
      if (failures++ == 0) {
        failing.add(this);
      }
      dueAt = clock.now() + RETRY_MILLIS;
    }
  }
}
