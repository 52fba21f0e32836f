package baton.server.backup;

import baton.engine.cluster.control.Timeline;
import baton.engine.cluster.format.Blobs;
import baton.engine.cluster.port.ClusterVersion;
import baton.server.files.DurableFiles;
import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import java.util.zip.CheckedOutputStream;

/** The files of a backup, and their checksums. */
final class BackupFolder {
  private static final String LISTING = "backup.json";
  private static final String SUFFIX = ".baton";
  private static final ObjectMapper JSON = new ObjectMapper();

  /** The listing as it is stored. */
  record Sealed(long checksum, BackupListing listing) {}

  interface Visitor {
    void accept(BackupRecord item) throws IOException;
  }

  private final Path path;

  BackupFolder(Path path) {
    this.path = path;
  }

  boolean hasListing() {
    return Files.exists(path.resolve(LISTING));
  }

  /** Reads every file, and refuses the backup with the name of the first that is not as listed. */
  BackupListing verify() throws IOException {
    if (!hasListing()) {
      throw new BackupRefused(
          path + " has no " + LISTING + ", so it is not a backup, or one that never finished.");
    }
    BackupListing listing = readListing();
    if (listing.format() < ClusterVersion.POSITIONAL || listing.format() > ClusterVersion.NEWEST) {
      throw new BackupRefused(
          "The backup has format "
              + listing.format()
              + ", which this version of Baton cannot read.");
    }
    for (BackupListing.Stored file : listing.files()) {
      Path where = path.resolve(file.name());
      if (!Files.exists(where)) {
        throw damaged(file.name(), "is missing");
      } else if (Files.size(where) != file.bytes()) {
        throw damaged(
            file.name(), "has " + Files.size(where) + " bytes instead of " + file.bytes());
      }
      try (var in = new CheckedInputStream(Files.newInputStream(where), new CRC32C())) {
        in.transferTo(OutputStream.nullOutputStream());
        check(file, in);
      }
    }
    return listing;
  }

  /** Makes the listed files the backup, and deletes any that an interrupted run left. */
  void publish(BackupListing listing) throws IOException {
    DurableFiles.sync(path);
    DurableFiles.replace(
        path.resolve(LISTING),
        JSON.writerWithDefaultPrettyPrinter()
            .writeValueAsString(new Sealed(checksumOf(listing), listing)));
    Set<String> listed =
        listing.files().stream().map(BackupListing.Stored::name).collect(Collectors.toSet());
    try (Stream<Path> files = Files.list(path)) {
      for (Path file : files.toList()) {
        String name = file.getFileName().toString();
        if (name.matches("(code|base|deltas|input|unsettled)-[-\\d]+\\" + SUFFIX)
            && !listed.contains(name)) {
          Files.delete(file);
        }
      }
    }
  }

  void read(BackupListing.Stored file, Visitor visitor) throws IOException {
    var checked =
        new CheckedInputStream(Files.newInputStream(path.resolve(file.name())), new CRC32C());
    try (var in = new DataInputStream(new BufferedInputStream(checked))) {
      for (long left = file.bytes(); left > 0; ) {
        byte[] bytes = in.readNBytes(in.readInt());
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
    return new Draft(name + SUFFIX);
  }

  private BackupListing readListing() throws IOException {
    try {
      Sealed sealed = JSON.readValue(path.resolve(LISTING).toFile(), Sealed.class);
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
    return new BackupRefused("The backup is damaged: " + path.resolve(name) + " " + how + ".");
  }

  /** A file that is being written. */
  final class Draft implements Closeable {
    /** One large sync at the end would stall the syncs of a log node that shares the disk. */
    private static final int BYTES_BETWEEN_SYNCS = 2 << 20;

    private final String name;
    private final FileOutputStream file;
    private final CRC32C checksum = new CRC32C();
    private final DataOutputStream out;
    private long bytes;
    private long syncedBytes;

    private Draft(String name) throws IOException {
      this.name = name;
      file = new FileOutputStream(path.resolve(name).toFile());
      out = new DataOutputStream(new BufferedOutputStream(new CheckedOutputStream(file, checksum)));
    }

    /** Returns how many bytes that took. */
    int add(BackupRecord item) throws IOException {
      byte[] encoded = BackupRecord.CODEC.encode(item);
      out.writeInt(encoded.length);
      out.write(encoded);
      bytes += Integer.BYTES + encoded.length;
      if (bytes - syncedBytes >= BYTES_BETWEEN_SYNCS) {
        sync();
      }
      return Integer.BYTES + encoded.length;
    }

    BackupListing.Stored finish() throws IOException {
      sync();
      return new BackupListing.Stored(name, bytes, checksum.getValue());
    }

    private void sync() throws IOException {
      out.flush();
      file.getChannel().force(false);
      syncedBytes = bytes;
    }

    @Override
    public void close() throws IOException {
      out.close();
    }
  }
}
