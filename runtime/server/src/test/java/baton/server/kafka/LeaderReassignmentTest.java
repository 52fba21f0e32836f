package baton.server.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Workers with different cuts, and a Kafka that makes every move that it safely can. */
class LeaderReassignmentTest {
  private static final List<Integer> ALL = List.of(0, 1, 2);

  private final LeaderReassignment worker = new LeaderReassignment();
  private final List<Replicas> streams =
      new ArrayList<>(
          List.of(
              new Replicas(0, 0, List.of(0, 1, 2), ALL),
              new Replicas(1, 1, List.of(1, 0, 2), ALL),
              new Replicas(2, 2, List.of(2, 0, 1), ALL)));
  private int workerCount = 3;
  private int moves;

  @Test
  void aSilentLeaderGoesLastEverywhereAndKeepsItsCopies() {
    calls(worker, LeaderReassignment.SILENT_CALLS - 1, 1, 2);
    assertThat(moves).isZero();
    calls(worker, 10 * LeaderReassignment.CALM_PROBES, 1, 2);
    assertThat(moves).isOne();
    assertThat(streams)
        .map(Replicas::order)
        .containsExactly(List.of(1, 2, 0), List.of(1, 2, 0), List.of(2, 1, 0));
  }

  @ParameterizedTest
  @CsvSource({"1, 4", "16, 4", "17, 5", "128, 7", "129, 8", "4096, 8"})
  void aWorkerOfALargerClusterWaitsLonger(int workers, int silentCalls) {
    workerCount = workers;
    calls(worker, silentCalls - 1, 1, 2);
    assertThat(moves).isZero();
    calls(worker, 1, 1, 2);
    assertThat(moves).isOne();
  }

  @Test
  void aLeaderThatAnswersNowAndThenStays() {
    for (int turn = 0; turn < 100; turn++) {
      calls(worker, LeaderReassignment.SILENT_CALLS - 1, 1, 2);
      assertThat(worker.isWatching()).isTrue();
      calls(worker, 1, 0, 1, 2);
    }
    assertThat(moves).isZero();
    assertThat(worker.isWatching()).isFalse();
  }

  @Test
  void aWorkerThatMissesMostOfTheLogMovesNothing() {
    calls(worker, 100, 2);
    assertThat(moves).isZero();
  }

  @Test
  void whenItsCutHealsItDoesNotBlameTheBrokerThatItReachesLast() {
    calls(worker, 100, 2);
    calls(worker, 1, 1, 2);
    calls(worker, 1, 0, 1, 2);
    assertThat(moves).isZero();
  }

  @Test
  void oneBrokerIsEnoughWhileAnotherIsDown() {
    streams.replaceAll(stream -> new Replicas(stream.stream(), 0, stream.order(), List.of(0, 2)));
    calls(worker, LeaderReassignment.SILENT_CALLS, 2);
    assertThat(leaders()).containsOnly(2);
  }

  @Test
  void aBrokerThatKafkaHasReplacedIsLeftAlone() {
    streams.set(0, new Replicas(0, 1, ALL, List.of(1, 2)));
    calls(worker, 100, 1, 2);
    assertThat(moves).isZero();
    assertThat(worker.isWatching()).isFalse();
  }

  @Test
  void aBrokerInSyncIsPreferred() {
    streams.set(0, new Replicas(0, 0, ALL, List.of(0, 2)));
    calls(worker, LeaderReassignment.SILENT_CALLS, 1, 2);
    assertThat(leaders()).containsExactly(2, 1, 2);
  }

  @Test
  void streamsGoBackAfterACalmThatDoublesEachTime() {
    for (int calm :
        List.of(
            LeaderReassignment.CALM_PROBES,
            2 * LeaderReassignment.CALM_PROBES,
            4 * LeaderReassignment.CALM_PROBES)) {
      calls(worker, LeaderReassignment.SILENT_CALLS, 1, 2);
      calls(worker, calm - 1, 0, 1, 2);
      assertThat(leaders()).doesNotContain(0);
      calls(worker, 1, 0, 1, 2);
      assertThat(leaders()).containsExactly(0, 1, 2);
      assertThat(worker.isWatching()).isFalse();
    }
  }

  @Test
  void twoDifferentCutsSettleOnTheThirdBroker() {
    LeaderReassignment other = new LeaderReassignment();
    for (int call = 0; call < 10 * LeaderReassignment.CALM_PROBES; call++) {
      calls(worker, 1, 1, 2);
      calls(other, 1, 0, 2);
    }
    assertThat(moves).isEqualTo(2);
    assertThat(leaders()).containsOnly(2);
  }

  @Test
  void threeDifferentCutsSoonStopPassingTheStreamsAround() {
    LeaderReassignment second = new LeaderReassignment();
    LeaderReassignment third = new LeaderReassignment();
    for (int call = 0; call < LeaderReassignment.CALM_PROBES; call++) {
      calls(worker, 1, 1, 2);
      calls(second, 1, 0, 2);
      calls(third, 1, 0, 1);
    }
    assertThat(moves).isBetween(3, 6);
  }

  private void calls(LeaderReassignment reassignment, int count, Integer... answering) {
    for (int call = 0; call < count; call++) {
      LeaderReassignment.Move move =
          reassignment.after(Set.of(answering), List.copyOf(streams), workerCount);
      if (!move.orders().isEmpty()) {
        streams.replaceAll(stream -> reordered(stream, move.orders().get(stream.stream())));
        reassignment.made(move);
        moves++;
      }
    }
  }

  private static Replicas reordered(Replicas stream, List<Integer> order) {
    assertThat(order).containsExactlyInAnyOrderElementsOf(stream.order());
    int leader = stream.inSync().contains(order.getFirst()) ? order.getFirst() : stream.leader();
    return new Replicas(stream.stream(), leader, order, stream.inSync());
  }

  private List<Integer> leaders() {
    return streams.stream().map(Replicas::leader).toList();
  }
}
