package baton.lognode;

import static baton.lognode.Handovers.FIRST_WAIT_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import baton.server.kafka.status.StreamId;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;

class HandoversTest {
  private static final StreamId STREAM = new StreamId("topic", 0);
  private static final Set<Integer> ALL = Set.of(0, 1, 2);

  private final Handovers handovers = new Handovers();

  @Test
  void aLeaderThatNobodyCopiesFromChangesPlacesWithAnEligibleReplica() {
    Leadership alone = stream(0, List.of(0), List.of(2));
    assertThat(due(alone, ALL, 0)).isEmpty();
    assertThat(due(alone, ALL, FIRST_WAIT_MILLIS - 1)).isEmpty();
    assertThat(due(alone, ALL, FIRST_WAIT_MILLIS)).contains(stream(2, List.of(2), List.of(0)));
  }

  /** The third may lack acknowledged records, however well it runs. */
  @Test
  void onlyAnEligibleReplicaWhoseBrokerRunsTakesOver() {
    assertThat(stream(0, List.of(0), List.of()).handedOver(ALL)).isEmpty();
    assertThat(stream(0, List.of(0), List.of(2)).handedOver(Set.of(0, 1))).isEmpty();
    assertThat(stream(0, List.of(0, 1), List.of()).handedOver(ALL)).isEmpty();
    assertThat(stream(Leadership.NO_LEADER, List.of(), List.of(2)).handedOver(ALL)).isEmpty();
  }

  @Test
  void theWaitDoublesUntilSomeFollowerCatchesUp() {
    Leadership first = stream(0, List.of(0), List.of(2));
    assertThat(due(first, ALL, 0)).isEmpty();
    Leadership second = due(first, ALL, FIRST_WAIT_MILLIS).orElseThrow();
    assertThat(due(second, ALL, 3 * FIRST_WAIT_MILLIS - 1)).isEmpty();
    assertThat(due(second, ALL, 3 * FIRST_WAIT_MILLIS)).contains(first);

    assertThat(due(stream(0, List.of(0, 2), List.of()), ALL, 4 * FIRST_WAIT_MILLIS)).isEmpty();
    assertThat(due(first, ALL, 9 * FIRST_WAIT_MILLIS)).isEmpty();
    assertThat(due(first, ALL, 10 * FIRST_WAIT_MILLIS)).contains(second);
  }

  /** Two of the three may be nodes that nobody can call. */
  @Test
  void eachEligibleReplicaGetsItsTurn() {
    Leadership second = stream(0, List.of(0), List.of(1, 2)).handedOver(ALL).orElseThrow();
    assertThat(second.handedOver(ALL)).contains(stream(2, List.of(2), List.of(0, 1)));
  }

  /** 2 cannot call the controller, which is 0 and cannot call 1. But 0 could copy from 2. */
  @Test
  void inARingOfCutsTheControllerGivesWayToOneThatTheEligibleReplicaMayReach() {
    Leadership stuck = stream(1, List.of(1), List.of(2));
    assertThat(stuck.awaitedReplicas(Set.of(0, 1))).containsExactly(2);
    assertThat(stuck.awaitedReplicas(ALL)).isEmpty();

    long waitMillis = ResignationPolicy.FIRST_WAIT_MILLIS;
    ResignationPolicy resignations = new ResignationPolicy();
    assertThat(resignations.isDue(true, 0)).isFalse();
    assertThat(resignations.isDue(true, waitMillis)).isTrue();
    assertThat(resignations.isDue(false, 2 * waitMillis)).isFalse();
    assertThat(resignations.isDue(true, 3 * waitMillis)).isFalse();
    assertThat(resignations.isDue(true, 4 * waitMillis)).as("once elected again").isFalse();
    assertThat(resignations.isDue(true, 5 * waitMillis)).isTrue();
  }

  private Optional<Leadership> due(Leadership stream, Set<Integer> active, long nowMillis) {
    return Optional.ofNullable(
        handovers.due(Map.of(STREAM, stream), active, nowMillis).get(STREAM));
  }

  private static Leadership stream(int leader, List<Integer> inSync, List<Integer> eligible) {
    return new Leadership(List.of(0, 1, 2), leader, inSync, eligible, List.of());
  }
}
