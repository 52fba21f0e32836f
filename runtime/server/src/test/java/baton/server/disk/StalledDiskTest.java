package baton.server.disk;

import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.state.Change;
import java.io.IOException;
import java.nio.file.Path;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StalledDiskTest {
  private static final int FILE_BITS = 15;

  @TempDir Path folder;

  @Test
  void aWriteShowsAsUnfinishedUntilItEndsAndALongOneShowsProgress() throws IOException {
    try (HashDisk disk = HashDisk.open(folder, 0, FILE_BITS)) {
      List<Long> seen = new ArrayList<>();
      assertThat(disk.unfinishedStep()).isZero();

      disk.write(
          new AbstractList<>() {
            @Override
            public Change get(int index) {
              seen.add(disk.unfinishedStep());
              return new Change(new byte[] {0, 0, (byte) (index >> 8), (byte) index}, new byte[8]);
            }

            @Override
            public int size() {
              return 10_000;
            }
          });

      assertThat(seen).doesNotContain(0L).isSorted();
      assertThat(seen.getLast()).isGreaterThan(seen.getFirst());
      assertThat(disk.unfinishedStep()).isZero();
    }
  }

  @Test
  void stepsThatEndDoNotHideOneThatDoesNot() {
    StepTracker steps = new StepTracker();
    try (var _ = steps.begin()) {
      long stalled = steps.oldest();
      steps.begin().close();

      assertThat(steps.oldest()).isEqualTo(stalled).isPositive();
    }
  }
}
