package baton.abi.util;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class CollidingKeysTest {
  private final Scratch scratch = new Scratch();

  @AfterEach
  void close() {
    scratch.close();
  }

  /** "Aa" and "BB" have one hash, and so have all strings of equally many of them. */
  private static String colliding(int number) {
    return Integer.toBinaryString(number | 1 << 18).replace("0", "Aa").replace("1", "BB");
  }

  /** Trying each key in turn would exceed the limit on turns two hundred times over. */
  @Test
  void manyKeysWithOneHashAreStoredAndFound() {
    Map<String, Integer> map = new HashMap<>();
    IntStream.range(0, 200_000).forEach(number -> map.put(colliding(number), number));

    Map<String, Integer> copy = scratch.copy(map);

    assertThat(copy.size()).isEqualTo(200_000);
    assertThat(IntStream.range(0, 200_000).allMatch(n -> copy.get(colliding(n)) == n)).isTrue();
  }

  @Test
  void equalStringsAreWrittenOnceWhetherOrNotTheyCollide() {
    List<String> colliding = new ArrayList<>();
    List<String> plain = new ArrayList<>();
    for (int i = 0; i < 6_000; i++) {
      colliding.add(colliding(i % 2_000));
      plain.add("%038d".formatted(i % 2_000));
    }
    assertThat(scratch.encode(colliding)).hasSameSizeAs(scratch.encode(plain));
    assertThat(scratch.copy(colliding)).isEqualTo(colliding);
  }

  @Test
  void answersAsTheJdkDoesThroughRewindsAndDecoding() {
    Random random = new Random(1);
    java.util.LinkedHashMap<Object, Integer> expected = new java.util.LinkedHashMap<>();
    LinkedHashMap<Object, Integer> actual = new LinkedHashMap<>();
    for (int round = 0; round < 500; round++) {
      scratch.journal.clear();
      edit(actual, random.nextLong(), random.nextInt(10) == 0 ? 600 : 10);
      scratch.journal.revert(0, scratch.journal.savepoint());
      actual = random.nextInt(8) == 0 ? scratch.copy(actual) : actual;

      long seed = random.nextLong();
      assertThat(edit(actual, seed, 10)).isEqualTo(edit(expected, seed, 10));
      assertThat(actual.toString()).isEqualTo(expected.toString());
    }
  }

  private static String edit(java.util.SequencedMap<Object, Integer> map, long seed, int count) {
    Random random = new Random(seed);
    String answers = "";
    for (int i = 0; i < count; i++) {
      Object key = keyWithOneOfTwoHashes(random);
      answers +=
          switch (random.nextInt(6)) {
            case 0 -> map.put(key, i);
            case 1 -> map.putFirst(key, i);
            case 2 -> map.putLast(key, i);
            case 3 -> map.remove(key);
            case 4 -> map.pollFirstEntry();
            default -> map.get(key);
          };
    }
    return answers;
  }

  private static Object keyWithOneOfTwoHashes(Random random) {
    long number = random.nextInt(30);
    return switch (random.nextInt(4)) {
      case 0 -> colliding((int) number);
      case 1 -> number << 32 | number;
      case 2 -> new UUID(number, number);
      default -> List.of(colliding((int) number), number << 32 | number);
    };
  }
}
