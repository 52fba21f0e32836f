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
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import org.junit.jupiter.api.Test;

class KindsInUseTest {
  private static final int KINDS = 4;

  /** A form is one byte, which is its kind. Most seeds need several passes. */
  @Test
  void aKindIsUnusedExactlyIfNoLastFormHasIt() {
    for (int seed = 0; seed < 300; seed++) {
      Random random = new Random(seed);
      MemoryLog log = new MemoryLog();
      List<SnapshotPart> parts = new ArrayList<>();
      Map<String, byte[]> lastForms = new HashMap<>();
      for (int left = random.nextInt(60); left > 0; left--) {
        String key = "k" + random.nextInt(8);
        byte[] form = random.nextInt(3) == 0 ? null : new byte[] {(byte) random.nextInt(KINDS)};
        lastForms.put(key, form);
        Chunk.Packer packer = new Chunk.Packer();
        packer.addHot(new Change(new StateKey("Job", key).encode(Partitioner.UNKEYED), form));
        parts.addAll(Chunk.appendAll(log, Streams.CODE, packer.take()));
      }
      BitSet kinds = new BitSet();
      kinds.set(0, KINDS);
      Program.KindReader reader = (_, _, form) -> BitSet.valueOf(new long[] {1L << form[0]});

      BitSet unused = new KindsInUse(log, parts, reader, kinds, KINDS).findUnused(() -> {});

      lastForms.values().stream().filter(Objects::nonNull).forEach(form -> kinds.clear(form[0]));
      assertThat(unused).as("seed %d", seed).isEqualTo(kinds);
    }
  }
}
