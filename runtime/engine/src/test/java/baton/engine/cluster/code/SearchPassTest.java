package baton.engine.cluster.code;

import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.cluster.MemoryLog;
import baton.engine.cluster.port.Streams;
import baton.engine.cluster.storage.Chunk;
import baton.engine.cluster.storage.SnapshotPart;
import baton.engine.state.Change;
import baton.engine.state.Partitioner;
import baton.engine.state.StateKey;
import baton.steps.program.Program;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SearchPassTest {
  private static final byte BAD = 1;

  private static final Program.StateCheck CHECK =
      (_, key, form) -> Optional.of(key).filter(_ -> form[0] == BAD);

  private final MemoryLog log = new MemoryLog();
  private final List<SnapshotPart> parts = new ArrayList<>();

  @Test
  void noFormIsJudgedOnceItHasBeenOverwritten() {
    List<String> keys = IntStream.range(0, 30_000).mapToObj(n -> "k" + n).toList();
    write(keys, new byte[] {BAD});
    write(keys, new byte[1]);
    Set<Byte> judged = new HashSet<>();
    Program.StateCheck noting =
        (type, key, form) -> {
          judged.add(form[0]);
          return CHECK.obstacleIn(type, key, form);
        };

    assertThat(new SearchPass(log, noting, parts).findsNone()).isTrue();

    assertThat(judged).containsExactly((byte) 0);
  }

  /** The forms are so large that a step has only a few, and there is room for up to three names. */
  @Test
  void withoutRoomForTheNamesItStillFindsJustTheLastForms() {
    for (int seed = 0; seed < 100; seed++) {
      Random random = new Random(seed);
      parts.clear();
      Set<String> bad = new HashSet<>();
      for (int left = random.nextInt(30); left > 0; left--) {
        String key = "k" + random.nextInt(6);
        byte[] form = random.nextInt(4) == 0 ? null : new byte[StateSearch.STEP_BYTES / 3];
        bad.remove(key);
        if (form != null && random.nextInt(30) < left) {
          Arrays.fill(form, BAD);
          bad.add(key);
        }
        write(List.of(key), form);
      }
      SearchPass pass = new SearchPass(log, CHECK, parts, random.nextInt(200), 1 + seed % 3);

      assertThat(pass.findsNone()).as("seed %d", seed).isEqualTo(bad.isEmpty());

      assertThat(bad).containsAll(pass.obstacle().stream().toList());
    }
  }

  private void write(List<String> keys, byte[] form) {
    Chunk.Packer packer = new Chunk.Packer();
    keys.forEach(
        key ->
            packer.addHot(new Change(new StateKey("Job", key).encode(Partitioner.UNKEYED), form)));
    parts.addAll(Chunk.appendAll(log, Streams.CODE, packer.take()));
  }
}
