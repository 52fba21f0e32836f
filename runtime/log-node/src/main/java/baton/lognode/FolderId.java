package baton.lognode;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Stands for a folder at this address and on this host. A restart keeps it, as does a pod that
 * moves with its name and its volume. A copy of the folder, or an image of its disk on another
 * host, has another.
 */
final class FolderId {
  private static final List<Path> HOST_FILES =
      List.of(Path.of("/proc/sys/kernel/hostname"), Path.of("/etc/machine-id"));

  private FolderId() {}

  /** The device's number is left out, since a restart may change it. */
  static int of(Path folder, String address) throws IOException {
    StringBuilder text = new StringBuilder(address).append('\n');
    for (Path file : HOST_FILES) {
      text.append(Files.isReadable(file) ? Files.readString(file) : "").append('\n');
    }
    text.append(Files.getAttribute(folder, "unix:ino")).append(' ').append(folder.toRealPath());
    return text.toString().hashCode();
  }
}
