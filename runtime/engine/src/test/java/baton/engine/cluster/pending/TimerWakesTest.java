package baton.engine.cluster.pending;

import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.batch.SubmissionReply;
import baton.engine.cluster.port.Platform;
import baton.engine.cluster.support.Telemetry;
import baton.engine.cluster.support.WorkerClock;
import baton.engine.pending.PendingIndex;
import baton.engine.state.Overlay;
import baton.engine.state.Partitioner;
import baton.engine.state.StateKey;
import baton.steps.PendingSummary;
import baton.steps.calls.InternalCall;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TimerWakesTest {
  private static final int PARTITIONS = 3;

  private final Platform clock =
      (Platform)
          Proxy.newProxyInstance(
              Platform.class.getClassLoader(), new Class<?>[] {Platform.class}, (_, _, _) -> 0L);
  private final PendingIndex index = new PendingIndex(new Overlay(_ -> null, Partitioner.UNKEYED));
  private final Map<StateKey, Long> timers = new HashMap<>();
  private final Map<StateKey, Consumer<SubmissionReply>> submitted = new HashMap<>();
  private final Random random = new Random(1);
  private TimerWakes wakes;
  private int nextKey;

  @ParameterizedTest
  @ValueSource(ints = {8, 100})
  void aClassWhoseWakesDoNotEndKeepsNoOtherOutAndLosesNone(int room) {
    start(room);
    for (int i = 0; i < 400; i++) {
      set("Slow", random.nextInt(100));
    }
    for (long now = 100; now < 200; now++) {
      set("Quick", now);
      set("Slow", random.nextLong(now + 50));
      wakes.tick(now);
      assertThat(submitted).hasSizeLessThanOrEqualTo(room);
      commit(name -> name.typeName().equals("Quick"));
      assertThat(timers.keySet()).allMatch(name -> name.typeName().equals("Slow"));
    }

    // The time may also go back, as the leader's clock does.
    for (int tick = 0; tick < 1_000; tick++) {
      wakes.tick(random.nextInt(300));
      commit(_ -> random.nextBoolean());
    }
    assertThat(timers).isEmpty();
  }

  @Test
  void aClassHasManyWakesUnderWayOnlyOnceSomeHaveEnded() {
    start(10_000);
    for (int i = 0; i < 1_000; i++) {
      set("Hold", 1);
    }

    wakes.tick(1);
    wakes.tick(2);
    assertThat(submitted).hasSize(TimerWakes.FIRST_WINDOW);

    commit(_ -> true);
    wakes.tick(3);
    commit(_ -> true);
    assertThat(timers).isEmpty();
  }

  private void start(int room) {
    wakes =
        new TimerWakes(
            new WorkerClock(clock),
            new Telemetry(clock, Long.MAX_VALUE),
            index,
            this::submit,
            IntStream.range(0, PARTITIONS).toArray(),
            room);
  }

  private void submit(InternalCall call, long nowMillis, Consumer<SubmissionReply> callback) {
    StateKey name = new StateKey(call.typeName(), call.key());
    assertThat(timers.get(name)).isLessThanOrEqualTo(nowMillis);
    assertThat(submitted.put(name, callback)).isNull();
  }

  private void set(String typeName, long dueMillis) {
    do {
      nextKey++;
    } while (Partitioner.UNKEYED.partitionOf("k" + nextKey) >= PARTITIONS);
    StateKey name = new StateKey(typeName, "k" + nextKey);
    timers.put(name, dueMillis);
    index.update(name, PendingSummary.NOTHING, dueAt(dueMillis));
    wakes.timerSet(name, dueMillis);
  }

  private void commit(Predicate<StateKey> ends) {
    List<StateKey> names = new ArrayList<>(submitted.keySet());
    for (StateKey name : names.stream().filter(ends).toList()) {
      index.update(name, dueAt(timers.remove(name)), PendingSummary.NOTHING);
      submitted
          .remove(name)
          .accept(new SubmissionReply(SubmissionReply.Status.COMMITTED, 0, 0, new byte[0]));
    }
  }

  private static PendingSummary dueAt(long millis) {
    return new PendingSummary(millis, PendingSummary.NONE, PendingSummary.NONE);
  }
}
