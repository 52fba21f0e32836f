package baton.server.worker;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.File;
import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.util.Arrays;
import java.util.Objects;
import java.util.stream.IntStream;

/** Asks Linux to prefer a thread. The JVM ignores {@link Thread#setPriority} there. */
final class ThreadPriority {
  static final int RAISED_STEPS = 10;

  private static final int PRIO_PROCESS = 0;

  private ThreadPriority() {}

  /**
   * Lowers the niceness of the calling thread, and of those that it starts later. The collector's
   * threads get the same, or a pause would wait for the raised threads of other workers on the same
   * machine. It does nothing unless the process has {@code CAP_SYS_NICE}, or an {@code RLIMIT_NICE}
   * that allows as much.
   */
  static void raise() {
    if (!System.getProperty("os.name").equals("Linux")) {
      return;
    }
    MethodHandle nice = function("nice", FunctionDescriptor.of(JAVA_INT, JAVA_INT));
    MethodHandle setPriority =
        function("setpriority", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT));
    try {
      var _ = (int) nice.invokeExact(-RAISED_STEPS);
      int niceness = (int) nice.invokeExact(0);
      for (int thread : collectorThreads().toArray()) {
        var _ = (int) setPriority.invokeExact(PRIO_PROCESS, thread, niceness);
      }
    } catch (Throwable impossible) {
      throw new AssertionError("nice or setpriority is declared wrongly", impossible);
    }
  }

  /**
   * Those that work within a pause. Further ones are started by the VM thread, and take after it.
   */
  static IntStream collectorThreads() {
    File[] threads = new File("/proc/self/task").listFiles();
    return Arrays.stream(Objects.requireNonNullElse(threads, new File[0]))
        .filter(ThreadPriority::collects)
        .mapToInt(thread -> Integer.parseInt(thread.getName()));
  }

  private static boolean collects(File thread) {
    try {
      String name = Files.readString(thread.toPath().resolve("comm"));
      return name.startsWith("VM Thread") || name.startsWith("GC Thread");
    } catch (IOException ended) {
      return false;
    }
  }

  @SuppressWarnings("restricted")
  private static MethodHandle function(String name, FunctionDescriptor type) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), type);
  }
}
