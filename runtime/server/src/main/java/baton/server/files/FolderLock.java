package baton.server.files;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** Keeps a second process out of a data folder. The lock dies with its process. */
public final class FolderLock {
  private FolderLock() {}

  public static Closeable take(Path folder) throws IOException {
    Path file = PrivateFolders.create(folder).resolve("lock");
    FileChannel channel =
        FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    if (channel.tryLock() == null) {
      channel.close();
      throw new IOException("Another Baton process is using " + folder + ".");
    }
    return channel;
  }
}
