package baton.server.timing;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Reads how long Linux has run one thread, and kept it waiting for a processor. That costs the
 * thread nothing. On other systems, and until a thread is attached, both times stay at zero.
 */
public final class Schedstat {
  /** Both are sums since the thread started. */
  public record Nanos(long running, long queued) {}

  private volatile Path file;
  private Nanos latest = new Nanos(0, 0);

  /** The thread to be measured calls this once. */
  public void attach() {
    try {
      file = Path.of("/proc/thread-self/schedstat").toRealPath();
    } catch (IOException notLinux) {
      file = null;
    }
  }

  /** Only one thread may read, which need not be the measured one. */
  public Nanos read() {
    try {
      if (file instanceof Path attached) {
        String[] fields = Files.readString(attached).split(" ", -1);
        latest = new Nanos(Long.parseLong(fields[0]), Long.parseLong(fields[1]));
      }
      return latest;
    } catch (IOException unreadable) {
      return latest;
    }
  }
}
