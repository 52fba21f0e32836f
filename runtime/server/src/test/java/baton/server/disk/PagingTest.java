package baton.server.disk;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import baton.engine.state.Change;
import baton.engine.state.HashedKey;
import baton.engine.state.Partitioner;
import baton.engine.state.StateKey;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
class PagingTest {
  private static final int PAGE_OUT = 21;

  @Test
  void noticesKeysThatWerePagedOutAndFetchesThem(@TempDir Path folder) throws Throwable {
    assumeFalse(Files.getFileStore(folder).type().equals("tmpfs"), "it has no disk to page out to");
    List<Change> changes =
        IntStream.range(0, 8 * Paging.KEYS_FOR_A_SAMPLE)
            .mapToObj(
                i ->
                    new Change(
                        new StateKey("Doc", "k" + i).encode(Partitioner.UNKEYED),
                        new byte[9_000 + i]))
            .toList();
    try (HashDisk disk = HashDisk.open(folder, 64 << 20, 20)) {
      disk.write(changes);
      List<HashedKey> keys =
          changes.stream().map(it -> HashedKey.of(it.key(), disk.hashSeed())).toList();
      assertThat(keys).allMatch(disk::isInMemory);

      pageOut(folder);
      assertThat(keys).anyMatch(key -> !disk.isInMemory(key));
      disk.fetch(keys);

      assertThat(keys).allMatch(disk::isInMemory);
      changes.forEach(it -> assertThat(disk.read(it.key())).isEqualTo(it.value()));
    }
  }

  @Test
  void theKeyAfterASlowReadIsChecked(@TempDir Path folder) throws Throwable {
    assumeFalse(Files.getFileStore(folder).type().equals("tmpfs"), "it has no disk to page out to");
    List<Change> changes =
        IntStream.range(0, 8)
            .mapToObj(i -> new StateKey("Doc", "k" + i).encode(Partitioner.UNKEYED))
            .map(key -> new Change(key, new byte[900_000]))
            .toList();
    try (HashDisk disk = HashDisk.open(folder, 64 << 20, 20)) {
      disk.write(changes);
      changes.forEach(it -> assertThat(disk.read(it.key())).isEqualTo(it.value()));
      List<HashedKey> keys =
          changes.stream().map(it -> HashedKey.of(it.key(), disk.hashSeed())).toList();
      pageOut(folder);
      disk.readAll(
          new HashedKey[] {keys.getLast()},
          (_, _) -> {
            long end = System.nanoTime() + Paging.SLOW_READ_NANOS;
            while (System.nanoTime() - end < 0) {
              Thread.onSpinWait();
            }
          });

      assertThat(keys).anyMatch(key -> !disk.isInMemory(key));
    }
  }

  @SuppressWarnings("restricted")
  private static void pageOut(Path folder) throws Throwable {
    Linker linker = Linker.nativeLinker();
    MethodHandle madvise =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("madvise"),
            FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
    for (String mapping : Files.readAllLines(Path.of("/proc/self/maps"))) {
      if (mapping.contains(folder.toRealPath().toString())) {
        String[] bounds = mapping.split("[- ]", 3);
        long from = Long.parseLong(bounds[0], 16);
        long to = Long.parseLong(bounds[1], 16);
        assertThat((int) madvise.invokeExact(from, to - from, PAGE_OUT)).isZero();
      }
    }
  }
}
