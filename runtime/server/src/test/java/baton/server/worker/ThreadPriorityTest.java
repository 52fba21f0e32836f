package baton.server.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class ThreadPriorityTest {
  /** The system's own command tells what this process is allowed. */
  @Test
  void itRaisesOnlyItsOwnThreadAndTheCollectorsAndOnlyIfThatIsAllowed() throws Exception {
    int before = niceness();
    Process command =
        new ProcessBuilder("nice", "-n", "-" + ThreadPriority.RAISED_STEPS, "nice").start();
    int allowed = Integer.parseInt(command.inputReader().readLine());
    FutureTask<Integer> raised =
        new FutureTask<>(
            () -> {
              ThreadPriority.raise();
              return niceness();
            });

    new Thread(raised).start();

    assertThat(raised.get()).isEqualTo(allowed);
    assertThat(niceness()).isEqualTo(before);
    System.gc(); // It starts the collector's other threads.
    int[] collectors = ThreadPriority.collectorThreads().toArray();
    assertThat(collectors).isNotEmpty();
    for (int thread : collectors) {
      assertThat(nicenessOf("self/task/" + thread)).isEqualTo(allowed);
    }
  }

  private static int niceness() throws IOException {
    return nicenessOf("thread-self");
  }

  /** It is the seventeenth field after the thread's name. */
  private static int nicenessOf(String thread) throws IOException {
    String stat = Files.readString(Path.of("/proc", thread, "stat"));
    return Integer.parseInt(stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1)[16]);
  }
}
