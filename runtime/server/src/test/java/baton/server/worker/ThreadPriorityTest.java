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
  void itRaisesOnlyItsOwnThreadAndOnlyIfThatIsAllowed() throws Exception {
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
  }

  /** It is the seventeenth field after the thread's name. */
  private static int niceness() throws IOException {
    String stat = Files.readString(Path.of("/proc/thread-self/stat"));
    return Integer.parseInt(stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1)[16]);
  }
}
