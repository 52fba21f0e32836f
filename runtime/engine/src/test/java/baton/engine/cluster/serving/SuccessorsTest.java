package baton.engine.cluster.serving;

import static baton.engine.cluster.control.Roster.NOBODY;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;

/** The last member takes the place of one that has gone, and has never been a host. */
class SuccessorsTest {
  private static final List<Integer> NEAR = List.of(1, 2, 3);

  @Test
  void aDeadHostsObjectsGoToOneThatWasNearBefore() {
    IntUnaryOperator successors =
        Scheduler.Legacy.successors(new int[] {0, 1, NOBODY, 3, 4, 2}, NEAR);

    assertThat(successors.applyAsInt(2)).isIn(1, 3);
    assertThat(successors.applyAsInt(3)).isEqualTo(3);
    assertThat(successors.applyAsInt(4)).isEqualTo(4);
  }

  @Test
  void soDoThoseOfAHostThatBecomesTheLeader() {
    IntUnaryOperator successors =
        Scheduler.Legacy.successors(new int[] {NOBODY, 0, 2, 3, 4, 1}, NEAR);

    assertThat(successors.applyAsInt(1)).isIn(2, 3);
  }
}
