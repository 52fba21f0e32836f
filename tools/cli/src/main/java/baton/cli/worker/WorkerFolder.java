package baton.cli.worker;

import baton.command.UsageException;
import baton.server.files.DurableFiles;
import baton.server.files.FolderLock;
import baton.server.worker.MappedCrashMarkers;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * The folder of a worker, or of {@code baton dev}. A worker overwrites its own files when they look
 * damaged, so it must not mistake somebody else's for them.
 */
final class WorkerFolder {
  private static final String TOKENLESS_MARK = "baton-served-without-token";

  private WorkerFolder() {}

  /** Locks the folder. The lock file stays, and shows from then on that those names are Baton's. */
  static Closeable take(Path folder) throws IOException {
    Path lock = folder.resolve("lock");
    if (!Files.isRegularFile(lock) || Files.size(lock) > 0) {
      Path visits = folder.resolve("visits");
      Path store = folder.resolve("store");
      if (Files.exists(visits) && Files.size(visits) != MappedCrashMarkers.FILE_BYTES) {
        throw inTheWay(visits);
      } else if (Files.exists(store) && !isEmptyOrAStore(store)) {
        throw inTheWay(store);
      }
    }
    return FolderLock.take(folder);
  }

  /**
   * Refuses a start with no token on a folder that does not record whether it had one, until the
   * operator says that it had none. Version 0.2.0 kept no such record. The caller holds the lock.
   */
  static void requireTokensKnown(Path folder, HttpOptions http) throws IOException {
    Path mark = folder.resolve(TOKENLESS_MARK);
    if (http.hasToken() || Files.exists(mark)) {
      return;
    }
    if (!http.hadNoToken && wasServedWithoutRecord(folder)) {
      throw new UsageException(
          "Baton 0.2.0 kept no record of whether %s was served with a token; give its tokens again, or give --had-no-token once (after -- for `cluster up`)."
              .formatted(folder));
    }
    Files.createFile(mark);
    DurableFiles.sync(folder);
  }

  /** Version 0.2.1 recorded only the tokens that it had, so it is known by its other files. */
  private static boolean wasServedWithoutRecord(Path folder) throws IOException {
    return has(folder.resolve("store"), "*.entries")
        && !has(folder.resolve("store"), "lasting-*")
        && !has(folder.resolve("log"), "0-end")
        && !has(folder, "baton-protect*");
  }

  private static boolean has(Path folder, String glob) throws IOException {
    if (!Files.isDirectory(folder)) {
      return false;
    }
    try (DirectoryStream<Path> files = Files.newDirectoryStream(folder, glob)) {
      return files.iterator().hasNext();
    }
  }

  private static boolean isEmptyOrAStore(Path folder) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      List<String> names = files.map(file -> file.getFileName().toString()).toList();
      return names.stream().allMatch("lost+found"::equals)
          || names.stream().anyMatch(name -> name.matches("compacted|\\d+\\.entries"));
    }
  }

  private static UsageException inTheWay(Path path) {
    return new UsageException(
        path + " is not Baton's, and Baton needs that name; move it, or give another --dir.");
  }
}
