package baton.server.backup;

import baton.server.backup.BackupListing.Stored;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/**
 * Looks for damage in a backup that is being followed, on a thread of its own, so that it shows
 * while the cluster is still there to be backed up anew. Each pass compares every file's size, and
 * reads the files that are new or due.
 */
final class BackupScrubber implements Closeable {
  /** Reading a bucket costs money, so a larger backup is read again less often. */
  private static final long REREAD_BYTES_PER_SECOND = 100_000;

  private static final Duration MAX_REREAD_TERM = Duration.ofDays(7);

  private final BackupStore store;
  private final BackupFolder folder;
  private final Duration period;
  private final ExecutorService thread =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().name("backup scrubber").daemon().factory());

  /** Only that thread uses it. */
  private final Map<Stored, Long> readAtNanos = new HashMap<>();

  /** Null between passes. */
  private Future<Optional<Stored>> pass;

  private int failedPassCount;
  private long nextPassNanos = System.nanoTime();

  BackupScrubber(BackupStore store, Duration period) {
    this.store = store;
    this.period = period;
    folder = new BackupFolder(store);
  }

  /** Begins a pass if one is due. */
  void scrub(BackupListing listing) {
    if (pass == null && System.nanoTime() - nextPassNanos >= 0) {
      nextPassNanos = System.nanoTime() + period.toNanos();
      pass = thread.submit(() -> findSuspect(listing.files()));
    }
  }

  /**
   * What the last pass found missing or damaged. That is no proof, since the file may have left the
   * listing meanwhile. The next pass takes up a failed one's work, and this throws if it fails too.
   */
  Optional<Stored> takeSuspect() throws IOException {
    if (pass == null || !pass.isDone()) {
      return Optional.empty();
    }
    Future<Optional<Stored>> done = pass;
    pass = null;
    failedPassCount = done.state() == Future.State.FAILED ? failedPassCount + 1 : 0;
    return failedPassCount == 1 ? Optional.empty() : BackgroundWork.resultOf(done);
  }

  @Override
  public void close() {
    thread.shutdownNow();
  }

  private Optional<Stored> findSuspect(List<Stored> files) throws IOException {
    readAtNanos.keySet().retainAll(Set.copyOf(files));
    long seconds = files.stream().mapToLong(Stored::bytes).sum() / REREAD_BYTES_PER_SECOND;
    Duration term = Duration.ofSeconds(Math.min(seconds, MAX_REREAD_TERM.toSeconds()));
    Map<String, Long> sizes = store.sizes();
    for (Stored file : files) {
      try {
        folder.checkSize(file, sizes);
        Long last = readAtNanos.get(file);
        if (last == null || System.nanoTime() - last >= term.toNanos()) {
          folder.checkContents(file);
          readAtNanos.put(file, System.nanoTime());
        }
      } catch (BackupRefused | NoSuchFileException _) {
        return Optional.of(file);
      }
    }
    return Optional.empty();
  }
}
