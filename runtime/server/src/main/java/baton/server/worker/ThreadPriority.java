package baton.server.worker;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;

/** Asks Linux to prefer a thread. The JVM ignores {@link Thread#setPriority} there. */
final class ThreadPriority {
  static final int RAISED_STEPS = 10;

  private ThreadPriority() {}

  /**
   * Lowers the niceness of the calling thread, and of those that it starts later. It does nothing
   * unless the process has {@code CAP_SYS_NICE}, or an {@code RLIMIT_NICE} that allows as much.
   */
  @SuppressWarnings("restricted")
  static void raise() {
    if (!System.getProperty("os.name").equals("Linux")) {
      return;
    }
    Linker linker = Linker.nativeLinker();
    MethodHandle nice =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("nice"), FunctionDescriptor.of(JAVA_INT, JAVA_INT));
    try {
      var _ = (int) nice.invokeExact(-RAISED_STEPS);
    } catch (Throwable impossible) {
      throw new AssertionError("nice is declared wrongly", impossible);
    }
  }
}
