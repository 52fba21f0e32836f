package baton.simulator.cluster;

import static baton.simulator.cluster.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.engine.batch.Submission;
import baton.engine.batch.SubmissionReply;
import baton.engine.cluster.port.ClusterMember;
import baton.engine.cluster.port.ClusterVersion;
import baton.engine.cluster.port.LifecycleEvent;
import baton.engine.cluster.settings.Settings;
import baton.steps.Facts;
import baton.steps.program.Program;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Two small workers and a large one, and a request whose 8 MB of entities fit only that. */
class LargeWorkerTest {
  private static final byte[] LARGE_CALL =
      RelayProgram.message(1, IntStream.range(0, 80).mapToObj(post -> "p" + post).toList());

  private static final int POST_BYTES = 100_000;

  /** The size that a post claims after a call. */
  private long measuredBytes = POST_BYTES;

  /** A relay does not say that it has read the time, which a slow host must know. */
  private final Program timeless =
      new InterceptedProgram(
          new RelayProgram(0, POST_BYTES),
          (runner, method, arguments) -> {
            if (method.getName().matches("start|resume")) {
              arguments[1] = new Facts(0, 0, 0, 0, ((Facts) arguments[1]).limits());
            } else if (method.getName().equals("measure")
                || (method.getName().equals("sizeBoundOf") && measuredBytes > POST_BYTES)) {
              return measuredBytes;
            }
            return method.invoke(runner, arguments);
          });

  private final EventLoop eventLoop = new EventLoop(1, null);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          eventLoop,
          Settings.DEFAULT
              .with("expectedWorkers", 3)
              .with("allocatedBytes", 1 << 20)
              .with("budgetBytes", 1 << 20),
          new SimulatedReleases(List.of(timeless), () -> {}));
  private final List<SimulatedMachine> small = List.of(cluster.addMachine(), cluster.addMachine());
  private final SimulatedMachine large = cluster.addMachine();
  private final List<LifecycleEvent> notices = new ArrayList<>();

  @Test
  void aReplayThatNoHeapHoldsWaitsForALargeWorker() {
    SubmissionReply first = killAfterALargeCall(10 << 20);

    assertThat(notices)
        .contains(LifecycleEvent.REPLAY_NEEDS_LARGER_WORKER)
        .doesNotContain(LifecycleEvent.SERVING);

    restart(large);
    assertThat(call("a").body()).isEqualTo(first.body());
  }

  @Test
  void aSmallWorkerThatReturnsMeanwhileDoesNotKeepItOut() {
    SubmissionReply first = killAfterALargeCall(10 << 20);
    small.getFirst().stop();
    small.getFirst().start();
    eventLoop.runFor(20 * SECOND);

    restart(large);
    assertThat(call("a").body()).isEqualTo(first.body());
  }

  @Test
  void aLeaderThatWouldNotAdmitItIsReplaced() {
    small.getFirst().newestVersion = ClusterVersion.FIRST;
    small.getLast().settings = () -> cluster.settings.with("budgetBytes", 2 << 20);
    killAfterALargeCall(10 << 20);

    assertThat(notices).contains(LifecycleEvent.REPLAY_NEEDS_LARGER_WORKER);
    assertThat(cluster.processes().getFirst().worker.status().members())
        .extracting(ClusterMember::name)
        .containsExactly(small.getLast().name(), small.getFirst().name());
  }

  @Test
  void aReplayThatExceedsOnlyTheBudgetsGoesOn() {
    SubmissionReply first = killAfterALargeCall(16 << 20);

    assertThat(call("a").body()).isEqualTo(first.body());
  }

  @Test
  void aLargeCallIsHandedBackWhileItsWorkerIsAway() {
    cluster.settings = cluster.settings.with("trimMillis", 25);
    form();
    for (int i = 0; i < 4; i++) { // The log is trimmed meanwhile.
      call("early" + i);
      eventLoop.runFor(2 * SECOND);
    }
    cluster.machines.forEach(SimulatedMachine::stop);
    small.forEach(SimulatedMachine::start);
    assertThat(eventLoop.runUntil(cluster::isWhole, 60 * SECOND)).isTrue();

    assertThat(call("a")).isNull();

    restart(large);
    assertThat(call("a").status()).isEqualTo(SubmissionReply.Status.COMMITTED);
  }

  @Test
  void itAbortsOnceThatWorkerHasComeBackSmall() {
    form();
    large.settings = () -> cluster.settings;
    restart(large);

    assertThat(call("a").status()).isEqualTo(SubmissionReply.Status.ABORTED);
  }

  @Test
  void smallOwnersAreAskedForTheirEntitiesInSteps() {
    small.forEach(machine -> machine.heapBytes = 16 << 20);
    form();
    large.lagMicros = 5_000;
    restart(large); // It then has none of them.
    large.traffic = new LongSummaryStatistics();
    List<SubmissionReply> replies = send("a");

    long mostBytes = 0;
    while (large.traffic.getSum() < 4_000_000) {
      long before = large.traffic.getSum();
      eventLoop.runFor(5_000);
      mostBytes = Math.max(mostBytes, large.traffic.getSum() - before);
    }

    assertThat(mostBytes).as("within one round trip").isLessThan(1 << 20);
    assertThat(eventLoop.runUntil(() -> !replies.isEmpty(), 20 * SECOND)).isTrue();
    assertThat(replies.getFirst().status()).isEqualTo(SubmissionReply.Status.COMMITTED);
  }

  @Test
  void aCallWhoseWritesTheirOwnersCouldNotHoldIsHandedBack() {
    small.forEach(machine -> machine.heapBytes = 4 << 20);
    form();

    assertThat(call("a")).isNull();
  }

  /** It should commit or abort, and not be told to retry for good. */
  @Test
  void knownIssueSuchACallIsHandedBackAtEveryTry() {
    small.forEach(machine -> machine.heapBytes = 4 << 20);
    form();
    List<SubmissionReply> replies = Arrays.asList(call("a"), call("a"), call("a"));

    assertThatThrownBy(() -> assertThat(replies).anyMatch(Objects::nonNull))
        .isInstanceOf(AssertionError.class);
  }

  @Test
  void writesOfHalfAnOwnersHeapAreCommittedAndStored() {
    small.forEach(machine -> machine.heapBytes = 6 << 20);
    form();
    SubmissionReply first = call("a");
    assertThat(first).isNotNull();
    eventLoop.runFor(5 * SECOND);

    small.forEach(this::restart);

    assertThat(call("a").body()).isEqualTo(first.body());
  }

  @Test
  void aCallThatEmptiesItsEntitiesFitsAnyOwner() {
    small.forEach(machine -> machine.heapBytes = 4 << 20);
    form();
    measuredBytes = 0;

    assertThat(call("a")).isNotNull();
  }

  @Test
  void aCallThatAddsMoreThanTheOwnersCouldHoldIsHandedBack() {
    small.forEach(machine -> machine.heapBytes = 16 << 20);
    form();
    measuredBytes = 10 * POST_BYTES;

    assertThat(call("a")).isNull();
  }

  @Test
  void aReplayThatAddsMoreThanAHeapHoldsWaitsForALargeWorker() {
    SubmissionReply first = killAfterALargeCall(16 << 20, 550_000);

    assertThat(notices).contains(LifecycleEvent.REPLAY_NEEDS_LARGER_WORKER);

    restart(large);
    assertThat(call("a").body()).isEqualTo(first.body());
  }

  @Test
  void aLargeWorkerThatIsRemovedIsNotAwaited() {
    formExpecting(2);
    letTheLargeOneLeave();

    assertThat(call("a").status()).isEqualTo(SubmissionReply.Status.ABORTED);
  }

  @Test
  void oneThatMayOnlyBeRestartingIs() {
    formExpecting(1);
    letTheLargeOneLeave();

    assertThat(call("a")).isNull();
  }

  @Test
  void oneThatIsExpectedIsAwaitedForAsLongAsItTakes() {
    form();
    letTheLargeOneLeave();
    eventLoop.runFor(620 * SECOND);

    assertThat(call("a")).isNull();
  }

  @Test
  void anyOtherThatHasCrashedIsAwaitedForTenMinutes() {
    formExpecting(2);
    large.stop();

    eventLoop.runFor(580 * SECOND);
    assertThat(call("a")).isNull();
    eventLoop.runFor(40 * SECOND);
    assertThat(call("a").status()).isEqualTo(SubmissionReply.Status.ABORTED);
  }

  private void formExpecting(int workerCount) {
    cluster.settings = cluster.settings.with("expectedWorkers", workerCount);
    form();
  }

  private void letTheLargeOneLeave() {
    large.process().orElseThrow().post(worker -> worker.leave(() -> {}));
    eventLoop.runFor(20 * SECOND);
    large.stop();
    eventLoop.runFor(60 * SECOND);
  }

  private SubmissionReply killAfterALargeCall(long smallHeapBytes) {
    return killAfterALargeCall(smallHeapBytes, POST_BYTES);
  }

  private SubmissionReply killAfterALargeCall(long smallHeapBytes, long postBytes) {
    form();
    cluster.machines.forEach(SimulatedMachine::stop);
    cluster.settings = cluster.settings.with("snapshotMillis", Integer.MAX_VALUE);
    small.forEach(machine -> machine.heapBytes = smallHeapBytes);
    small.forEach(SimulatedMachine::start);
    restart(large);
    cluster.noticeObserver = notices::add;
    SubmissionReply reply = call("a");
    assertThat(reply.status()).isEqualTo(SubmissionReply.Status.COMMITTED);
    measuredBytes = postBytes;
    large.stop();
    eventLoop.runFor(90 * SECOND);
    return reply;
  }

  private void form() {
    large.settings = () -> cluster.settings.with("budgetBytes", 64 << 20);
    small.forEach(SimulatedMachine::start);
    restart(large);
    measuredBytes = 0; // No owner is too small for the set-up.
    assertThat(call("create")).isNotNull();
    measuredBytes = POST_BYTES;
    eventLoop.runFor(5 * SECOND);
  }

  private void restart(SimulatedMachine machine) {
    machine.stop();
    machine.start();
    assertThat(eventLoop.runUntil(cluster::isWhole, 10 * SECOND)).isTrue();
  }

  /** Returns null if it must be retried. */
  private SubmissionReply call(String id) {
    List<SubmissionReply> replies = send(id);
    assertThat(eventLoop.runUntil(() -> !replies.isEmpty(), 20 * SECOND)).isTrue();
    return replies.getFirst();
  }

  private List<SubmissionReply> send(String id) {
    List<SubmissionReply> replies = new ArrayList<>();
    List<Submission> calls = List.of(new Submission.Call(id, LARGE_CALL));
    small
        .getFirst()
        .process()
        .orElseThrow()
        .post(worker -> worker.submit(0, calls, all -> replies.add(all[0])));
    return replies;
  }
}
