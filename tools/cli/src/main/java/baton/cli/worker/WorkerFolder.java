package baton.cli.worker;

import baton.command.UsageException;
import baton.server.files.FolderLock;
import baton.server.worker.MappedCrashMarkers;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * The folder of a worker, or of {@code baton dev}. A worker overwrites its own files when they look
 * damaged, so it must not mistake somebody else's for them.
 */
final class WorkerFolder {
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
