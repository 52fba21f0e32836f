package baton.engine.scheduler.origin;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;

class GatheringTest {
  private static final int HOST_COUNT = 8;

  private final Gathering gathering = new Gathering(/* windowMillis= */ 1, /* minStreak= */ 3);
  private long timeMillis;

  @Test
  void itFollowsLastingMovesToOneHostAndLaterChecksThemAgain() {
    run(5, _ -> 7, i -> i % 2 == 0);
    assertThat(gathering.host()).isEqualTo(7);

    run(100, _ -> 7, _ -> false);
    assertThat(gathering.host()).isEqualTo(7);

    run(200, _ -> 7, _ -> false);
    assertThat(gathering.host()).isEqualTo(Gathering.NOWHERE);
  }

  @Test
  void itIgnoresTheMovesOfOneNewGroup() {
    run(2, _ -> 7, _ -> true);
    run(2, i -> i % HOST_COUNT, _ -> false);
    assertThat(gathering.host()).isEqualTo(Gathering.NOWHERE);
  }

  @Test
  void itIgnoresOneLongQueueThatHasMoved() {
    for (int i = 0; i < 1_000; i++) {
      gathering.ran(7, /* hasMoved= */ true, /* sentMillis= */ 0, i / 100);
    }
    assertThat(gathering.host()).isEqualTo(Gathering.NOWHERE);
  }

  @Test
  void itIgnoresMovesToManyHosts() {
    run(10, i -> i % HOST_COUNT, _ -> true);
    assertThat(gathering.host()).isEqualTo(Gathering.NOWHERE);
  }

  private void run(int windowCount, IntUnaryOperator hosts, IntPredicate hasMoved) {
    for (int window = 0; window < windowCount; window++, timeMillis++) {
      for (int i = 0; i < 100; i++) {
        gathering.ran(hosts.applyAsInt(i), hasMoved.test(i), timeMillis, timeMillis);
      }
    }
  }
}
