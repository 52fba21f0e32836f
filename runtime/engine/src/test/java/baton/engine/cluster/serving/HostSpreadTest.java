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
    assertThat(changesIn(100, 5) + changesIn(1, 10) + changesIn(100, 5)).isZero();
    assertThat(spread.isNear()).isTrue();
  }

  @Test
  void aSteadyLoadThatDoesNotFitIsTriedEverMoreRarely() {
    assertThat(changesIn(240, 9)).as("the first minute has three tries").isEqualTo(7);
    assertThat(changesIn(240, 9)).isLessThanOrEqualTo(2);
    changesIn(2_000, 9);

    assertThat(changesIn(2_000, 9)).isBetween(2, 4);
  }

  @Test
  void aTryThatFailedWhileTheCodeWasColdIsMadeAgain() {
    assertThat(changesIn(20, 9)).isEqualTo(3);

    assertThat(changesIn(36, 5) + changesIn(1_000, 5)).isOne();
    assertThat(spread.isNear()).isTrue();
  }

  @Test
  void workThatHasLongFittedReturnsAfterABusySecond() {
    changesIn(100, 5);
    assertThat(changesIn(4, 8)).isOne();

    assertThat(changesIn(12, 10)).isOne();
    assertThat(spread.isNear()).isTrue();
  }

  @Test
  void workIsSpreadForAsLongAsOneHostHasABacklog() {
    for (int period = 0; period < 100; period++) {
      spread.heardOfBacklog();
      changesIn(1, 2);
      assertThat(spread.isNear()).isEqualTo(period < 3);
    }

    assertThat(changesIn(12, 2)).isOne();
  }

  @Test
  void workReturnsOnceItsRequestsAreCheaper() {
    changesIn(10, 100);

    assertThat(changesIn(12, 15)).isOne();
    assertThat(spread.isNear()).isTrue();
  }

  @Test
  void workThatCannotFitIsNotTriedHoweverItFalls() {
    changesIn(10, 100);

    assertThat(changesIn(1_000, 30)).isZero();
  }

  @Test
  void workThatIsStillOnItsWayBackIsNotSpreadAgain() {
    loadFirst(WORKERS, 9);

    assertThat(IntStream.range(0, 20)).noneMatch(_ -> spread.endPeriod());
  }

  @Test
  void workThatAFailoverFindsOnAllHostsStaysThereIfItCannotFit() {
    loadFirst(WORKERS, 30);

    assertThat(IntStream.range(0, 4).filter(_ -> spread.endPeriod()).count()).isOne();
  }

  private int changesIn(int periodCount, int fullHostCount) {
    int changeCount = 0;
    for (int period = 0; period < periodCount; period++) {
      loadFirst(spread.isNear() ? NEAR : WORKERS, fullHostCount);
      changeCount += spread.endPeriod() ? 1 : 0;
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
