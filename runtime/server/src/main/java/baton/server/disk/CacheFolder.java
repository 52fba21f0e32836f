package baton.server.disk;

import baton.engine.cluster.port.FatalException;
import baton.engine.state.Change;
import baton.server.files.DurableFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The folder of a worker's store, and what to do when it fails. The store is only a cache of a
 * whole log, so nothing is repaired: a damaged folder is marked, and emptied at the next start. So
 * is one that has filled its disk, unless there is room by then.
 */
record CacheFolder(Path path) {
  private static final Logger LOG = LoggerFactory.getLogger(CacheFolder.class);
  private static final String DAMAGE_MARK = "DAMAGED";
  private static final String UNUSABLE_MARK = "UNUSABLE";
  private static final String COMPACTION_MARK = "compacted";
  private static final String OBJECTION_MARK = "baton-objection";

  private static final String LASTING = "lasting-";

  /**
   * The files that hold a store's contents. Names that are not in this class are the operator's.
   */
  static final String OWN_FILES =
      "-?\\d+\\.entries|bounds(\\.draft)?|compacted|(table|scanned)\\d+";

  /** Opens a disk in the folder. */
  interface Opener<T> {
    T open() throws IOException;
  }

  /**
   * Empties the folder first if it is known to be damaged, or cannot be opened as it is.
   *
   * @param roomBytes what a store that has failed to write needs beside itself, to be tried again
   * @param remains opens only what is kept beside the store's contents
   * @param beforeEmptying is given the store, or its remains if it cannot be opened, and throws if
   *     it must be kept. Even a damaged store may be the last copy of what it holds.
   */
  <T extends Closeable> T openOrEmpty(
      Opener<T> opener, Opener<T> remains, long roomBytes, Consumer<? super T> beforeEmptying)
      throws IOException {
    Path mark = Files.createDirectories(path).resolve(DAMAGE_MARK);
    DurableFiles.sync(path.toAbsolutePath().getParent()); // A kept record needs its folder's name.
    Optional<T> opened = Files.exists(mark) ? Optional.empty() : tryToOpen(opener);
    if (opened.isPresent() && !stillLacksRoom(roomBytes)) {
      Files.deleteIfExists(path.resolve(UNUSABLE_MARK));
      return opened.get();
    }
    try (T doomed = opened.isPresent() ? opened.get() : remains.open()) {
      beforeEmptying.accept(doomed);
    }
    LOG.warn("Emptying {}; the state will be rebuilt from the log", path);
    Files.writeString(mark, ""); // A crash must not leave half of the files to be trusted.
    for (Path file : filesIn(path, OWN_FILES)) {
      Files.delete(file);
    }
    Files.deleteIfExists(path.resolve(UNUSABLE_MARK));
    Files.delete(mark);
    try {
      return opener.open();
    } catch (IOException failure) {
      throw unusable(failure);
    }
  }

  private <T> Optional<T> tryToOpen(Opener<T> opener) {
    try {
      return Optional.of(opener.open());
    } catch (IOException failure) {
      LOG.warn("Cannot open {}: {}", path, failure.getMessage());
      return Optional.empty();
    }
  }

  /** Erasures and compaction append too, so a store without room cannot make any. */
  private boolean stillLacksRoom(long roomBytes) {
    boolean lacksRoom =
        Files.exists(path.resolve(UNUSABLE_MARK)) && path.toFile().getUsableSpace() < roomBytes;
    if (lacksRoom) {
      LOG.warn("Cannot open {}: its disk still has no room", path);
    }
    return lacksRoom;
  }

  static List<Path> filesIn(Path folder, String namePattern) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files.filter(file -> file.getFileName().toString().matches(namePattern)).toList();
    }
  }

  /**
   * Keeps a second copy of that record, in a file that is never emptied. The file is synced, since
   * a loss of power can take the whole of a store's recent writes.
   */
  void keep(Change change) throws IOException {
    Path file = path.resolve(LASTING + HexFormat.of().formatHex(change.key()));
    if (change.isDeletion()) {
      Files.deleteIfExists(file);
      DurableFiles.sync(path);
    } else {
      Path draft = path.resolve(file.getFileName() + ".draft");
      SmallRecords.write(draft, change.value());
      DurableFiles.publish(draft, file);
    }
  }

  /** What was given to {@link #keep}, as far as it is sound. */
  List<Change> kept() throws IOException {
    List<Change> changes = new ArrayList<>();
    for (Path file : filesIn(path, LASTING + "(\\p{XDigit}{2}){3,}")) {
      byte[] key = HexFormat.of().parseHex(file.getFileName().toString().replace(LASTING, ""));
      SmallRecords.read(file).ifPresent(value -> changes.add(new Change(key, value)));
    }
    return changes;
  }

  /** Null if no such record is kept. */
  byte[] keptValueOf(byte[] key) {
    try {
      return kept().stream()
          .filter(change -> Arrays.equals(change.key(), key))
          .map(Change::value)
          .findAny()
          .orElse(null);
    } catch (IOException failure) {
      throw unusable(failure);
    }
  }

  /**
   * When the last full compaction began. A folder that has had none is taken to have had one now.
   */
  Instant lastFullCompaction() throws IOException {
    Path mark = path.resolve(COMPACTION_MARK);
    return Files.getLastModifiedTime(Files.exists(mark) ? mark : Files.createFile(mark))
        .toInstant();
  }

  void noteFullCompaction(Instant time) throws IOException {
    Files.setLastModifiedTime(path.resolve(COMPACTION_MARK), FileTime.from(time));
  }

  /** The mark lies beside this folder, and outlasts its deletion. */
  void noteObjection(boolean stands) throws IOException {
    Path mark = path.toAbsolutePath().resolveSibling(OBJECTION_MARK);
    if (stands) {
      DurableFiles.replace(mark, "");
    } else {
      Files.deleteIfExists(mark);
    }
  }

  boolean hasNotedObjection() {
    return Files.exists(path.resolveSibling(OBJECTION_MARK));
  }

  /** For a full disk, say. The other workers take over this one's partitions. */
  FatalException unusable(Exception failure) {
    try {
      Files.writeString(path.resolve(UNUSABLE_MARK), "");
    } catch (IOException readOnly) {
      failure.addSuppressed(readOnly);
    }
    return fatal("Cannot use the state in %s (%s); this worker steps aside.", failure);
  }

  FatalException damaged(Exception failure) {
    try {
      Files.writeString(path.resolve(DAMAGE_MARK), "");
      return fatal("The state in %s is damaged (%s); start again, and it will rebuild.", failure);
    } catch (IOException readOnly) {
      return fatal("The state in %s is damaged (%s); empty it, and it will rebuild.", failure);
    }
  }

  private FatalException fatal(String sentence, Exception failure) {
    return new FatalException(sentence.formatted(path, failure.getMessage()), failure);
  }
}
