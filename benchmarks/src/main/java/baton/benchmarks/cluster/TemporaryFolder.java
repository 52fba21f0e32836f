package baton.benchmarks.cluster;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** The folder of processes that must not outlive the driver, even if it is interrupted. */
public final class TemporaryFolder implements Closeable {
  private final Path folder;
  private final boolean temporary;
  private Closeable processes = () -> {};
  private boolean closed;

  /** A folder that the user chose is kept, with the nodes' logs. Without one, nothing is left. */
  public TemporaryFolder(Path chosen) throws IOException {
    temporary = chosen == null;
    folder = temporary ? Files.createTempDirectory("baton") : Files.createDirectories(chosen);
    try (Stream<Path> contents = Files.list(folder)) {
      if (contents.findAny().isPresent()) {
        throw new IOException(folder + " is not empty. A run needs a fresh cluster.");
      }
    }
    Runtime.getRuntime().addShutdownHook(new Thread(this::closeAtExit));
  }

  public Path folder() {
    return folder.toAbsolutePath();
  }

  synchronized void stopWith(Closeable stop) {
    processes = stop;
  }

  @Override
  public synchronized void close() throws IOException {
    if (!closed) {
      closed = true;
      processes.close();
      if (temporary) {
        Folders.delete(folder);
      }
    }
  }

  private void closeAtExit() {
    try {
      close();
    } catch (IOException failure) {
      System.err.println("Could not stop what runs in " + folder + ": " + failure.getMessage());
    }
  }
}
