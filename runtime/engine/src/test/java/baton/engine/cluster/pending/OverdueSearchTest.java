package baton.engine.cluster.pending;

import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.state.StateKey;
import java.util.List;
import java.util.function.LongBinaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A thousand shops each have a thousand pending effects, and an operator asks for a thousand. */
class OverdueSearchTest {
  private static final int COUNT = 1_000;

  private int decodings;

  @Test
  void sendersThatAreYoungerThanAFullListAreNotDecoded() {
    OverdueSearch search = searchAmong((shop, effect) -> shop * COUNT + effect);

    assertThat(search.step()).isTrue();
    assertThat(decodings).isOne();
    assertThat(search.oldest()).map(OverdueWork::sinceMillis).isEqualTo(firstTimes());
  }

  @Test
  void aSearchThatNeedsEverySenderTakesSmallStepsAndKeepsOnlyWhatItLists() {
    OverdueSearch search = searchAmong((shop, effect) -> effect * COUNT + shop);

    for (boolean isDone = false; !isDone; decodings = 0) {
      isDone = search.step();
      assertThat(decodings).isLessThan(10);
      assertThat(search.oldest()).hasSize(COUNT);
    }
    assertThat(search.oldest()).map(OverdueWork::sinceMillis).isEqualTo(firstTimes());
  }

  private static List<Long> firstTimes() {
    return LongStream.range(0, COUNT).boxed().toList();
  }

  private OverdueSearch searchAmong(LongBinaryOperator timeOf) {
    List<OverdueSearch.Entry> shops =
        LongStream.range(0, COUNT)
            .mapToObj(
                shop ->
                    new OverdueSearch.Entry(
                        new StateKey("Shop", "" + shop), timeOf.applyAsLong(shop, 0)))
            .toList();
    return new OverdueSearch(
        COUNT,
        List.of(),
        shops.reversed(),
        shop -> {
          decodings++;
          return LongStream.range(0, COUNT)
              .map(effect -> timeOf.applyAsLong(Long.parseLong(shop.key()), effect))
              .mapToObj(time -> new OverdueWork(shop.key(), "Receipt", "id", time, 0, null))
              .toList();
        });
  }
}
