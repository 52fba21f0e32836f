package baton.server.disk;

import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.state.Change;
import baton.engine.state.Partitions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a store keeps when it is emptied. */
class SetAsideTest {
  private static final int KEY_COUNT = 100;
  private static final byte[] NOTE = {1, 2, 3};

  @TempDir Path folder;

  @Test
  void aCopyIsAWholeStoreWhateverIsWrittenAfterIt() throws IOException {
    Path copy;
    try (HashDisk disk = open(folder.resolve("store"))) {
      fill(disk, 1);
      copy = Path.of(disk.setAside(7, NOTE));
      disk.erase(0, Partitions.COUNT);
      for (int value = 2; value < 10; value++) {
        fill(disk, value);
      }
      assertThat(folder.resolve("store/0.entries")).as("compacted").doesNotExist();
      assertThat(disk.noteOfSetAside(7)).hasValue(NOTE);
      assertThat(disk.noteOfSetAside(8)).isEmpty();
    }
    try (HashDisk disk = open(copy)) {
      for (int i = 0; i < KEY_COUNT; i++) {
        assertThat(disk.read(key(i))).isEqualTo(value(1));
      }
    }
  }

  @Test
  void noCopyMakesWayForAnotherButAPurgeLeavesOnlyTheirNotes() throws Exception {
    try (HashDisk disk = open(folder.resolve("store"))) {
      fill(disk, 1);
      for (int cluster = 0; cluster < 10; cluster++) {
        disk.setAside(cluster, NOTE);
      }
      disk.setAside(0, NOTE);
      assertThat(CacheFolder.filesIn(folder, "store-.*"))
          .hasSize(10)
          .allSatisfy(copy -> assertThat(copy.resolve("0.entries")).isNotEmptyFile());
      disk.dropSetAside(0);
      Path mine = Files.createFile(Path.of(disk.setAside(-1, NOTE)).resolve("mine"));

      disk.compactAll();
      assertThat(CacheFolder.filesIn(folder, "store-.*"))
          .allSatisfy(copy -> assertThat(copy.resolve("0.entries")).isNotEmptyFile());

      disk.emptySetAside();
      for (Path copy : CacheFolder.filesIn(folder, "store-.*")) {
        assertThat(CacheFolder.filesIn(copy, ".*")).isSubsetOf(mine, copy.resolve("set-aside"));
      }
      assertThat(disk.noteOfSetAside(1)).hasValue(NOTE);
      disk.setAside(-2, NOTE);
      disk.dropSetAside(-1);
      assertThat(CacheFolder.filesIn(mine.getParent(), ".*")).containsExactly(mine);
    }
  }

  @Test
  void aLastingRecordOutlastsDamage() throws IOException {
    try (HashDisk disk = open(folder)) {
      fill(disk, 1);
      disk.writeLasting(new Change(key(0), value(2)));
      disk.writeLasting(new Change(key(0), NOTE));
      disk.writeLasting(new Change(key(1), NOTE));
      disk.writeLasting(new Change(key(1), null));
    }
    Files.delete(folder.resolve("0.entries"));

    try (HashDisk disk = open(folder)) {
      assertThat(disk.read(key(0))).isEqualTo(NOTE);
      assertThat(disk.read(key(1))).isNull();
      assertThat(disk.read(key(2))).isNull();
    }
  }

  @Test
  void aLastingRecordOutranksAnOlderOneInTheStore() throws IOException {
    try (HashDisk disk = open(folder)) {
      disk.writeLasting(new Change(key(0), value(2)));
    }
    new CacheFolder(folder).keep(new Change(key(0), NOTE)); // The store's own write was lost.

    try (HashDisk disk = open(folder)) {
      assertThat(disk.read(key(0))).isEqualTo(NOTE);
    }
  }

  private static HashDisk open(Path path) throws IOException {
    return HashDisk.open(path, 1 << 20, 14);
  }

  private static void fill(HashDisk disk, int value) {
    for (int i = 0; i < KEY_COUNT; i++) {
      disk.write(List.of(new Change(key(i), value(value))));
    }
  }

  private static byte[] key(int number) {
    return new byte[] {0, 1, 'k', (byte) number};
  }

  private static byte[] value(int number) {
    byte[] bytes = new byte[400];
    new Random(number).nextBytes(bytes);
    return bytes;
  }
}
