package baton.server.backup;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** Where the files of a backup are kept. Its {@code toString} names the place for the user. */
public interface BackupStore {
  /** The file that names all the others. */
  String LISTING = "backup.json";

  /** The store works, but turns this process away, as when its keys have expired. */
  final class Denied extends IOException {
    public Denied(String sentence, Throwable cause) {
      super(sentence, cause);
    }
  }

  /** A file that is being written. Closing it before {@link #finish} abandons it. */
  abstract class Upload extends OutputStream {
    /** Says roughly how large the file will be. Call it before the first write, if at all. */
    public void expect(long bytes) {}

    /** Returns once all of the file is durable. */
    public abstract void finish() throws IOException;

    @Override
    public abstract void write(byte[] bytes, int offset, int length) throws IOException;

    @Override
    public final void write(int value) throws IOException {
      write(new byte[] {(byte) value}, 0, 1);
    }
  }

  /**
   * Keeps other writers out until it is closed, unless the store {@link #isRemote}. That fails
   * instead if {@link #replaceListing} would not notice them.
   */
  Closeable lock() throws IOException;

  /** A remote store has no lock, so writers may race. */
  boolean isRemote();

  Optional<byte[]> readListing() throws IOException;

  /**
   * Replaces the listing atomically. Fails if another writer has done so since this store last read
   * or wrote it.
   */
  void replaceListing(String text) throws IOException;

  /** The size of each file, by its name. */
  Map<String, Long> sizes() throws IOException;

  /** Likewise of the files whose names begin with that text. */
  default Map<String, Long> sizesOfNamesFrom(String start) throws IOException {
    return sizes().entrySet().stream()
        .filter(file -> file.getKey().startsWith(start))
        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
  }

  InputStream open(String name) throws IOException;

  /** Some of a file. It returns fewer bytes if the file ends early. */
  default byte[] read(String name, long start, int length) throws IOException {
    try (InputStream in = open(name)) {
      in.skipNBytes(start);
      return in.readNBytes(length);
    }
  }

  Upload create(String name) throws IOException;

  /** Writes a small file at once, so that no failure leaves a part of it where no list shows it. */
  default void write(String name, byte[] bytes) throws IOException {
    try (Upload upload = create(name)) {
      upload.write(bytes);
      upload.finish();
    }
  }

  /** Does nothing if there is no such file. */
  void delete(String name) throws IOException;
}
