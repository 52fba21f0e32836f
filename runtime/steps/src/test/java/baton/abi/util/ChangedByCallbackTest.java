package baton.abi.util;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ConcurrentModificationException;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A comparator or an {@code equals} changes the collection whose method has called it. */
class ChangedByCallbackTest {
  private final Scratch scratch = new Scratch();

  @AfterEach
  void close() {
    scratch.close();
  }

  /** Equal to everything, once it has run that action. */
  private record Meddler(Runnable action) implements Comparable<Meddler> {
    @Override
    public boolean equals(Object other) {
      action.run();
      return true;
    }

    @Override
    public int hashCode() {
      return 0;
    }

    @Override
    public int compareTo(Meddler other) {
      action.run();
      return 0;
    }
  }

  @Test
  void aQueueThatItsComparatorHasEmptiedIsNotWrittenBeyondItsEnd() {
    Queue<Meddler> queue = new PriorityQueue<>();
    Meddler meddler = new Meddler(queue::clear);
    queue.add(meddler);

    assertThatThrownBy(() -> queue.add(meddler))
        .isInstanceOf(ConcurrentModificationException.class);
    assertThat(queue.size()).isZero();
  }

  @Test
  void noWriteToASequenceTakesAnIndexBeyondItsEnd() {
    Sequence<String> list = new ArrayList<>(List.of("a", "b"));
    List<Runnable> writes =
        List.of(
            () -> list.put(2, "c"),
            () -> list.insert(3, "c"),
            () -> list.delete(2),
            () -> list.splice(1, 3, new Object[0]));

    for (Runnable write : writes) {
      assertThatThrownBy(write::run).isInstanceOf(ConcurrentModificationException.class);
      assertThat(list).containsExactly("a", "b");
    }
  }

  /** A map in order of access would link the node again, although its table no longer has it. */
  @Test
  void replaceLeavesAloneANodeThatEqualsHasRemoved() {
    Map<String, Object> map = new LinkedHashMap<>(8, 1, true);
    Meddler meddler = new Meddler(() -> map.remove("a"));
    map.put("a", meddler);
    map.put("b", "kept");

    map.replace("a", new Meddler(meddler.action()), "new");

    assertThat(map.keySet().stream().limit(3)).containsExactly("b");
    assertThat(map.entrySet().iterator().next().getKey()).isEqualTo("b");
    assertThat(((LinkedHashMap<String, Object>) map).lastEntry().getKey()).isEqualTo("b");
  }
}
