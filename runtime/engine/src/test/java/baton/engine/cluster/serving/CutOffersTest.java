package baton.engine.cluster.serving;

import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.cluster.control.LoggedBatch;
import baton.engine.cluster.serving.SchedulerControl.CutOffered;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

class CutOffersTest {
  private static final List<LoggedBatch> LOG =
      List.of(
          new LoggedBatch(null, 10, List.of(), 111, 0),
          new LoggedBatch(null, 20, List.of(), 222, 0));

  @Test
  void aCutIsTakenIfAllOfferItAndTheLogHasIt() {
    assertThat(choiceAmong(new CutOffered(10, 111), new CutOffered(10, 111))).hasValue(10);
  }

  @Test
  void butNotIfOneOffersNoneOrAnother() {
    assertThat(choiceAmong(new CutOffered(10, 111))).isEmpty();
    assertThat(choiceAmong(new CutOffered(10, 111), new CutOffered(20, 222))).isEmpty();
  }

  @Test
  void norIfTheLogHasAnotherHistory() {
    assertThat(choiceAmong(new CutOffered(10, 999), new CutOffered(10, 999))).isEmpty();
    assertThat(choiceAmong(new CutOffered(15, 111), new CutOffered(15, 111))).isEmpty();
  }

  private static OptionalLong choiceAmong(CutOffered... offered) {
    CutOffers offers = new CutOffers();
    for (int worker = 0; worker < offered.length; worker++) {
      offers.add(worker, offered[worker]);
    }
    return offers.choose(2, LOG);
  }
}
