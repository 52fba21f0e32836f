package baton.server.disk;

import baton.engine.cluster.code.ProgramCache;
import baton.server.files.DurableFiles;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * The copies of a store that were made before it was emptied for another cluster. Each is a folder
 * beside it, and is a whole store again if it is given the store's name.
 */
record SetAsideStores(Path store) {
  private static final String INFIX = "-set-aside-";
  private static final String DRAFT = "draft";
  private static final String NOTE = "set-aside";

  /**
   * Nothing may write the store meanwhile. Its sealed files never change, so they are only linked.
   *
   * @param openFile the one that is still appended to
   * @param openBytes how much of that is in use
   */
  Path add(long clusterId, byte[] note, Path openFile, long openBytes, StepTracker steps)
      throws IOException {
    Path copy = pathOf(clusterId);
    Path draft = named(DRAFT);
    delete(draft);
    Files.createDirectories(draft);
    for (Path file : CacheFolder.filesIn(store, "\\d+\\.entries|bounds")) {
      Path target = draft.resolve(file.getFileName());
      try (var _ = steps.begin()) {
        if (file.equals(openFile)) {
          copyStart(file, openBytes, target);
        } else {
          linkOrCopy(file, target);
        }
        DurableFiles.sync(target);
      }
    }
    SmallRecords.write(draft.resolve(NOTE), note);
    DurableFiles.sync(draft.resolve(NOTE));
    delete(copy);
    DurableFiles.publish(draft, copy);
    return copy;
  }

  Optional<byte[]> noteOf(long clusterId) throws IOException {
    return SmallRecords.read(pathOf(clusterId).resolve(NOTE));
  }

  void drop(long clusterId) throws IOException {
    delete(pathOf(clusterId));
  }

  /** The notes stay. They hold no data, and still tell whether those clusters' logs go back. */
  void emptyAll() throws IOException {
    for (Path copy : all()) {
      empty(copy);
    }
    delete(named(DRAFT));
  }

  private List<Path> all() throws IOException {
    String names = Pattern.quote(store.getFileName() + INFIX) + "\\p{XDigit}{16}";
    return CacheFolder.filesIn(store.toAbsolutePath().getParent(), names).stream()
        .filter(copy -> Files.exists(copy.resolve(NOTE)))
        .toList();
  }

  /** By a hash, since the cluster's ID is a secret. */
  private Path pathOf(long clusterId) {
    byte[] id = ByteBuffer.allocate(Long.BYTES).putLong(clusterId).array();
    return named(ProgramCache.hashOf(id).substring(0, 16));
  }

  private Path named(String name) {
    return store.toAbsolutePath().resolveSibling(store.getFileName() + INFIX + name);
  }

  /** The rest of the file is a hole, which takes no room. */
  private static void copyStart(Path file, long bytes, Path target) throws IOException {
    try (FileChannel from = FileChannel.open(file);
        RandomAccessFile to = new RandomAccessFile(target.toFile(), "rw")) {
      for (long done = 0; done < bytes; ) {
        done += from.transferTo(done, bytes - done, to.getChannel());
      }
      to.setLength(from.size());
    }
  }

  private static void linkOrCopy(Path file, Path target) throws IOException {
    try {
      Files.createLink(target, file);
    } catch (FileSystemException | UnsupportedOperationException _) {
      Files.copy(file, target); // The store is a volume of its own, say.
    }
  }

  private static void empty(Path copy) throws IOException {
    for (Path file : CacheFolder.filesIn(copy, CacheFolder.OWN_FILES)) {
      Files.delete(file);
    }
  }

  /** The note goes last, so that the next purge finds what a crash has left. */
  private static void delete(Path copy) throws IOException {
    if (!Files.isDirectory(copy)) {
      return;
    }
    empty(copy);
    Files.deleteIfExists(copy.resolve(NOTE));
    if (CacheFolder.filesIn(copy, ".*").isEmpty()) {
      Files.delete(copy);
    }
  }
}
