package baton.server.filelog;

import baton.engine.cluster.port.FatalException;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.port.LogUnavailable;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/**
 * Reads a log in files while another process may be writing it. Each reading of the control stream
 * opens the files anew, and other reads see the log as that found it.
 */
public final class FileLogView implements Log, Closeable {
  private final Path folder;
  private FileLog opened;

  public FileLogView(Path folder) {
    this.folder = folder;
  }

  @Override
  public synchronized List<Entry> readFrom(int stream, long offset) {
    try {
      close();
      opened = FileLog.frozen(folder);
    } catch (IOException | FatalException problem) {
      // The writer may have deleted a segment meanwhile, which looks like damage.
      throw new LogUnavailable(problem.getMessage(), problem);
    }
    return opened.readFrom(stream, offset);
  }

  @Override
  public synchronized List<byte[]> read(int stream, long[] offsets) {
    if (opened == null) {
      throw new LogUnavailable("the log in " + folder + " is not open");
    }
    return opened.read(stream, offsets);
  }

  @Override
  public long[] append(int stream, List<byte[]> records) {
    throw new UnsupportedOperationException("a view only reads");
  }

  @Override
  public void trim(int stream, long beforeOffset) {
    throw new UnsupportedOperationException("a view only reads");
  }

  @Override
  public synchronized void close() throws IOException {
    if (opened != null) {
      opened.close();
      opened = null;
    }
  }
}
