package baton.server.backup;

import static baton.server.backup.BackupStore.LISTING;

import baton.engine.cluster.control.Timeline;
import baton.engine.cluster.format.Blobs;
import baton.engine.cluster.port.ClusterVersion;
import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import java.util.zip.CheckedOutputStream;

/** The files of a backup, and their checksums. */
final class BackupFolder {
  private static final String SUFFIX = ".baton";
  private static final SecureRandom RANDOM = new SecureRandom();
  private static final ObjectMapper JSON = new ObjectMapper();

  /** The listing as it is stored. */
  record Sealed(long checksum, BackupListing listing) {}

  interface Visitor {
    void accept(BackupRecord item) throws IOException;
  }

  /** What tells one compiled application from another. */
  record JarStamp(int length, int checksum) {}

  private final BackupStore store;
  private final boolean hasRandomNames;
  private final Map<BackupListing.Stored, JarStamp> jarStamps = new HashMap<>();

  /** As it was last read or written, or null. */
  private BackupListing current;

  BackupFolder(BackupStore store) {
    this(store, store.isRemote());
  }

  /** Where two may write at once, random names keep each from overwriting the other's files. */
  BackupFolder(BackupStore store, boolean hasRandomNames) {
    this.hasRandomNames = hasRandomNames;
    this.store = store;
  }

  /** Reads every file, and refuses the backup with the name of the first that is not as listed. */
  BackupListing verify() throws IOException {
    return find(true)
        .orElseThrow(
            () ->
                new BackupRefused(
                    store
                        + " has no "
                        + LISTING
                        + ", so it is not a backup, or one that never finished."));
  }

  /** The listing, if there is one. It checks the size of every file, and if asked its contents. */
  Optional<BackupListing> find(boolean readsFiles) throws IOException {
    current = null;
    Optional<byte[]> json = store.readListing();
    if (json.isEmpty()) {
      return Optional.empty();
    }
    current = parseListing(json.get());
    if (current.format() < ClusterVersion.POSITIONAL || current.format() > ClusterVersion.NEWEST) {
      throw new BackupRefused(
          "The backup has format "
              + current.format()
              + ", which this version of Baton cannot read.");
    }
    Map<String, Long> sizes = store.sizes();
    for (BackupListing.Stored file : current.files()) {
      checkSize(file, sizes);
      if (readsFiles) {
        checkContents(file);
      }
    }
    return Optional.of(current);
  }

  void checkSize(BackupListing.Stored file, Map<String, Long> sizes) throws BackupRefused {
    Long size = sizes.get(file.name());
    if (size == null) {
      throw damaged(file.name(), "is missing");
    } else if (size != file.bytes()) {
      throw damaged(file.name(), "has " + size + " bytes instead of " + file.bytes());
    }
  }

  /** Call it for a file of the right size. A read that ends early then shows no damage. */
  void checkContents(BackupListing.Stored file) throws IOException {
    try (var in = new CheckedInputStream(store.open(file.name()), new CRC32C())) {
      if (in.transferTo(OutputStream.nullOutputStream()) != file.bytes()) {
        throw new IOException("A read of " + store + "/" + file.name() + " was cut short.");
      }
      check(file, in);
    }
  }

  /** Makes the listed files the backup. Returns whether that changed it. */
  boolean publish(BackupListing listing) throws IOException {
    if (listing.equals(current)) {
      return false;
    }
    store.replaceListing(
        JSON.writerWithDefaultPrettyPrinter()
            .writeValueAsString(new Sealed(checksumOf(listing), listing)));
    current = listing;
    return true;
  }

  /**
   * Publishes the listing, and returns the files that no listing will ever name again. They are
   * found first: a rival that had written one by then can no longer publish it.
   */
  Set<String> publishAndFindGarbage(BackupListing listing) throws IOException {
    Set<String> names = new HashSet<>(store.sizes().keySet());
    names.removeIf(
        name -> !name.matches("(code|base|layer|deltas|input|unsettled)-[-\\d]+\\" + SUFFIX));
    listing.files().forEach(file -> names.remove(file.name()));
    return publish(listing) || !store.isRemote() ? names : Set.of();
  }

  byte[] jarOf(BackupListing.Release release) throws IOException {
    List<byte[]> jar = new ArrayList<>();
    read(release.file(), item -> jar.add(((BackupRecord.Jar) item).bytes()));
    return jar.getFirst();
  }

  JarStamp stampOf(BackupListing.Release release) throws IOException {
    if (!jarStamps.containsKey(release.file())) {
      byte[] jar = jarOf(release);
      jarStamps.put(release.file(), new JarStamp(jar.length, Blobs.checksum(jar, 0)));
    }
    return jarStamps.get(release.file());
  }

  void read(BackupListing.Stored file, Visitor visitor) throws IOException {
    var checked = new CheckedInputStream(store.open(file.name()), new CRC32C());
    try (var in = new DataInputStream(new BufferedInputStream(checked))) {
      for (long left = file.bytes(); left > 0; ) {
        int length = in.readInt();
        if (length < 0 || length > left) {
          throw damaged(file.name(), "has a record that does not fit in it");
        }
        byte[] bytes = new byte[length];
        in.readFully(bytes);
        left -= Integer.BYTES + bytes.length;
        visitor.accept(BackupRecord.CODEC.decode(bytes));
      }
      check(file, checked);
    }
  }

  /** The log's at the last run. */
  Timeline timelineOf(BackupListing listing) throws IOException {
    List<Timeline> found = new ArrayList<>(List.of(Timeline.EMPTY));
    read(
        listing.lastSegment().file(),
        item -> {
          if (item instanceof BackupRecord.History(Timeline timeline)) {
            found.add(timeline);
          }
        });
    return found.getLast();
  }

  Draft create(String name) throws IOException {
    return new Draft(name + (hasRandomNames ? "-" + RANDOM.nextLong(Long.MAX_VALUE) : "") + SUFFIX);
  }

  @Override
  public String toString() {
    return store.toString();
  }

  private BackupListing parseListing(byte[] json) throws IOException {
    try {
      Sealed sealed = JSON.readValue(json, Sealed.class);
      if (sealed == null || sealed.checksum() != checksumOf(sealed.listing())) {
        throw damaged(LISTING, "fails its checksum");
      }
      return sealed.listing();
    } catch (JacksonException unreadable) {
      throw damaged(LISTING, "is not a listing");
    }
  }

  private void check(BackupListing.Stored file, CheckedInputStream whole) throws BackupRefused {
    if (whole.getChecksum().getValue() != file.checksum()) {
      throw damaged(file.name(), "fails its checksum");
    }
  }

  private static long checksumOf(BackupListing listing) throws IOException {
    return Integer.toUnsignedLong(Blobs.checksum(JSON.writeValueAsBytes(listing), 0));
  }

  private BackupRefused damaged(String name, String how) {
    return new BackupRefused("The backup is damaged: " + store + "/" + name + " " + how + ".");
  }

  /** A file that is being written. */
  final class Draft implements Closeable {

    private final String name;
    private final BackupStore.Upload file;
    private final CRC32C checksum = new CRC32C();
    private final DataOutputStream out;
    private long bytes;

    private Draft(String name) throws IOException {
      this.name = name;
      file = store.create(name);
      out = new DataOutputStream(new BufferedOutputStream(new CheckedOutputStream(file, checksum)));
    }

    /** See {@link BackupStore.Upload#expect}. */
    void expect(long totalBytes) {
      file.expect(totalBytes);
    }

    /** Returns how many bytes that took. */
    int add(BackupRecord item) throws IOException {
      byte[] encoded = BackupRecord.CODEC.encode(item);
      out.writeInt(encoded.length);
      out.write(encoded);
      bytes += Integer.BYTES + encoded.length;
      return Integer.BYTES + encoded.length;
    }

    BackupListing.Stored finish() throws IOException {
      out.flush();
      file.finish();
      return new BackupListing.Stored(name, bytes, checksum.getValue());
    }

    @Override
    public void close() throws IOException {
      out.close();
    }
  }
}
