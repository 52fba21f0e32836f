package baton.engine.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class OverlayTest {
  private static final String DATED = "0190163d-8694-739b-aea5-966c26f8ad91";

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void agreesWithAMapThroughDeletionsAndCuts() {
    Map<StateKey, byte[]> stored = new HashMap<>();
    Map<StateKey, byte[]> model = new HashMap<>();
    Queue<List<Change>> cuts = new ArrayDeque<>();
    Overlay overlay = new Overlay(key -> stored.get(StateKey.decode(key)), Partitioner.UNKEYED);
    for (int step = 0; step < 20_000; step++) {
      StateKey key = anyKey();
      int action = random.nextInt(100);
      if (action < 40) {
        model.put(key, ByteBuffer.allocate(4).putInt(step).array());
        overlay.write(key, model.get(key));
      } else if (action < 60) {
        model.remove(key);
        overlay.delete(key);
      } else if (action < 90) {
        assertThat(overlay.read(key)).isEqualTo(model.get(key));
      } else if (action < 95) {
        List<StateKey> keys = random.ints(random.nextInt(150)).mapToObj(_ -> anyKey()).toList();
        byte[][] values = new byte[keys.size()][];
        overlay.readAll(
            keys.stream().map(overlay::hash).toList(), (read, index) -> values[index] = read);
        assertThat(values).isEqualTo(keys.stream().map(model::get).toArray());
      } else if (action < 97) {
        cuts.add(overlay.cut());
      } else if (!cuts.isEmpty()) {
        for (Change change : cuts.remove()) {
          stored.compute(StateKey.decode(change.key()), (_, _) -> change.value());
        }
        overlay.dropOldestCut();
      }
    }
  }

  @Test
  void onlyRecordsAndTheEntitiesNamedAfterThemAreCold() {
    String longName = "\u20ac".repeat(100);
    List<Change> changes =
        List.of(
            change(new StateKey("Order", "r1")),
            change(new StateKey("Wallet", "w")),
            change(StateKey.ofRequest("r2")),
            change(StateKey.ofRequest("r1")),
            change(new StateKey(longName, "r2")),
            new Change(new StateKey("Hold", "r2").encode(Partitioner.UNKEYED), null));
    List<String> hot = new ArrayList<>();
    List<String> cold = new ArrayList<>();
    ColdChanges.separate(
        changes,
        7,
        change -> hot.add(StateKey.decode(change.key()).toString()),
        change -> cold.add(StateKey.decode(change.key()).toString()));
    assertThat(hot).containsExactlyInAnyOrder("Wallet/w", "Hold/r2");
    assertThat(cold).containsExactly("/r2", longName + "/r2", "/r1", "Order/r1");
  }

  @Test
  void onlyTheRecordOfACanonicalUuidOfVersionSevenHasADate() {
    assertThat(change(StateKey.ofRequest(DATED)).dateMillis()).isEqualTo(0x0190163d8694L);
    assertThat(change(new StateKey("Order", DATED)).dateMillis()).isEqualTo(DatedIds.UNDATED);
    for (String id :
        List.of(
            DATED.replace('d', 'D'),
            DATED.replace("-739b", "-439b"),
            DATED.replace("-aea5", "-cea5"),
            DATED.replace("-aea5", "-gea5"),
            DATED.replace('-', '0'),
            DATED.replace('1', '\u0661'),
            DATED.substring(1),
            "x" + DATED)) {
      assertThat(DatedIds.millisOf(id)).as(id).isEqualTo(DatedIds.UNDATED);
      assertThat(change(StateKey.ofRequest(id)).dateMillis()).isEqualTo(DatedIds.UNDATED);
    }
  }

  @Test
  void keysOfEveryLengthAndAlphabetComeBack() {
    for (String letter : List.of("a", "\u00e9", "\u20ac")) {
      for (int length = 0; length < 70; length++) {
        for (StateKey key :
            List.of(
                new StateKey("T", letter.repeat(length)),
                new StateKey(letter.repeat(length), "k"))) {
          assertThat(StateKey.decode(key.encode(Partitioner.UNKEYED))).isEqualTo(key);
          assertThat(Change.partitionOf(key.encode(Partitioner.UNKEYED)))
              .isEqualTo(Partitioner.UNKEYED.partitionOf(key.key()));
        }
      }
    }
  }

  /** If this fails, a disk that an earlier version wrote would hide its cold keys. */
  @Test
  void theHashHasNotChanged() {
    assertThat(HashedKey.of(StateKey.ofRequest("r").encode(Partitioner.UNKEYED), 0).hash())
        .isEqualTo(0x7D34664371A7848L);
    assertThat(HashedKey.of(StateKey.ofRequest(DATED).encode(Partitioner.UNKEYED), 0).hash())
        .isEqualTo(0xBFC4C442E4EDFAFAL);
  }

  private StateKey anyKey() {
    return new StateKey(random.nextBoolean() ? "Thing" : "", "key" + random.nextInt(100));
  }

  private static Change change(StateKey key) {
    return new Change(key.encode(Partitioner.UNKEYED), new byte[1]);
  }
}
