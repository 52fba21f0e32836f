package baton.engine.cluster.storage;

import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.cluster.control.KindSet;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;

class HeldDeltasTest {
  private final HeldDeltas held = new HeldDeltas(1 << 20);

  /** Two generations may cut one snapshot at different positions. */
  @Test
  void aCutIsMadeOnlyOfItsOwnGenerationsDeltas() {
    HeldDelta earlier = hold(1, 0, 10);
    HeldDelta later = hold(2, 10, 20);

    assertThat(held.ofCut(1, 5, range(0, 10))).contains(List.of(earlier));
    assertThat(held.ofCut(2, 5, range(10, 20))).contains(List.of(later));
    assertThat(held.ofCut(1, 5, range(0, 20))).isEmpty();
    assertThat(held.ofCut(2, 5, range(0, 20))).isEmpty();
    assertThat(held.ofCut(1, 6, range(0, 10))).isEmpty();
  }

  private HeldDelta hold(long generation, int from, int to) {
    HeldDelta delta = new HeldDelta(generation, 5, range(from, to), List.of(), KindSet.EMPTY);
    held.add(delta);
    return delta;
  }

  private static BitSet range(int from, int to) {
    BitSet partitions = new BitSet();
    partitions.set(from, to);
    return partitions;
  }
}
