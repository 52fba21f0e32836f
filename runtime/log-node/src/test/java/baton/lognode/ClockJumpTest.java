package baton.lognode;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;

import baton.server.kafka.MonotonicTime;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Optional;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.internals.PartitionStates;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.server.PartitionFetchState;
import org.apache.kafka.server.ReplicaState;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

@Tag("processes")
@Timeout(300)
class ClockJumpTest {
  private static final Duration DAY = Duration.ofDays(1);

  private static final class FakeTime implements Time {
    long millis = 5_000;
    long nanos = -7;

    @Override
    public long milliseconds() {
      return millis;
    }

    @Override
    public long nanoseconds() {
      return nanos;
    }

    @Override
    public void sleep(long sleepMillis) {
      millis += sleepMillis;
      nanos += sleepMillis * 1_000_000;
    }
  }

  @Test
  void kafkasTimeGoesOnEvenlyWhateverTheDateDoes() {
    FakeTime system = new FakeTime();
    Time time = new MonotonicTime(system);
    system.millis += DAY.toMillis();
    time.sleep(3);
    assertThat(time.milliseconds()).isEqualTo(5_003);
    system.millis = 0;
    time.sleep(4);
    assertThat(time.milliseconds()).isEqualTo(5_007);
  }

  @Test
  void aFollowersPauseEndsIfTheDateIsSetBack() {
    TopicPartition stream = new TopicPartition("baton", 0);
    PartitionFetchState paused =
        new PartitionFetchState(
            Optional.empty(),
            40,
            Optional.of(2L),
            3,
            Optional.of(DAY.toMillis()),
            ReplicaState.FETCHING,
            Optional.of(1));
    long beganMillis = paused.dueMs().orElseThrow() - DAY.toMillis();
    PartitionStates<PartitionFetchState> states = new PartitionStates<>();
    states.update(stream, paused);

    FetchBackoffs.endThoseBegunAfter(beganMillis, states);
    assertThat(states.stateValue(stream)).isSameAs(paused);
    FetchBackoffs.endThoseBegunAfter(beganMillis - 1, states);
    assertThat(states.stateValue(stream))
        .isEqualTo(
            new PartitionFetchState(
                Optional.empty(), 40, Optional.of(2L), 3, ReplicaState.FETCHING, Optional.of(1)));
  }

  /** Each node backs off from another while the clocks are ahead, and needs that one afterwards. */
  @Test
  @EnabledIfSystemProperty(named = "baton.long", matches = "true")
  void theNodesStayInSyncAfterTheirClocksWereADayAhead(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) throws Exception {
    Path clock = Files.write(folder.resolve("clock"), new byte[Long.BYTES]);
    try (LogNodes nodes = new LogNodes(folder)) {
      nodes.environment.put("LD_PRELOAD", movableClock(folder).toString());
      nodes.environment.put("CLOCK_FILE", clock.toString());
      nodes.startAll();
      try (Writers writers = new Writers(nodes.settings())) {
        writers.awaitProgress();
        nodes.awaitInSync(0, 1, 2);
        int first = nodes.awaitController(0, 1, 2);
        int[] others = {(first + 1) % 3, (first + 2) % 3};

        move(clock, DAY);
        nodes.signal(first, "STOP");
        int second = nodes.awaitController(others);
        writers.awaitProgress();
        move(clock, Duration.ZERO);
        nodes.signal(first, "CONT");

        nodes.awaitInSync(0, 1, 2);
        nodes.kill(second);
        writers.assertNothingLost();
      }
    }
  }

  /** The library with which the fault harness moves the date of one process. */
  private static Path movableClock(Path folder) throws InterruptedException {
    Path source = Path.of(System.getProperty("baton.home"), "benchmarks/faults/harness/clock.c");
    Path library = folder.resolve("clock.so");
    var gcc =
        new ProcessBuilder("gcc", "-shared", "-fPIC", "-o", library.toString(), source.toString());
    try {
      if (gcc.inheritIO().start().waitFor() == 0) {
        return library;
      }
      return abort("It needs the C library's headers.");
    } catch (IOException missing) {
      return abort("It needs gcc.");
    }
  }

  private static void move(Path clock, Duration offset) throws IOException {
    ByteBuffer seconds = ByteBuffer.allocate(Long.BYTES).order(ByteOrder.nativeOrder());
    // In place, since the nodes have mapped it.
    Files.write(clock, seconds.putLong(offset.toSeconds()).array(), StandardOpenOption.WRITE);
  }
}
