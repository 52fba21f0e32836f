package baton.engine.state;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PackedOwnersTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 16, 17, 256, 257, 1_000, 4_096})
  void everyKeyGoesToTheOwnerOfItsPartition(int workerCount) {
    Placement placement =
        new Placement(Partitioner.UNKEYED, workerCount, partition -> 7 * partition % workerCount);

    for (int i = 0; i < 20_000; i++) {
      String key = "key" + i;
      assertThat(placement.ownerOf(key))
          .isEqualTo(7 * Partitioner.UNKEYED.partitionOf(key) % workerCount);
    }
  }
}
