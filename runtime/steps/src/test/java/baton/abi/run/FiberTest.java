package baton.abi.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class FiberTest {
  private final Execution execution = new Execution(List.of(), null, null, null);
  private final List<String> events = new ArrayList<>();
  private Fiber fiber;

  @Test
  void aStackFiberTakesTurnsWithItsRunner() {
    assertThat(StackFiber.IS_AVAILABLE).isTrue();
    takeTurns(task -> new StackFiber(execution, task));
  }

  @Test
  void aThreadFiberTakesTurnsWithItsRunner() {
    takeTurns(task -> new ThreadFiber(execution, task));
  }

  private void takeTurns(Function<Runnable, Fiber> create) {
    fiber =
        create.apply(
            () -> {
              events.add("started");
              fiber.pause();
              events.add("resumed");
            });
    events.add("created");
    fiber.run();
    events.add("paused");
    fiber.run();
    assertThat(events).containsExactly("created", "started", "paused", "resumed");
  }

  @Test
  void aDiscardedThreadUnwindsWithoutDisturbingTheRunningVisit() {
    fiber =
        new ThreadFiber(
            execution,
            () -> {
              try {
                fiber.pause();
              } catch (Fiber.Discarded discarded) {
                execution.depth = 1;
                events.add("unwound");
              }
            });
    fiber.run();
    execution.depth = 7;
    fiber.discard();
    assertThat(events).containsExactly("unwound");
    assertThat(execution.depth).isEqualTo(7);
  }

  @Test
  void aThreadDiscardedInsideASortLeavesTheListAlone() {
    List<Integer> list = new baton.abi.util.ArrayList<>(List.of(2, 1));
    Comparator<Integer> remote =
        (_, _) -> {
          fiber.pause();
          return 0;
        };
    fiber =
        new ThreadFiber(
            execution,
            () -> {
              try {
                list.sort(remote);
              } catch (Fiber.Discarded discarded) {
                events.add("unwound");
              }
            });
    fiber.run();
    list.set(0, 7); // As undoing the transaction's earlier write would.
    fiber.discard();
    assertThat(events).containsExactly("unwound");
    assertThat(list).containsExactly(7, 1);
  }
}
