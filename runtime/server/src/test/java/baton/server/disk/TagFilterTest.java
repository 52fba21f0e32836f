package baton.server.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TagFilterTest {
  private static final int COUNT = 20_000;

  private final SplittableRandom random = new SplittableRandom(1);
  private final int[] stored = Arrays.stream(tags(true)).sorted().toArray();

  @TempDir Path folder;

  @Test
  void nearlyEveryNewNameIsKnownToBeAbsent() throws IOException {
    SlotFile file = write(1 << 20);

    assertThat(Arrays.stream(stored).allMatch(file.filter()::mayHave)).isTrue();
    assertThat(Arrays.stream(tags(true)).filter(file.filter()::mayHave).count())
        .isLessThan(COUNT / 40);
    assertThat(Arrays.stream(tags(false)).allMatch(file.filter()::mayHave)).isTrue();
    file.close();
  }

  @Test
  void aFilterKeepsToItsRoomAndStillPassesEveryStoredName() throws IOException {
    SlotFile file = write(4_096);

    assertThat(file.filter().words().byteSize()).isLessThan(4_096);
    assertThat(Arrays.stream(stored).allMatch(file.filter()::mayHave)).isTrue();
    file.close();
  }

  private int[] tags(boolean areOfNames) {
    return random.longs(COUNT).mapToInt(hash -> IndexSlot.tagOf(hash, areOfNames)).toArray();
  }

  private SlotFile write(long heapBytes) throws IOException {
    TableSpace space = new TableSpace(folder, heapBytes);
    space.tableAdded();
    try (SlotFileWriter writer = space.newFile(COUNT, COUNT)) {
      for (int tag : stored) {
        writer.add(IndexSlot.of(tag, 0));
      }
      return writer.finish();
    }
  }
}
