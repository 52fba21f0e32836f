package baton.engine.cluster.serving;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HostSpreadTest {
  private static final int WORKERS = 100;
  private static final int NEAR = 10;

  private final HostSpread spread =
      new HostSpread(WORKERS, IntStream.range(0, NEAR).boxed().toList());

  @Test
  void workStaysNearWhileItFitsAndThroughOneBusyPeriod() {
    assertThat(changesIn(100, 5, 1_000) + changesIn(1, 10, 1_000) + changesIn(100, 5, 1_000))
        .isZero();
    assertThat(spread.isNear()).isTrue();
  }

  @Test
  void aSteadyLoadThatDidNotFitStaysSpread() {
    assertThat(changesIn(4, 8, 1_000)).isOne();

    assertThat(changesIn(1_000, 6, 1_000)).isZero();
    assertThat(spread.isNear()).isFalse();
  }

  @Test
  void workThatHasLongFittedReturnsAfterABusySecond() {
    changesIn(100, 5, 1_000);
    assertThat(changesIn(4, 8, 1_000)).isOne();

    assertThat(changesIn(12, 10, 1_000)).isOne();
    assertThat(spread.isNear()).isTrue();
  }

  @Test
  void workIsSpreadForAsLongAsOneHostHasABacklog() {
    for (int period = 0; period < 100; period++) {
      spread.heardOfBacklog();
      changesIn(1, 2, 1_000);
      assertThat(spread.isNear()).isEqualTo(period < 3);
    }

    assertThat(changesIn(12, 2, 1_000)).isOne();
  }

  @Test
  void workReturnsOnceTheRateHasFallen() {
    changesIn(10, 20, 1_000);

    assertThat(changesIn(20, 15, 500)).isEqualTo(2);
    assertThat(changesIn(1_000, 15, 500)).as("it did not fit, and is not tried again").isZero();
  }

  @Test
  void workReturnsOnceItsRequestsAreCheaper() {
    changesIn(10, 100, 100);

    assertThat(changesIn(12, 15, 1_000)).isOne();
    assertThat(spread.isNear()).isTrue();
  }

  @Test
  void workThatCannotFitIsNotTriedHoweverItFalls() {
    changesIn(10, 100, 1_000);

    assertThat(changesIn(1_000, 30, 100)).isZero();
  }

  @Test
  void workThatIsStillOnItsWayBackIsNotSpreadAgain() {
    loadFirst(WORKERS, 9);

    assertThat(IntStream.range(0, 20)).noneMatch(_ -> spread.endPeriod(1_000));
  }

  @Test
  void workThatAFailoverFindsOnAllHostsStaysThereIfItCannotFit() {
    loadFirst(WORKERS, 30);

    assertThat(IntStream.range(0, 4).filter(_ -> spread.endPeriod(1_000)).count()).isOne();
  }

  private int changesIn(int periodCount, int fullHostCount, long requestCount) {
    int changeCount = 0;
    for (int period = 0; period < periodCount; period++) {
      loadFirst(spread.isNear() ? NEAR : WORKERS, fullHostCount);
      changeCount += spread.endPeriod(requestCount) ? 1 : 0;
    }
    return changeCount;
  }

  private void loadFirst(int hostCount, int fullHostCount) {
    for (int worker = 0; worker < WORKERS; worker++) {
      spread.heard(
          worker, worker < hostCount ? fullHostCount * HostSpread.FULL_LOAD / hostCount : 0);
    }
  }
}
