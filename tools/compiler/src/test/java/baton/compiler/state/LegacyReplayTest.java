package baton.compiler.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import baton.steps.program.Program;
import baton.steps.run.Programs;
import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.Field;
import java.util.Map;
import java.util.Random;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

/**
 * A jar of 0.2.1 must replay as it ran, its wrong answers and needless aborts included. That
 * release compiled the kept jar from {@code Copies.txt}, and gave the checksum when it ran this
 * test.
 */
class LegacyReplayTest {
  private final CRC32C repliesAndStates = new CRC32C();

  @Test
  void cachesEntriesLocksAndStringsGiveTheSameRepliesAndStoredBytes() throws Exception {
    assertThat(checksum(6_000)).isEqualTo(1327014009L);
  }

  long checksum(int groupCount) throws IOException, ReflectiveOperationException {
    Program program;
    try (InputStream jar = LegacyReplayTest.class.getResourceAsStream("0.2.1/copies.jar")) {
      program = Programs.load(jar.readAllBytes());
    }
    Random dice = new Random(1);
    for (int group = 0; group < groupCount; group++) {
      OneWorker worker = new OneWorker(program, Map.of());
      run(worker, "open", "[\"g\"]");
      forgetLockId(worker.enter(program.entityTypes().getFirst(), "g1").entity);
      for (long seed : dice.longs(4, 0, 1L << 50).toArray()) {
        run(worker, "run", "[\"g\", " + seed + "]");
      }
      run(worker, "show", "[\"g" + group % 3 + "\"]");
      run(worker, "gap", group % 2 == 0 ? "[\"1\"]" : "[\"dear\"]");
    }
    return repliesAndStates.getValue();
  }

  private void run(OneWorker worker, String workflow, String arguments) {
    worker.requestId = workflow + arguments;
    repliesAndStates.update(worker.run(workflow, arguments).getBytes(UTF_8));
    worker.store().values().forEach(repliesAndStates::update);
  }

  private static void forgetLockId(Object holder) throws ReflectiveOperationException {
    Field lock = holder.getClass().getDeclaredField("lock");
    lock.setAccessible(true);
    Field id = lock.get(holder).getClass().getSuperclass().getDeclaredField("batonLockId");
    id.setAccessible(true);
    id.setLong(lock.get(holder), 0);
  }
}
