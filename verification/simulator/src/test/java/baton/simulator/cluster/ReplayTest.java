package baton.simulator.cluster;

import static baton.simulator.cluster.EventLoop.MILLI;
import static baton.simulator.cluster.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.cluster.port.LifecycleEvent;
import baton.steps.Runner;
import java.lang.reflect.Method;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Replays that take long, or that change more than a worker can hold. */
class ReplayTest extends ClusterFixture {
  @BeforeEach
  void takeNoSnapshotsByTime() {
    cluster.settings = cluster.settings.with("snapshotMillis", Integer.MAX_VALUE);
  }

  @Test
  void nobodyIsDismissedWhileARequestIsReplayedForMinutes() {
    SlowRequest slow = new SlowRequest();
    programs.set(0, new InterceptedProgram(programs.getFirst(), slow));
    form(4);
    serveFor(5 * SECOND);

    slow.nextMicros = 3 * cluster.settings.membership().stuckMillis() * MILLI;
    machineOf(2).stop();
    eventLoop.runFor(slow.nextMicros + 10 * SECOND);

    assertThat(notices).doesNotContain(LifecycleEvent.SUSPECTED_SLOW);
    assertThat(count(LifecycleEvent.REPLAYING)).isOne();
    assertThat(memberNames()).hasSize(3);
    assertThat(cluster.isWhole()).isTrue();
  }

  /** Short pauses make its thread seem held up, and long ones also make its pings late. */
  @ParameterizedTest
  @CsvSource({"0, 60", "1, 500"})
  void aWorkerThatKeepsPausingShedsItsWorkOnlyOnceTheReplayIsOver(int worker, int pauseMillis) {
    beginReplayThatTakes(30 * SECOND);
    SimulatedMachine pausing = machineOf(worker);
    keepPausing(pausing, pauseMillis * MILLI, LONG_FAULT);

    eventLoop.runFor(28 * SECOND);
    assertThat(notices)
        .doesNotContain(LifecycleEvent.FOUND_STRAGGLER, LifecycleEvent.SUSPECTED_SLOW);
    assertThat(count(LifecycleEvent.REPLAYING)).isOne();

    eventLoop.runFor(25 * SECOND);
    assertThat(workingNames()).hasSize(3).doesNotContain(pausing.name());
  }

  @Test
  void aReplayThatIsStuckOnAWorkerThatKeepsPausingGoesToAnother() {
    long stuckMicros = cluster.settings.membership().stuckMillis() * MILLI;
    beginReplayThatTakes(100 * stuckMicros);
    SimulatedMachine host = machineOf(0);
    keepPausing(host, 60 * MILLI, 2 * stuckMicros);

    eventLoop.runFor(stuckMicros + 15 * SECOND);

    assertThat(memberNames()).hasSize(3).doesNotContain(host.name());
    clients.repeatAll();
    eventLoop.runFor(10 * SECOND);
    assertThat(clients.openCount()).isZero();
  }

  /** The replay ends shortly before the round trips of pings would be compared. */
  @Test
  void onePauseRightAfterAReplayDismissesNobody() {
    beginReplayThatTakes(8 * SECOND);
    assertThat(eventLoop.runUntil(cluster::isWhole, 10 * SECOND)).isTrue();
    eventLoop.runFor(100 * MILLI);

    machineOf(1).process().orElseThrow().freeze(700 * MILLI);
    eventLoop.runFor(12 * SECOND);

    assertThat(notices)
        .doesNotContain(LifecycleEvent.SUSPECTED_SLOW, LifecycleEvent.SUSPECTED_SILENT);
  }

  @Test
  void aReplayDoesNotWaitLongForAHungDisk() {
    beginReplayInSlices(2);

    machineOf(1).diskLagMicros = 10 * LONG_FAULT;

    assertThat(eventLoop.runUntil(() -> notices.contains(LifecycleEvent.SERVING), 20 * SECOND))
        .isTrue();
    assertThat(notices).contains(LifecycleEvent.DISMISSED_AS_SLOW);
  }

  @Test
  void aReplayDoesNotWaitLongForADistantWorker() {
    beginReplayInSlices(4);

    machineOf(1).lagMicros = 200 * MILLI;

    assertThat(eventLoop.runUntil(() -> notices.contains(LifecycleEvent.SERVING), 20 * SECOND))
        .isTrue();
    assertThat(notices).contains(LifecycleEvent.DISMISSED_AS_SLOW);
  }

  @Test
  void aReplayDoesNotWaitForARehearsalOfTheLastGeneration() {
    form(3);
    serveFor(5 * SECOND);

    cluster.areRehearsalsStuck = true;
    machineOf(2).stop();
    eventLoop.runFor(10 * SECOND);

    assertThat(notices).contains(LifecycleEvent.REPLAYING);
    assertThat(cluster.isWhole()).isTrue();
  }

  /**
   * The worker dies after each such snapshot, once the log has been trimmed. So each start must
   * find the rest of the input, and must not run the part before the snapshot again.
   */
  @Test
  void oneSmallWorkerCutsSnapshotsWithinBatchesAndGoesOnFromThem() {
    form(1); // A batch is of one worker.
    // In a burst, so that batches are large and most snapshots must fall within one.
    clients.sendOver(MILLI);
    eventLoop.runFor(5 * SECOND);
    assertThat(clients.openCount()).isZero();
    cluster.machines.forEach(SimulatedMachine::stop);
    cluster.settings =
        cluster
            .settings
            .with("expectedWorkers", 1)
            .with("budgetBytes", 1_024)
            .with("maxUncutBytes", 256)
            .with("trimMillis", 25);
    SimulatedMachine survivor = cluster.machines.getFirst();

    int startsWithinBatches = 0;
    for (int start = 0; start < 50 && !cluster.isWhole(); start++) {
      survivor.stop();
      startsWithinBatches += oracle.isSnapshotWithinABatch() ? 1 : 0;
      survivor.start();
      long wanted = oracle.snapshotNumber() + 2;
      BooleanSupplier isTimeToDie =
          () -> oracle.snapshotNumber() >= wanted && oracle.isSnapshotWithinABatch();
      for (int i = 0; i < 60_000 && !isTimeToDie.getAsBoolean() && !cluster.isWhole(); i++) {
        eventLoop.runFor(MILLI);
      }
    }
    clients.repeatAll();
    eventLoop.runFor(20 * SECOND);

    assertThat(startsWithinBatches).isPositive();
    assertThat(cluster.isWhole()).isTrue();
    assertThat(clients.openCount()).isZero();
  }

  /** It leaves four workers. The small batches are joined, so the leader runs them all. */
  private void beginReplayThatTakes(long micros) {
    SlowRequest slow = new SlowRequest();
    programs.set(0, new InterceptedProgram(programs.getFirst(), slow));
    form(5);
    serveFor(5 * SECOND);
    slow.nextMicros = micros;
    machineOf(2).stop();
    assertThat(eventLoop.runUntil(() -> slow.nextMicros == 0, 5 * SECOND)).isTrue();
  }

  /** It has many slices, and stops for snapshots. */
  private void beginReplayInSlices(int workerCount) {
    form(workerCount + 1);
    clients.sendOver(MILLI);
    eventLoop.runFor(5 * SECOND);
    cluster.machines.forEach(SimulatedMachine::stop);
    cluster.settings =
        cluster
            .settings
            .with("expectedWorkers", workerCount)
            .with("budgetBytes", 1_024)
            .with("maxUncutBytes", 256);
    cluster.machines.subList(0, workerCount).forEach(SimulatedMachine::start);
    assertThat(eventLoop.runUntil(() -> notices.contains(LifecycleEvent.REPLAYING), 20 * SECOND))
        .isTrue();
  }

  /** As a collector does that has three fifths of the time. */
  private void keepPausing(SimulatedMachine machine, long pauseMicros, long micros) {
    for (long at = 0; at < micros; at += pauseMicros * 5 / 3) {
      eventLoop.after(at, () -> machine.process().ifPresent(each -> each.freeze(pauseMicros)));
    }
  }

  /** Its next request keeps whichever thread runs it busy for that long. */
  private final class SlowRequest implements InterceptedProgram.Interceptor {
    private long nextMicros;

    @Override
    public Object call(Runner runner, Method method, Object[] arguments)
        throws ReflectiveOperationException {
      if (method.getName().equals("start")) {
        cluster.spentMicros += nextMicros;
        nextMicros = 0;
      }
      return method.invoke(runner, arguments);
    }
  }
}
