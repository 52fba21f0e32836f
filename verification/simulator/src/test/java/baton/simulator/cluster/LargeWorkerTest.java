package baton.simulator.cluster;

import static baton.simulator.cluster.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.batch.Submission;
import baton.engine.batch.SubmissionReply;
import baton.engine.cluster.port.LifecycleEvent;
import baton.engine.cluster.settings.Settings;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Two small workers and a large one, and a request whose 8 MB of entities fit only that. */
class LargeWorkerTest {
  private static final byte[] LARGE_CALL =
      RelayProgram.message(1, IntStream.range(0, 80).mapToObj(post -> "p" + post).toList());

  private final EventLoop eventLoop = new EventLoop(1, null);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          eventLoop,
          Settings.DEFAULT
              .with("expectedWorkers", 3)
              .with("allocatedBytes", 1 << 20)
              .with("budgetBytes", 1 << 20),
          new SimulatedReleases(List.of(new RelayProgram(0, 100_000)), () -> {}));
  private final List<SimulatedMachine> small = List.of(cluster.addMachine(), cluster.addMachine());
  private final SimulatedMachine large = cluster.addMachine();
  private final List<LifecycleEvent> notices = new ArrayList<>();

  @Test
  void aReplayThatNoHeapHoldsWaitsForALargeWorker() {
    SubmissionReply first = killAfterALargeCall(8 << 20);

    assertThat(notices)
        .contains(LifecycleEvent.REPLAY_NEEDS_LARGER_WORKER)
        .doesNotContain(LifecycleEvent.SERVING);

    restart(large);
    assertThat(call("a").body()).isEqualTo(first.body());
  }

  @Test
  void aSmallWorkerThatReturnsMeanwhileDoesNotKeepItOut() {
    SubmissionReply first = killAfterALargeCall(8 << 20);
    small.getFirst().stop();
    small.getFirst().start();
    eventLoop.runFor(20 * SECOND);

    restart(large);
    assertThat(call("a").body()).isEqualTo(first.body());
  }

  @Test
  void aReplayThatExceedsOnlyTheBudgetsGoesOn() {
    SubmissionReply first = killAfterALargeCall(16 << 20);

    assertThat(call("a").body()).isEqualTo(first.body());
  }

  private SubmissionReply killAfterALargeCall(long smallHeapBytes) {
    cluster.settings = cluster.settings.with("snapshotMillis", Integer.MAX_VALUE);
    small.forEach(machine -> machine.heapBytes = smallHeapBytes);
    form();
    SubmissionReply reply = call("a");
    assertThat(reply.status()).isEqualTo(SubmissionReply.Status.COMMITTED);
    large.stop();
    eventLoop.runFor(90 * SECOND);
    return reply;
  }

  private void form() {
    large.settings = () -> cluster.settings.with("budgetBytes", 64 << 20);
    small.forEach(SimulatedMachine::start);
    restart(large);
    cluster.noticeObserver = notices::add;
  }

  private void restart(SimulatedMachine machine) {
    machine.stop();
    machine.start();
    assertThat(eventLoop.runUntil(cluster::isWhole, 10 * SECOND)).isTrue();
  }

  /** Returns null if it must be retried. */
  private SubmissionReply call(String id) {
    List<SubmissionReply> replies = new ArrayList<>();
    List<Submission> calls = List.of(new Submission.Call(id, LARGE_CALL));
    small
        .getFirst()
        .process()
        .orElseThrow()
        .post(worker -> worker.submit(0, calls, all -> replies.add(all[0])));
    assertThat(eventLoop.runUntil(() -> !replies.isEmpty(), 20 * SECOND)).isTrue();
    return replies.getFirst();
  }
}
