package baton.engine.schedule;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

class ErrandTest {
  private final AtomicInteger runs = new AtomicInteger();

  @Test
  void runsOnceWhoeverComesFirst() {
    Errand<Integer> errand = new Errand<>(_ -> runs.incrementAndGet());
    assertThat(errand.finish(null)).isEqualTo(1);
    errand.runUnlessTaken(null);
    assertThat(runs).hasValue(1);
  }

  @Test
  void theOtherThreadsFailureReachesTheEngine() {
    IllegalStateException failure = new IllegalStateException();
    Errand<Integer> errand =
        new Errand<>(
            _ -> {
              throw failure;
            });
    errand.runUnlessTaken(null);
    assertThatThrownBy(() -> errand.finish(null)).hasCause(failure);
  }

  @Test
  void aCancelledErrandNeverStarts() {
    Errand<Integer> errand = new Errand<>(_ -> runs.incrementAndGet());
    errand.cancel();
    errand.runUnlessTaken(null);
    assertThat(runs).hasValue(0);
  }

  @Test
  void cancellingWaitsForOneThatHasStarted() {
    CompletableFuture<Void> started = new CompletableFuture<>();
    Errand<Integer> errand =
        new Errand<>(
            _ -> {
              started.complete(null);
              LockSupport.parkNanos(50_000_000);
              return runs.incrementAndGet();
            });
    Thread.ofPlatform().start(() -> errand.runUnlessTaken(null));
    started.join();
    errand.cancel();
    assertThat(runs).hasValue(1);
  }
}
