package baton.engine.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.cluster.control.Quarantine;
import baton.engine.cluster.port.Crash;
import baton.engine.cluster.port.Crash.Evidence;
import baton.steps.calls.CallBytes;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class QuarantineTest {
  private Quarantine quarantine = Quarantine.EMPTY;

  @Test
  void oneLossOfSeveralWorkersIsOneCrashHoweverOftenItIsReported() {
    crash(7, "a");
    crash(7, "a");
    crash(7, "b", "a");

    assertThat(held()).isEmpty();
  }

  @Test
  void aLongRequestThatRanBesideAPoisonRequestIsCleared() {
    crash(7, "killer", "long");
    crash(8, "killer", "long");
    crash(9, "killer", "long");
    crash(10, "long");

    assertThat(held()).containsExactly("killer");
  }

  @Test
  void aPoisonRequestIsFoundBesideWhateverElseWasRunning() {
    crash(7, "a", "killer");
    crash(8, "b", "killer");

    assertThat(held()).containsExactly("killer");
  }

  @Test
  void aReleasedRequestStartsAfresh() {
    crash(7, "a");
    crash(8, "a");
    quarantine = quarantine.without("a", 9);

    crash(5, "a"); // Reported late.
    crash(6, "a");

    crash(9, "a");
    assertThat(held()).isEmpty();
    crash(10, "a");
    assertThat(held()).containsExactly("a");
  }

  @Test
  void theOldestMakeWay() {
    for (int i = 0; i < 1_000; i++) {
      crash(3 * i, "innocent" + i);
      crash(3 * i + 1, "killer" + i);
      crash(3 * i + 2, "killer" + i);
    }

    assertThat(held()).hasSize(256).endsWith("killer999");
    assertThat(quarantine.unexplained()).hasSizeLessThanOrEqualTo(16);
  }

  @Test
  void aTermGrowsOnlyWithCrashesSinceItWasSetAndUpToABound() {
    crash(7, "a");
    crash(8, "a");
    crash(6, "a"); // Reported late.
    assertThat(term()).isEqualTo(Quarantine.SHORT_TERM_MILLIS);

    crash(9, "a");
    crash(9, "a");
    assertThat(term()).isEqualTo(4 * Quarantine.FIRST_TERM_MILLIS);

    LongStream.range(10, 100).forEach(generation -> crash(generation, "a"));
    assertThat(term()).isEqualTo(Quarantine.LONGEST_TERM_MILLIS);
  }

  @Test
  void anySignOfHarmAtEitherCrashGivesAWholeTerm() {
    int generation = 0;
    for (Evidence harm : List.of(Evidence.HEAVY, Evidence.THREW, Evidence.HEAP_FULL)) {
      quarantine = Quarantine.EMPTY;
      crash(harm, ++generation, "first");
      crash(++generation, "first");
      crash(++generation, "second");
      crash(harm, ++generation, "second");

      assertThat(quarantine.holds())
          .map(Quarantine.Hold::termMillis)
          .containsExactly(Quarantine.FIRST_TERM_MILLIS, Quarantine.FIRST_TERM_MILLIS);
    }
  }

  @Test
  void aLongGenerationForgetsCrashesAndThenHolds() {
    crash(6, "once");
    crash(7, "a");
    crash(8, "a");

    quarantine = quarantine.afterRunningFor(Quarantine.MEMORY_MILLIS);
    crash(9, "once");
    assertThat(held()).containsExactly("a");

    quarantine = quarantine.afterRunningFor(Quarantine.MEMORY_MILLIS + term());
    assertThat(quarantine).isEqualTo(Quarantine.EMPTY);
  }

  @Test
  void readsAreHeldOnlyForMoreThanHavingRun() {
    crash(7, "read-A.b");
    crash(8, "read-A.b");
    assertThat(held()).isEmpty();

    crash(Evidence.THREW, 9, "read-A.b");
    crash(Evidence.HEAVY, 10, "read-A.b");
    assertThat(held()).containsExactly("read-A.b");
  }

  @Test
  void readsThatRanInFullHeapsAreHeldButNoWholeWorkflow() {
    for (int i = 0; i < 5; i++) {
      crash(Evidence.HEAP_FULL, i, "bystander " + i);
    }
    crash(Evidence.HEAP_FULL, 7, "read-A.b");
    crash(Evidence.HEAP_FULL, 8, "read-A.b");

    assertThat(held()).containsExactly("read-A.b");
  }

  @Test
  void aStuckRequestIsHeldAtOnceAndThreeHoldTheirWorkflow() {
    crash(Evidence.STUCK, 7, "a");
    crash(Evidence.STUCK, 7, "a"); // Several workers may report it.
    assertThat(held()).containsExactly("a");
    assertThat(term()).isEqualTo(4 * Quarantine.FIRST_TERM_MILLIS);

    crash(Evidence.STUCK, 8, "b");
    crash(Evidence.STUCK, 9, "c");
    assertThat(held()).containsExactly("a", "b", "all-A.b");
  }

  @Test
  void noClientsIdPassesForAReadOrAWorkflow() {
    for (String id : List.of("read-A.b", "all-A.b")) {
      crash(7, CallBytes.nameOfCall(id));
      crash(8, CallBytes.nameOfCall(id));
    }

    assertThat(held()).containsExactly("escaped-read-A.b", "escaped-all-A.b");
    assertThat(quarantine.holds()).noneMatch(Quarantine.Hold::isForWorkflow);
  }

  @Test
  void threeHeavyRequestsInThreeGenerationsHoldTheirWorkflow() {
    for (int i = 0; i < 5; i++) {
      crash(Evidence.HEAVY, 1, "beside each other " + i);
      crash(2 + i, "light " + i);
    }
    crash(Evidence.HEAVY, 7, "retried");
    crash(Evidence.HEAVY, 8, "retried");
    assertThat(held()).containsExactly("retried");

    crash(Evidence.HEAVY, 9, "new");
    assertThat(held()).containsExactly("retried", "all-A.b");

    crash(Evidence.HEAVY, 10, "newer");
    assertThat(term()).isEqualTo(4 * Quarantine.FIRST_TERM_MILLIS);
  }

  private void crash(long generation, String... requestIds) {
    crash(Evidence.RUNNING, generation, requestIds);
  }

  private void crash(Evidence evidence, long generation, String... requestIds) {
    List<Crash.Suspect> suspects =
        Stream.of(requestIds).map(id -> new Crash.Suspect(id, "A.b", evidence)).toList();
    quarantine = quarantine.after(new Crash(generation, suspects), generation + 1);
  }

  private long term() {
    return quarantine.holds().getLast().termMillis();
  }

  private List<String> held() {
    return quarantine.requests().stream().map(Crash.Suspect::requestId).toList();
  }
}
