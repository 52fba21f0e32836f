package baton.simulator.cluster;

import static baton.simulator.cluster.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.batch.Submission;
import baton.engine.cluster.settings.Settings;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When an otherwise idle cluster with wrong clocks submits wakes, in simulated time. */
class WakeTest {
  private static final long MINUTE_MILLIS = 60_000;

  private final EventLoop eventLoop = new EventLoop(1, null);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          eventLoop, Settings.DEFAULT, new SimulatedReleases(List.of(new AlarmProgram())));

  @BeforeEach
  void form() {
    cluster.settings = cluster.settings.with("expectedWorkers", 3);
    for (int i = 0; i < cluster.settings.membership().expectedWorkers(); i++) {
      cluster.addMachine().start();
    }
    assertThat(eventLoop.runUntil(cluster::isWhole, 5 * SECOND)).isTrue();
  }

  @Test
  void aTimerWaitsQuietlyWhileTheTimeOfTheLogStandsStill() {
    sleepFor(MINUTE_MILLIS);
    setAlarmIn(2_000);
    skewAll(0);

    assertWakesQuietlyAfter(61 * SECOND);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void anOwnerWhoseClockIsAheadSubmitsNoEarlyWakes(int machine) {
    cluster.machines.get(machine).wallSkewMillis = 2 * MINUTE_MILLIS;
    setAlarmIn(MINUTE_MILLIS);

    assertWakesQuietlyAfter(59 * SECOND);
  }

  @Test
  void aTimerIgnoresAJumpOfEveryWorkersClock() {
    setAlarmIn(MINUTE_MILLIS);
    cluster.machines.forEach(machine -> machine.wallSkewMillis = MINUTE_MILLIS);

    assertWakesQuietlyAfter(59 * SECOND);
  }

  @Test
  void aTimerWakesWhenTheMachinesHaveSleptPastIt() {
    setAlarmIn(MINUTE_MILLIS);
    sleepFor(MINUTE_MILLIS);
    eventLoop.runFor(SECOND);

    assertThat(total("wakes_committed")).isOne();
  }

  /** Returns a second after the call. */
  private void setAlarmIn(long millis) {
    eventLoop.runFor(SECOND); // The leader hears of the other clocks.
    Submission call = new Submission.Call("set", AlarmProgram.setIn(millis));
    cluster.processes().getFirst().post(worker -> worker.submit(0, List.of(call), _ -> {}));
    eventLoop.runFor(SECOND);
  }

  private void sleepFor(long millis) {
    skewAll(millis);
    cluster.machines.forEach(machine -> machine.sleptMillis = millis);
  }

  private void skewAll(long millis) {
    cluster.log.wallSkewMillis = millis;
    cluster.machines.forEach(machine -> machine.wallSkewMillis = millis);
  }

  private void assertWakesQuietlyAfter(long micros) {
    eventLoop.runFor(micros - SECOND);
    assertThat(total("wakes_not_due")).isZero();
    assertThat(total("wakes_committed")).isZero();
    eventLoop.runFor(2 * SECOND);
    assertThat(total("wakes_committed")).isOne();
  }

  private long total(String counter) {
    return cluster.processes().stream()
        .mapToLong(process -> process.worker.status().counters().getOrDefault(counter, 0L))
        .sum();
  }
}
