package baton.engine.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PlacementTest {
  private static final int WORKER_COUNT = 4;

  @Test
  void keysAreSpreadOverAllWorkers() {
    assertThat(ownersOf(number -> "key-" + number)).hasSize(WORKER_COUNT);
  }

  /** K48, which is in docs/known-issues.md. "Aa" and "BB" have one hash. */
  @Test
  void knownIssueKeysWithOneHashAreNot() {
    List<Integer> owners =
        ownersOf(
            number -> Integer.toBinaryString(256 + number).replace("0", "Aa").replace("1", "BB"));

    assertThatThrownBy(() -> assertThat(owners).hasSize(WORKER_COUNT))
        .isInstanceOf(AssertionError.class);
  }

  private static List<Integer> ownersOf(IntFunction<String> keyOf) {
    Placement placement = Placement.even(WORKER_COUNT);
    return IntStream.range(0, 256).mapToObj(keyOf).map(placement::ownerOf).distinct().toList();
  }
}
