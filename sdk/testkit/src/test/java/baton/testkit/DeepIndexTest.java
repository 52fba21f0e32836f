package baton.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import baton.compiler.application.ApplicationReader;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Trees of three levels, which the random programs are too small to make. */
class DeepIndexTest {
  private static final int ENTRIES = 30_000;
  private static final String SOURCE =
      """
      import baton.*;
      import java.util.*;
      public class Main {
        static final Index<Integer> NUMBERS = Index.named("numbers");
        @Workflow public static void fill(int from, int count, long step) {
          for (int i = from; i < from + count; i++) NUMBERS.put(Math.floorMod(i * step, 30_011), i);
        }
        static Index.Range<Integer> range(int from, int before, boolean isReversed) {
          return isReversed ? NUMBERS.between(from, before).reversed() : NUMBERS.between(from, before);
        }
        @Workflow public static Page<Integer> page(int from, int before, boolean isReversed, int limit) {
          return range(from, before, isReversed).page(null, limit);
        }
        @Workflow public static List<Integer> take(int from, int before, boolean isReversed, int limit) {
          return range(from, before, isReversed).take(limit);
        }
      }
      """;

  private final Testkit plain =
      new PlainApplication(ApplicationReader.fromSources(SOURCE)).newTestkit();
  private final Testkit compiled =
      new CompiledTestkit(Testkit.compile(ApplicationReader.fromSources(SOURCE)), Mode.LOCAL);

  @ParameterizedTest
  @ValueSource(longs = {1, -1, 7_919})
  void aTreeThatGrowsAndIsEmptiedAtRandomStaysSoundAndRight(long step) {
    for (int from = 0; from < ENTRIES; from += 5_000) {
      runBoth(Call.of("Main", "fill", from, 5_000, step));
    }
    SplittableRandom random = new SplittableRandom(step);
    for (int turn = 0; turn < 120; turn++) {
      int from = random.nextInt(ENTRIES);
      runBoth(Call.of("Main", "page", from / 2, from, turn % 2 == 0, 1 + random.nextInt(1_000)));
      runBoth(Call.of("Main", "take", from, from + 9_000, turn % 3 == 0, 1 + random.nextInt(999)));
      runBoth(Call.of("Main", "fill", from, 20, step));
      if (turn % 30 == 0) {
        assertThat(compiled.state()).hasSize(1).isEqualTo(plain.state());
      }
    }
    while (!runBoth(Call.of("Main", "take", 0, 2 * ENTRIES, step < 0, 1_000)).json().equals("[]")) {
      assertThat(compiled.state()).isEqualTo(plain.state());
    }

    assertThat(compiled.state()).isEmpty();
  }

  private Reply runBoth(Call call) {
    Reply expected = plain.run(call);
    assertThat(expected.committed()).isTrue();
    assertThat(compiled.run(call)).as("%s", call).isEqualTo(expected);
    return expected;
  }
}
