package baton.engine.pending;

import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.state.Change;
import baton.engine.state.Overlay;
import baton.engine.state.Partitioner;
import baton.engine.state.StateKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TimeIndexTest {
  private static final int PARTITION = 7;

  private final Overlay overlay = new Overlay(_ -> null, Partitioner.UNKEYED);
  private final Map<StateKey, Long> model = new HashMap<>();
  private final Random random = new Random(1);

  /** In one partition, and in two classes so that some have equal ranks. */
  private final List<StateKey> names =
      IntStream.iterate(0, n -> n + 1)
          .mapToObj(n -> "k" + n)
          .filter(key -> Partitioner.UNKEYED.partitionOf(key) == PARTITION)
          .limit(400)
          .flatMap(key -> Stream.of(new StateKey("A", key), new StateKey("B", key)))
          .toList();

  @ParameterizedTest
  @ValueSource(longs = {1, 50, 253_402_300_799_999L})
  void itListsWhatIsDueThroughSplitsAndAfterBeingReadAgain(long distinctTimes) {
    followsTheModel(names, distinctTimes);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 3, 50})
  void andSoItDoesWhereManyKeysHaveOneHash(long distinctTimes) {
    followsTheModel(Stream.concat(names.stream(), colliding(9).stream()).toList(), distinctTimes);
  }

  @Test
  void keysOfOneHashAndTimeFillSmallPagesThatAreWrittenOnce() {
    TimeIndex index = new TimeIndex("timers", overlay);
    List<StateKey> colliding = colliding(11);
    colliding.forEach(name -> index.add(name, 5));
    index.flush();

    assertThat(listed(index, 5)).hasSameSizeAs(colliding);
    assertThat(overlay.uncutBytes()).isLessThan(100L * colliding.size());
    assertThat(overlay.cut()).allMatch(change -> change.value().length < 2_000);
  }

  /** "Aa" and "BB" have one hash, and so do all equally long strings of them. */
  private static List<StateKey> colliding(int pairs) {
    List<String> keys =
        IntStream.range(1 << pairs, 2 << pairs)
            .mapToObj(n -> Integer.toBinaryString(n).replace("0", "Aa").replace("1", "BB"))
            .toList();
    String prefix =
        IntStream.iterate(0, n -> n + 1)
            .mapToObj(n -> "k" + n)
            .filter(start -> Partitioner.UNKEYED.partitionOf(start + keys.getFirst()) == PARTITION)
            .findFirst()
            .orElseThrow();
    return keys.stream().map(key -> new StateKey("A", prefix + key)).toList();
  }

  private void followsTheModel(List<StateKey> names, long distinctTimes) {
    TimeIndex index = new TimeIndex("timers", overlay);
    for (int step = 0; step < 8_000; step++) {
      StateKey name = names.get(random.nextInt(names.size()));
      if (model.remove(name) instanceof Long old) {
        index.remove(name, old);
      }
      if (random.nextInt(4) > (step / 2_000 % 2) * 2) {
        model.put(name, random.nextLong(distinctTimes));
        index.add(name, model.get(name));
      }
      if (step % 200 == 0) {
        index.flush();
        index = new TimeIndex("timers", overlay);
        long until = random.nextLong(distinctTimes);
        assertThat(listed(index, until))
            .containsExactlyInAnyOrderElementsOf(
                model.entrySet().stream().filter(entry -> entry.getValue() <= until).toList())
            .isSortedAccordingTo(Map.Entry.comparingByValue());
      }
    }

    model.forEach(index::remove);
    index.flush();
    assertThat(overlay.cut()).hasSizeGreaterThan(10).allMatch(Change::isDeletion);
  }

  private static List<Map.Entry<StateKey, Long>> listed(TimeIndex index, long untilMillis) {
    List<Map.Entry<StateKey, Long>> entries = new ArrayList<>();
    long toRank = TimeIndex.lastRankAt(untilMillis);
    for (long rank = 0; rank <= toRank; ) {
      rank =
          index.scan(
              PARTITION, rank, toRank, (name, millis) -> entries.add(Map.entry(name, millis)));
    }
    return entries;
  }
}
