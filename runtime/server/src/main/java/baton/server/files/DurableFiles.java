package baton.server.files;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;

/** Changes to files that must outlast a loss of power. */
public final class DurableFiles {
  private DurableFiles() {}

  /** Readers see the old text or the new one, never a part. */
  public static void replace(Path file, String text) throws IOException {
    publish(Files.writeString(file.resolveSibling(file.getFileName() + ".draft"), text), file);
  }

  /** Gives a finished draft its real name. */
  public static void publish(Path draft, Path file) throws IOException {
    sync(draft);
    Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    sync(file.toAbsolutePath().getParent());
  }

  /** A file's contents, or a folder's names. */
  public static void sync(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
      channel.force(true);
    }
  }
}
