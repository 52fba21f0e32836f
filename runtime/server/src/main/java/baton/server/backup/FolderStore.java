package baton.server.backup;

import baton.server.files.DurableFiles;
import baton.server.files.FolderLock;
import java.io.Closeable;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Keeps a backup in a local folder. */
public record FolderStore(Path path) implements BackupStore {
  @Override
  public Closeable lock() throws IOException {
    return FolderLock.take(path);
  }

  @Override
  public boolean isRemote() {
    return false;
  }

  @Override
  public Optional<byte[]> readListing() throws IOException {
    Path file = path.resolve(LISTING);
    return Files.exists(file) ? Optional.of(Files.readAllBytes(file)) : Optional.empty();
  }

  @Override
  public void replaceListing(String text) throws IOException {
    DurableFiles.sync(path);
    DurableFiles.replace(path.resolve(LISTING), text);
  }

  @Override
  public Map<String, Long> sizes() throws IOException {
    try (Stream<Path> files = Files.list(path)) {
      return files.collect(
          Collectors.toMap(file -> file.getFileName().toString(), file -> file.toFile().length()));
    }
  }

  @Override
  public InputStream open(String name) throws IOException {
    return Files.newInputStream(path.resolve(name));
  }

  @Override
  public Upload create(String name) throws IOException {
    return new SyncedUpload(new FileOutputStream(path.resolve(name).toFile()));
  }

  @Override
  public void delete(String name) throws IOException {
    Files.deleteIfExists(path.resolve(name));
  }

  @Override
  public String toString() {
    return path.toString();
  }

  private static final class SyncedUpload extends Upload {
    /** One large sync at the end would stall the syncs of a log node that shares the disk. */
    private static final int BYTES_BETWEEN_SYNCS = 2 << 20;

    private final FileOutputStream file;
    private long unsyncedBytes;

    SyncedUpload(FileOutputStream file) {
      this.file = file;
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      file.write(bytes, offset, length);
      unsyncedBytes += length;
      if (unsyncedBytes >= BYTES_BETWEEN_SYNCS) {
        finish();
      }
    }

    @Override
    public void finish() throws IOException {
      file.getChannel().force(false);
      unsyncedBytes = 0;
    }

    @Override
    public void close() throws IOException {
      file.close();
    }
  }
}
