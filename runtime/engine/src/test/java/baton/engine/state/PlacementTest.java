package baton.engine.state;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PlacementTest {
  private static final int WORKER_COUNT = 4;
  private static final int KEY_COUNT = 4_096;
  private static final Partitioner KEYED = Partitioner.keyedBy(7);
  private static final List<String> SAMPLES =
      List.of(
          "", "a", "buyer-12", "0190a1b2-c3d4-7e5f-8a9b-0c1d2e3f4a5b", "\u20ac", "k".repeat(300));

  @Test
  void keysAreSpreadOverAllWorkers() {
    requireEven(Partitioner.UNKEYED, number -> "key-" + number);
    requireEven(KEYED, number -> "key-" + number);
  }

  /** "Aa" and "BB" have one hash code. */
  @Test
  void soAreKeysWithOneHashCode() {
    requireEven(KEYED, number -> spelled(number, "Aa", "BB"));
    requireEven(KEYED, number -> "k".repeat(300) + spelled(number, "Aa", "BB"));
  }

  @Test
  void soAreKeysThatDifferOnlyInTheHighBytesOfTheirCharacters() {
    requireEven(KEYED, number -> spelled(number, "\u0141", "\u0241"));
  }

  @Test
  void soAreKeysThatAnotherClusterPutsInOnePartition() {
    Partitioner other = Partitioner.keyedBy(8);
    List<String> chosen =
        Stream.iterate(0, number -> number + 1)
            .map(number -> "k" + number)
            .filter(key -> other.partitionOf(key) % 64 == 0)
            .limit(KEY_COUNT)
            .toList();
    requireEven(KEYED, chosen::get);
  }

  /** Stored data depends on these. */
  @Test
  void neitherHashEverChanges() {
    assertThat(SAMPLES.stream().map(Partitioner.UNKEYED::partitionOf))
        .containsExactly(0, 3865, 3791, 2935, 551, 842);
    assertThat(SAMPLES.stream().map(KEYED::partitionOf))
        .containsExactly(3489, 4009, 1362, 4037, 2616, 2546);
  }

  @Test
  void anIndexKeepsThePartitionThatItWasNamedFor() {
    assertThat(StateKey.ofIndex("timers", "a").partition(KEYED))
        .isEqualTo(Partitioner.UNKEYED.partitionOf("a"));
  }

  private static String spelled(int number, String zero, String one) {
    return Integer.toBinaryString(KEY_COUNT + number).replace("0", zero).replace("1", one);
  }

  private static void requireEven(Partitioner partitioner, IntFunction<String> keyOf) {
    Placement placement =
        new Placement(partitioner, WORKER_COUNT, partition -> partition % WORKER_COUNT);
    assertThat(
            IntStream.range(0, KEY_COUNT)
                .mapToObj(keyOf)
                .collect(groupingBy(placement::ownerOf, counting()))
                .values())
        .hasSize(WORKER_COUNT)
        .allMatch(count -> count > 0.85 * KEY_COUNT / WORKER_COUNT);
  }
}
