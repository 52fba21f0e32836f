package baton.server.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

class SharedErrandTest {
  private final AtomicInteger runs = new AtomicInteger();

  @Test
  void runsOnceWhoeverComesFirst() {
    SharedErrand<Integer> errand = new SharedErrand<>(_ -> runs.incrementAndGet());
    assertThat(errand.finish(null)).isEqualTo(1);
    errand.runUnlessTaken(null);
    assertThat(runs).hasValue(1);
  }

  @Test
  void theOtherThreadsFailureReachesTheEngine() {
    IllegalStateException failure = new IllegalStateException();
    SharedErrand<Integer> errand =
        new SharedErrand<>(
            _ -> {
              throw failure;
            });
    errand.runUnlessTaken(null);
    assertThatThrownBy(() -> errand.finish(null)).hasCause(failure);
  }

  @Test
  void aCancelledErrandNeverStarts() {
    SharedErrand<Integer> errand = new SharedErrand<>(_ -> runs.incrementAndGet());
    errand.cancel();
    errand.runUnlessTaken(null);
    assertThat(runs).hasValue(0);
  }

  @Test
  void cancellingWaitsForOneThatHasStarted() {
    CompletableFuture<Void> started = new CompletableFuture<>();
    SharedErrand<Integer> errand =
        new SharedErrand<>(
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
