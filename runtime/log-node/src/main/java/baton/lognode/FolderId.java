package baton.lognode;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Stands for a folder on a running host, and nothing that an image of its disk could keep. A
 * restart of the process keeps it. A reboot does not, since an image starts in just the same way.
 */
final class FolderId {
  private static final List<Path> HOST_FILES =
      List.of(
          Path.of("/proc/sys/kernel/hostname"),
          Path.of("/etc/machine-id"),
          Path.of("/proc/sys/kernel/random/boot_id"));

  private FolderId() {}

  static int of(Path folder, String address) throws IOException {
    StringBuilder text = new StringBuilder(address).append('\n');
    for (Path file : HOST_FILES) {
      text.append(textOf(file)).append('\n');
    }
    long device = (Long) Files.getAttribute(folder, "unix:dev");
    text.append(device).append(' ').append(attachmentOf(device)).append(' ');
    text.append(Files.getAttribute(folder, "unix:ino")).append(' ').append(folder.toRealPath());
    return text.toString().hashCode();
  }

  /** An image may get the device's number once its original is gone, but Linux counts disks. */
  private static String attachmentOf(long device) throws IOException {
    long major = device >>> 8 & 0xfff;
    long minor = (device & 0xff) | (device >>> 12 & 0xfff00);
    Path disk = Path.of("/sys/dev/block", major + ":" + minor);
    return textOf(disk.resolve(Files.exists(disk.resolve("partition")) ? "../diskseq" : "diskseq"));
  }

  private static String textOf(Path file) throws IOException {
    return Files.isReadable(file) ? Files.readString(file) : "";
  }
}
