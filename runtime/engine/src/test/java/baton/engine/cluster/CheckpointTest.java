package baton.engine.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.cluster.control.Checkpoint;
import baton.engine.cluster.control.Snapshot;
import baton.engine.state.Partitioner;
import java.util.List;
import org.junit.jupiter.api.Test;

class CheckpointTest {
  private static final long KEEP_MILLIS = 60_000;

  @Test
  void theOldestIsJustOverAPeriodOldAndTheyStayFew() {
    Snapshot latest = Snapshot.first(1, 0, Partitioner.UNKEYED);
    for (long second = 1; second < 1_000; second++) {
      latest = next(latest, Checkpoint.after(latest, 1_000 * second, KEEP_MILLIS));

      assertThat(latest.checkpoints()).hasSizeBetween(1, 18);
      assertThat(latest.oldestInputNumber()).isBetween(second - 66, Math.max(0, second - 60));
    }
    assertThat(Checkpoint.after(latest, 0, KEEP_MILLIS))
        .as("when the clock jumps back")
        .isEqualTo(latest.checkpoints());
    assertThat(Checkpoint.after(latest, 1_000_000, 0)).isEmpty();
  }

  private static Snapshot next(Snapshot last, List<Checkpoint> checkpoints) {
    return new Snapshot(
        1,
        1,
        last.number() + 1,
        0,
        0,
        0,
        0,
        0,
        List.of(),
        last.streamOffsets(),
        last.base(),
        last.spare(),
        0,
        last.storedKinds(),
        checkpoints,
        0,
        Partitioner.UNKEYED);
  }
}
