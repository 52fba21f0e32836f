package baton.server.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.engine.cluster.port.Halt;
import baton.engine.state.Change;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RocksDiskTest {
  private static final int MEMORY_BYTES = 16 << 20;

  @TempDir Path folder;

  @Test
  void readsScansAndErasesByPartition() throws IOException {
    try (RocksDisk disk = new RocksDisk(folder, MEMORY_BYTES)) {
      disk.write(
          List.of(
              change(256, 2, 1),
              change(255, 1, 2),
              change(65_535, 1, 3),
              change(256, 1, 4),
              change(256, 2, 5)));
      assertThat(disk.readAll(List.of(key(256, 2), key(7, 7), key(255, 1))))
          .containsExactly(value(5), null, value(2));
      assertThat(scan(disk, 256)).containsExactly(value(4), value(5));
      assertThat(scan(disk, 65_535)).containsExactly(value(3));

      disk.erase(0, 256);
      assertThat(scan(disk, 255)).isEmpty();
      assertThat(scan(disk, 256)).hasSize(2);
      disk.erase(0, 65_536);
      assertThat(disk.read(key(65_535, 1))).isNull();
    }
  }

  @Test
  void aDamagedTableStopsTheWorkerAndIsEmptiedAtTheNextStart() throws IOException {
    fill();
    Path table = file(".sst");
    byte[] bytes = Files.readAllBytes(table);
    bytes[bytes.length / 4] ^= 1;
    Files.write(table, bytes);
    try (RocksDisk disk = new RocksDisk(folder, MEMORY_BYTES)) {
      List<byte[]> keys = IntStream.range(0, 5_000).mapToObj(i -> key(1, i)).toList();
      assertThatThrownBy(() -> disk.readAll(keys)).isInstanceOf(Halt.class);
      assertThatThrownBy(() -> scan(disk, 1))
          .isInstanceOf(Halt.class)
          .hasMessageContaining("it will rebuild");
    }
    assertEmptyOnOpening();
  }

  @Test
  void aFolderThatCannotBeOpenedIsEmptied() throws IOException {
    fill();
    Files.delete(file(".sst"));
    assertEmptyOnOpening();
  }

  private void assertEmptyOnOpening() throws IOException {
    try (RocksDisk disk = new RocksDisk(folder, MEMORY_BYTES)) {
      assertThat(scan(disk, 1)).isEmpty();
    }
  }

  private void fill() throws IOException {
    try (RocksDisk disk = new RocksDisk(folder, MEMORY_BYTES)) {
      disk.write(IntStream.range(0, 5_000).mapToObj(i -> change(1, i, i)).toList());
    }
  }

  private Path file(String suffix) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files.filter(file -> file.toString().endsWith(suffix)).findAny().orElseThrow();
    }
  }

  private static List<byte[]> scan(RocksDisk disk, int partition) {
    List<byte[]> values = new ArrayList<>();
    disk.scan(partition, change -> values.add(change.value()));
    return values;
  }

  private static Change change(int partition, int key, int value) {
    return new Change(key(partition, key), value(value));
  }

  private static byte[] key(int partition, int key) {
    return ByteBuffer.allocate(6).putShort((short) partition).putInt(key).array();
  }

  private static byte[] value(int value) {
    return ByteBuffer.allocate(40).putInt(value).array();
  }
}
