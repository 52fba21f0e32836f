package baton.server.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class FailoverDetectorTest {
  private static final List<Integer> ALL = List.of(0, 1, 2);

  private final FailoverDetector failoverDetector = new FailoverDetector();

  @Test
  void aSlowLogWithAllItsBrokersIsNoFailover() {
    assertThat(failoverDetector.isNew(5, ledBy(0, 1, 2), Set.of(0, 1, 2))).isFalse();
  }

  @Test
  void itCountsOnlyOnceEveryStreamHasAReachableLeader() {
    assertThat(failoverDetector.isNew(5, ledBy(0, 1, 2), Set.of(0, 1))).isFalse();
    assertThat(failoverDetector.isNew(6, ledBy(0, 1, -1), Set.of(0, 1))).isFalse();
    assertThat(failoverDetector.isNew(7, ledBy(0, 1, 0), Set.of(0, 1))).isTrue();
  }

  @Test
  void brokersThatDisagreeCauseOneReconnectionForEachElection() {
    assertThat(failoverDetector.isNew(7, ledBy(0, 1, 0), Set.of(0, 1))).isTrue();
    assertThat(failoverDetector.isNew(7, ledBy(0, 1, 0), Set.of(0, 1, 2))).isFalse();
    assertThat(failoverDetector.isNew(7, ledBy(0, 1, 0), Set.of(0, 1))).isFalse();
    assertThat(failoverDetector.isNew(8, ledBy(0, 2, 0), Set.of(0, 2))).isTrue();
  }

  private static List<Replicas> ledBy(int first, int second, int third) {
    return List.of(
        new Replicas(0, first, ALL, ALL),
        new Replicas(1, second, ALL, ALL),
        new Replicas(2, third, ALL, ALL));
  }
}
