package baton.server.worker;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Takes a worker out of service without failing a call. First it drains: it reports that it is not
 * ready, and goes on serving while load balancers notice. Then it hands its partitions over.
 */
final class Departure {
  /** A load balancer probes more often than this. */
  private static final long PROBE_GAP_NANOS = TimeUnit.MINUTES.toNanos(1);

  private final EngineThread engine;
  private final Duration drainTime;
  private final AtomicBoolean hasBegun = new AtomicBoolean();
  private final CompletableFuture<Void> left = new CompletableFuture<>();
  private volatile long probedNanos = System.nanoTime() - PROBE_GAP_NANOS;

  Departure(EngineThread engine, Duration drainTime) {
    this.engine = engine;
    this.drainTime = drainTime;
  }

  void probed() {
    probedNanos = System.nanoTime();
  }

  boolean hasBegun() {
    return hasBegun.get();
  }

  /**
   * Completes when the process may exit. There is nothing to drain if nobody probes this worker, or
   * no other could take its calls.
   */
  CompletableFuture<Void> begin() {
    if (!hasBegun.getAndSet(true)) {
      boolean drains =
          System.nanoTime() - probedNanos < PROBE_GAP_NANOS && engine.members().size() > 1;
      CompletableFuture.delayedExecutor(drains ? drainTime.toMillis() : 0, TimeUnit.MILLISECONDS)
          .execute(() -> engine.post(worker -> worker.leave(() -> left.complete(null))));
    }
    return left;
  }
}
