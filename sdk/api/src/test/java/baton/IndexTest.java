package baton;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Compiled code shares the encoding of keys, so only these tests can show a fault in that. */
class IndexTest {
  private static final Index<Integer> INDEX = Index.named("numbers");

  private static final class Thing extends Entity {
    Thing(String key) {
      super(key);
    }
  }

  private final World world = World.reset();

  @Test
  void keysSortByKindAndValueWithAPrefixFirst() {
    List<Object> ascending =
        List.of(
            Long.MIN_VALUE,
            -17,
            -16,
            -2,
            -1,
            List.of(-1, ""),
            0,
            List.of(0, Long.MIN_VALUE),
            15,
            16L,
            Long.MAX_VALUE,
            LocalDate.MIN,
            LocalDate.EPOCH,
            Instant.MIN,
            Instant.ofEpochSecond(-1, 999_999_999),
            Instant.EPOCH,
            Instant.ofEpochSecond(0, 1),
            "",
            "a",
            List.of("a", new Thing("z")),
            "a\0",
            "a\0\uffff",
            "a\1",
            "\ud800",
            "\uffff",
            new Thing("a"),
            new Thing("b"));
    List<Integer> ranks = IntStream.range(0, ascending.size()).boxed().toList();
    List<Integer> shuffled = new ArrayList<>(ranks);
    Collections.shuffle(shuffled, new Random(1));
    shuffled.forEach(rank -> INDEX.add(ascending.get(rank), rank));

    List<Integer> paged = new ArrayList<>();
    String cursor = null;
    do {
      Page<Integer> page = INDEX.all().page(cursor, 1);
      paged.addAll(page.values());
      cursor = page.next();
    } while (cursor != null);

    assertThat(paged).isEqualTo(ranks);
  }

  @Test
  void numbersOfEverySizeKeepTheirOrderAndTheirText() {
    Random random = new Random(2);
    for (int i = 0; i < 10_000; i++) {
      long first = random.nextLong() >> random.nextInt(64);
      long second = random.nextLong() >> random.nextInt(64);
      assertThat(Integer.signum(IndexKeys.encode(first).compareTo(IndexKeys.encode(second))))
          .isEqualTo(Long.compare(first, second));
      assertThat(IndexKeys.textOf(IndexKeys.encode(first))).isEqualTo("" + first);
    }
  }

  @Test
  void theStoredFormOfKeysNeverChanges() {
    List<Object> parts =
        List.of(-17, 255L, LocalDate.EPOCH, Instant.ofEpochSecond(16, 1), "a\0", new Thing("t"));

    assertThat(parts.stream().map(IndexKeys::encode))
        .containsExactly("aMef", "aRff", "bP", "cR10Q1", "da\0\uffff\0", "eThing/t\0");
    assertThat(IndexKeys.toCursor("aRff")).isEqualTo("AARhUmZm");
  }

  @Test
  void groupsShareNothing() {
    List<Index<Integer>> groups =
        List.of(INDEX, INDEX.of(1), INDEX.of("1"), INDEX.of(List.of(1, 2)), INDEX.of(1).of(2));
    groups.forEach(group -> group.add("key", groups.indexOf(group)));

    assertThat(groups.stream().map(group -> group.all().take(9)))
        .containsExactly(List.of(0), List.of(1), List.of(2), List.of(3), List.of(4));
  }

  @Test
  void aCursorFromElsewhereCannotWidenARange() {
    IntStream.range(0, 10).forEach(number -> INDEX.put(number, number));
    String low = INDEX.all().page(null, 1).next();
    String high = INDEX.all().reversed().page(null, 1).next();

    assertThat(INDEX.between(4, 6).page(low, 2)).isEqualTo(new Page<>(List.of(4, 5), null));
    assertThat(INDEX.between(4, 6).reversed().page(high, 9).values()).containsExactly(5, 4);
    assertThat(INDEX.between(4, 6).page(high, 9).values()).isEmpty();
  }

  @Test
  void aTakenKeyIsNamedAndKeepsItsValue() {
    List<Object> key = List.of(LocalDate.EPOCH, "a\0b", Instant.EPOCH, new Thing("t"));
    INDEX.of("group").add(key, 1);

    assertThatThrownBy(() -> INDEX.of("group").add(key, 2))
        .isInstanceOf(AlreadyExists.class)
        .hasMessage("numbers/" + key);
    assertThat(INDEX.of("group").find(key)).contains(1);
  }

  @Test
  void otherKeysLimitsAndCursorsAreRefused() {
    for (Object key : Arrays.asList(null, 1.0, 'c', List.of(), "x".repeat(1_025))) {
      assertThatIllegalArgumentException().isThrownBy(() -> INDEX.find(key));
    }
    assertThatIllegalArgumentException().isThrownBy(() -> INDEX.all().take(0));
    assertThatIllegalArgumentException().isThrownBy(() -> INDEX.all().page(null, 1_001));
    assertThatIllegalArgumentException().isThrownBy(() -> INDEX.all().page("AARhUmZmAA", 1));
  }

  @Test
  void undoingARequestPutsEveryEntryBack() {
    INDEX.put(1, 1);
    INDEX.put(2, 2);
    world.beginRequest("second");
    INDEX.put(1, -1);
    INDEX.all().take(2);
    INDEX.put(3, 3);

    world.undoRequest();

    assertThat(INDEX.all().take(9)).containsExactly(1, 2);
  }
}
