package baton.server.archive;

import baton.engine.cluster.format.BlobRef;
import baton.engine.cluster.storage.SnapshotIndex;
import baton.engine.cluster.storage.SnapshotPart;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;

/**
 * Fetches parts of bases, layers and deltas before their turn, and hands them to its one calling
 * thread in the order in which they were added. Parts that lie close together share a read, and
 * several reads are under way at once, since each waits for a round trip.
 *
 * <p>It holds at most {@link #MAX_BYTES} and one more part. A read that fails throws at the turn of
 * its first part, so nothing after a gap is handed over.
 */
public final class PartPrefetcher implements AutoCloseable {
  /** As they are stored, which is compressed. */
  static final int MAX_BYTES = 8 << 20;

  /** What the smallest part counts as, which bounds their number. */
  static final int MIN_PART_BYTES = 16 << 10;

  /** So much is collected before it is sorted into reads. */
  private static final int STEP_BYTES = MAX_BYTES / 4;

  /** What one fetch from Kafka returns. */
  private static final int READ_BYTES = 512 << 10;

  /** As many as the log keeps connections for. */
  private static final int LOG_THREADS = 4;

  private static final int BUCKET_THREADS = 8;

  private static final Comparator<BlobRef> BY_PLACE =
      Comparator.comparing(BlobRef::file)
          .thenComparingLong(BlobRef::start)
          .thenComparingInt(BlobRef::stream)
          .thenComparingLong(BlobRef::endOffset);

  private record Wanted(SnapshotIndex index, BlobRef blobRef, CompletableFuture<byte[]> bytes) {}

  private record Turn(long cost, Runnable handOver) {}

  private final LogReader log;
  private final ExecutorService logThreads = threads(LOG_THREADS);
  private final ExecutorService bucketThreads = threads(BUCKET_THREADS);
  private final Queue<Turn> turns = new ArrayDeque<>();
  private final List<Wanted> unsent = new ArrayList<>();
  private long heldBytes;
  private long unsentBytes;
  private volatile boolean isClosed;

  public PartPrefetcher(LogReader log) {
    this.log = log;
  }

  /** It may hand over earlier parts meanwhile, and throws as {@link #finish} does. */
  public void add(SnapshotIndex index, SnapshotPart part, Consumer<byte[]> then) {
    CompletableFuture<byte[]> bytes = new CompletableFuture<>();
    unsent.add(new Wanted(index, part.blobRef(), bytes));
    addTurn(new Turn(costOf(part.blobRef()), () -> then.accept(await(bytes))));
  }

  /** Runs that once all earlier parts have been handed over. */
  public void then(Runnable next) {
    addTurn(new Turn(MIN_PART_BYTES, next));
  }

  /** Hands over all that is left. Throws {@link LogTrimmed}, and whatever a consumer throws. */
  public void finish() {
    send();
    handOverDownTo(0);
  }

  /** Reads that are under way end by themselves, since an interrupt would close a log's file. */
  @Override
  public void close() {
    isClosed = true;
    logThreads.shutdown();
    bucketThreads.shutdown();
  }

  /**
   * Less than a step stays unsent, so the oldest turns never wait for a read that has not begun.
   */
  private void addTurn(Turn turn) {
    turns.add(turn);
    heldBytes += turn.cost();
    unsentBytes += turn.cost();
    if (unsentBytes >= STEP_BYTES) {
      send();
    }
    handOverDownTo(MAX_BYTES);
  }

  private void handOverDownTo(long bytes) {
    while (heldBytes > bytes) {
      Turn oldest = turns.remove();
      heldBytes -= oldest.cost();
      oldest.handOver().run();
    }
  }

  private void send() {
    unsent.sort(Comparator.comparing(Wanted::blobRef, BY_PLACE));
    List<List<Wanted>> reads = new ArrayList<>();
    for (Wanted next : unsent) {
      if (reads.isEmpty() || !fits(next.blobRef(), reads.getLast())) {
        reads.add(new ArrayList<>());
      }
      reads.getLast().add(next);
    }
    for (List<Wanted> read : reads) {
      (read.getFirst().blobRef().isInBucket() ? bucketThreads : logThreads)
          .execute(() -> fetch(read));
    }
    unsent.clear();
    unsentBytes = 0;
  }

  /** A read of a file also gets what lies between its parts. */
  private static boolean fits(BlobRef next, List<Wanted> read) {
    BlobRef first = read.getFirst().blobRef();
    long before =
        next.isInBucket()
            ? next.start() - first.start()
            : read.stream().mapToLong(each -> costOf(each.blobRef())).sum();
    return next.file().equals(first.file())
        && next.stream() == first.stream()
        && before < READ_BYTES;
  }

  private void fetch(List<Wanted> read) {
    if (isClosed) {
      return;
    }
    try {
      List<byte[]> all =
          log.parts(
              read.stream().map(Wanted::index).toList(),
              read.stream().map(Wanted::blobRef).toList());
      for (int i = 0; i < all.size(); i++) {
        read.get(i).bytes().complete(all.get(i));
      }
    } catch (RuntimeException | Error failure) {
      read.forEach(each -> each.bytes().completeExceptionally(failure));
    }
  }

  private static byte[] await(CompletableFuture<byte[]> bytes) {
    try {
      return bytes.get();
    } catch (ExecutionException failed) {
      if (failed.getCause() instanceof Error error) {
        throw error;
      }
      throw (RuntimeException) failed.getCause();
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException(interrupted);
    }
  }

  private static long costOf(BlobRef blobRef) {
    return Math.max(MIN_PART_BYTES, blobRef.length());
  }

  /** They start only when there is work for them. */
  private static ExecutorService threads(int count) {
    return Executors.newFixedThreadPool(
        count, Thread.ofPlatform().name("read-ahead").daemon().factory());
  }
}
