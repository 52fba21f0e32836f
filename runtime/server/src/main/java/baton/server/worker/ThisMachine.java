package baton.server.worker;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Tells the machine that this process runs on from others. */
final class ThisMachine {
  /** Random for each start of the kernel, and so the same in all of a machine's containers. */
  private static final Path BOOT_ID = Path.of("/proc/sys/kernel/random/boot_id");

  private ThisMachine() {}

  /** Zero on a system that does not say, where the workers' addresses then tell them apart. */
  static int id() {
    try {
      return Files.readString(BOOT_ID).hashCode();
    } catch (IOException notLinux) {
      return 0;
    }
  }
}
