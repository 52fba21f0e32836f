package baton.server.tls;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class HandshakeQueueTest {
  private static final long STEP_NANOS = 2_000_000;

  private final List<String> ran = new ArrayList<>();
  private final List<String> refused = new ArrayList<>();
  private long nanos;
  private long dueNanos;
  private Runnable due;
  private final HandshakeQueue queue =
      new HandshakeQueue(
          () -> nanos,
          (task, delayNanos) -> {
            assertThat(due).isNull();
            due = task;
            dueNanos = nanos + delayNanos;
          });

  @Test
  void aFloodGetsHalfOfTheThreadHoweverLongItWasIdle() {
    nanos += 1_000_000 * STEP_NANOS;
    long start = nanos;
    flood(1_000);
    drain();

    assertThat(ran).hasSize(1_000);
    assertThat(1_000 * STEP_NANOS - (nanos - start) / 2)
        .isBetween(0L, HandshakeQueue.BURST_NANOS + STEP_NANOS);
  }

  @Test
  void anotherAddressIsNeitherRefusedNorKeptBehindAFlood() {
    flood(3 * HandshakeQueue.MAX_WAITING);
    ran.clear();
    arrive("other");
    drain();

    assertThat(ran).hasSize(HandshakeQueue.MAX_WAITING).startsWith("flood", "other");
    assertThat(refused).containsOnly("flood");
  }

  /** Behind a TCP load balancer, all clients have one address. */
  @Test
  void knownIssueAFloodKeepsOutAClientOfItsOwnAddress() {
    flood(3 * HandshakeQueue.MAX_WAITING);
    queue.add("flood", new Step("customer"), false);
    flood(3 * HandshakeQueue.MAX_WAITING);
    drain();

    assertThat(refused).contains("customer");
    assertThatThrownBy(() -> assertThat(ran).contains("customer"))
        .isInstanceOf(AssertionError.class);
  }

  @Test
  void aClosedConnectionCostsNothingAndOneThatHasBegunGoesFirst() {
    flood(100);
    ran.clear();
    Step closed = new Step("closed");
    queue.add("flood", closed, false);
    queue.add("flood", new Step("begun"), true);
    queue.remove("flood", closed);
    drain();

    assertThat(ran).startsWith("begun").doesNotContain("closed");
  }

  private void flood(int count) {
    for (int i = 0; i < count; i++) {
      arrive("flood");
    }
  }

  private void arrive(String address) {
    if (queue.mayRunNow()) {
      queue.runTimed(new Step(address)::run);
    } else {
      queue.add(address, new Step(address), false);
    }
  }

  private void drain() {
    while (due != null) {
      Runnable task = due;
      due = null;
      nanos = Math.max(nanos, dueNanos);
      task.run();
    }
  }

  private final class Step implements HandshakeQueue.Step {
    private final String name;

    Step(String name) {
      this.name = name;
    }

    @Override
    public void run() {
      nanos += STEP_NANOS;
      ran.add(name);
    }

    @Override
    public void refuse() {
      refused.add(name);
    }
  }
}
