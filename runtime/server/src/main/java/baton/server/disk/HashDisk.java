package baton.server.disk;

import baton.engine.batch.RequestRecord;
import baton.engine.cluster.port.Disk;
import baton.engine.cluster.port.FatalException;
import baton.engine.state.Block;
import baton.engine.state.Change;
import baton.engine.state.HashedKey;
import baton.server.disk.EntryFormat.Erasure;
import baton.steps.bytes.ByteReader;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;

/**
 * A worker's local key-value store: an append-only log of records in mapped files ({@link
 * Segments}) with a hash index ({@link IndexTables}), in the style of Bitcask. Writers and scans
 * take turns, and a reader waits for neither.
 *
 * <p>Once over half of the bytes are outdated or expired, each write also compacts a little: it
 * copies what is still live among the oldest records to the end, and drops them. Records are always
 * dropped oldest first. So by the time that a deletion or an erasure is the oldest, no older value
 * is left for it to hide, and it is dropped too.
 */
public final class HashDisk implements Disk, Closeable {
  private static final int FILE_BITS = 26;
  private static final int CHANGES_IN_A_WRITE = 4_096;
  private static final int BLOCKS_IN_A_WRITE = 64;

  /** Of the records that compaction or a scan holds in memory at once. */
  private static final int STEP_BYTES = 128 << 10;

  /** A step also ends at this size in memory, since a block may expand thousands of times. */
  private static final int EXPANDED_STEP_BYTES = 4 << 20;

  /** Compaction gets through everything while the store grows by a quarter. */
  private static final int COMPACTED_FOR_A_WRITTEN_BYTE = 4;

  private interface Writing {
    void run() throws IOException;
  }

  private final StepTracker steps = new StepTracker();
  private final CacheFolder folder;
  private final SetAsideStores setAside;
  private final SyncedNote acknowledgment;
  private final Segments segments;
  private final EntryFormat entries;
  private final IndexTables tables;
  private final Paging paging;
  private final ExpiringBytes expiring;
  private final long fileBytes;
  private final List<OldestFirst> scans = new CopyOnWriteArrayList<>();
  private volatile long horizonMillis;
  private volatile Instant lastFullCompaction;
  private FatalException failure;
  private long openingMillis;

  /** Until then it has only its lasting records and its notes, which are kept apart. */
  private boolean isLoaded;

  private HashDisk(CacheFolder folder, long heapBytes, int fileBits) throws IOException {
    this.folder = folder;
    setAside = new SetAsideStores(folder.path());
    acknowledgment = new SyncedNote(folder.path().resolve("acknowledged"));
    fileBytes = 1L << fileBits;
    ReadLock readLock = new ReadLock();
    segments = new Segments(folder.path(), fileBits, readLock);
    entries = new EntryFormat(segments, new BlockCache(heapBytes / 16));
    TableSpace space = new TableSpace(folder.path(), heapBytes);
    tables =
        new IndexTables(
            new IndexTable.Shared(segments, entries, readLock, space, new KeyTags()),
            new OutdatedRegions(heapBytes / 8));
    paging = new Paging(tables);
    expiring = new ExpiringBytes(fileBytes);
  }

  private HashDisk load(long heapBytes) throws IOException {
    long startNanos = System.nanoTime();
    try {
      new IndexRebuild(folder.path(), segments, entries, tables, heapBytes).run(expiring);
      lastFullCompaction = folder.lastFullCompaction();
    } catch (IOException problem) {
      close();
      throw problem;
    } catch (InternalError fault) {
      close();
      throw refusedPage(fault);
    }
    isLoaded = true;
    openingMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
    return this;
  }

  /** Takes the error with which the JVM reports a mapped page that the disk refuses. */
  private static IOException refusedPage(InternalError fault) {
    return new IOException("the disk is full or failing", fault);
  }

  /**
   * Starts empty if what the folder holds is damaged. No other process may be using it.
   *
   * @param heapBytes the most that its tables may take, however many keys there are
   */
  public static HashDisk open(Path path, long heapBytes) throws IOException {
    return open(path, heapBytes, FILE_BITS);
  }

  /**
   * Likewise for a worker's own store, which may be the last copy of its state.
   *
   * @param beforeEmptying is given a store that is full or cannot be loaded, and throws if it must
   *     be kept. It may use only the lasting records, the notes, and {@link #read(byte[])}.
   */
  public static HashDisk open(Path path, long heapBytes, Consumer<Disk> beforeEmptying)
      throws IOException {
    return open(path, heapBytes, FILE_BITS, beforeEmptying);
  }

  static HashDisk open(Path path, long heapBytes, int fileBits) throws IOException {
    return open(path, heapBytes, fileBits, _ -> {});
  }

  private static HashDisk open(
      Path path, long heapBytes, int fileBits, Consumer<Disk> beforeEmptying) throws IOException {
    CacheFolder folder = new CacheFolder(path);
    HashDisk disk =
        folder.openOrEmpty(
            () -> new HashDisk(folder, heapBytes, fileBits).load(heapBytes),
            () -> new HashDisk(folder, heapBytes, fileBits),
            1L << fileBits,
            beforeEmptying);
    // A kept record outranks the store's copy, which a loss of power may have set back.
    disk.write(
        folder.kept().stream()
            .filter(kept -> !Arrays.equals(disk.read(kept.key()), kept.value()))
            .toList());
    return disk;
  }

  @Override
  public long openingMillis() {
    return openingMillis;
  }

  @Override
  public long hashSeed() {
    return tables.tags().seed();
  }

  /** For tests, which need exact accounts of what blind writes have replaced. */
  synchronized long settledLiveBytes() {
    guard(tables::settleAll);
    return tables.liveBytes();
  }

  /** For tests, which need keys that collide. */
  int tagOf(byte[] key) {
    return tables.tags().of(HashedKey.of(key, hashSeed()));
  }

  @Override
  public byte[] read(byte[] key) {
    return isLoaded ? read(HashedKey.of(key, hashSeed())) : folder.keptValueOf(key);
  }

  @Override
  public byte[] read(HashedKey key) {
    try {
      return tables.read(key);
    } catch (StoreCorrupted corruption) {
      throw folder.damaged(corruption);
    } catch (InternalError fault) {
      throw folder.unusable(refusedPage(fault));
    }
  }

  @Override
  public void readAll(HashedKey[] keys, ObjIntConsumer<byte[]> receiver) {
    try {
      long startNanos = System.nanoTime();
      tables.readAll(keys, receiver);
      paging.readTook(System.nanoTime() - startNanos);
    } catch (StoreCorrupted corruption) {
      throw folder.damaged(corruption);
    } catch (InternalError fault) {
      throw folder.unusable(refusedPage(fault));
    }
  }

  @Override
  public boolean isInMemory(HashedKey key) {
    try {
      return paging.isInMemory(key);
    } catch (StoreCorrupted corruption) {
      throw folder.damaged(corruption);
    } catch (InternalError fault) {
      throw folder.unusable(refusedPage(fault));
    }
  }

  @Override
  public void fetch(List<HashedKey> keys) {
    try (var _ = steps.begin()) {
      paging.fetch(keys);
    } catch (StoreCorrupted corruption) {
      throw folder.damaged(corruption);
    } catch (InternalError fault) {
      throw folder.unusable(refusedPage(fault));
    }
  }

  @Override
  public long unfinishedStep() {
    long oldest = steps.oldest();
    return oldest == 0 ? 0 : oldest + segments.syncCount();
  }

  @Override
  public void write(List<Change> changes) {
    for (int from = 0; from < changes.size(); from += CHANGES_IN_A_WRITE) {
      List<Change> some =
          changes.subList(from, Math.min(changes.size(), from + CHANGES_IN_A_WRITE));
      commit(() -> index(entries.append(some, List.of())));
    }
  }

  @Override
  public synchronized void writeLasting(Change change) {
    guard(() -> folder.keep(change));
    if (isLoaded) {
      write(List.of(change));
    }
  }

  @Override
  public void writeAcknowledgment(byte[] note) {
    try (var _ = steps.begin()) {
      acknowledgment.write(note);
    } catch (IOException problem) {
      throw folder.unusable(problem);
    }
  }

  @Override
  public Optional<byte[]> acknowledgment() {
    return acknowledgment.read();
  }

  @Override
  public void writeBlocks(List<Block> blocks) {
    for (int from = 0; from < blocks.size(); from += BLOCKS_IN_A_WRITE) {
      List<Block> some = blocks.subList(from, Math.min(blocks.size(), from + BLOCKS_IN_A_WRITE));
      commit(() -> index(entries.append(List.of(), some)));
    }
  }

  @Override
  public Scan scan(BitSet partitions) {
    OldestFirst begun = new OldestFirst(partitions);
    scans.removeIf(each -> each.isOver);
    scans.add(begun);
    return begun;
  }

  @Override
  public long lastingBytes(BitSet partitions) {
    return tables.lastingBytes(partitions);
  }

  @Override
  public void erase(int fromPartition, int toPartition) {
    commit(
        () -> {
          entries.append(new Erasure(fromPartition, toPartition));
          tables.erase(fromPartition, toPartition);
        });
  }

  @Override
  public void expireBefore(long millis) {
    horizonMillis = millis;
  }

  @Override
  public synchronized String setAside(long clusterId, byte[] note) {
    try {
      return setAside
          .add(clusterId, note, segments.pathOf(segments.end()), segments.end() % fileBytes, steps)
          .toString();
    } catch (IOException problem) {
      throw folder.unusable(problem);
    }
  }

  @Override
  public Optional<byte[]> noteOfSetAside(long clusterId) {
    try {
      return setAside.noteOf(clusterId);
    } catch (IOException problem) {
      throw folder.unusable(problem);
    }
  }

  @Override
  public void dropSetAside(long clusterId) {
    guard(() -> setAside.drop(clusterId));
  }

  @Override
  public void noteObjection(boolean stands) {
    guard(() -> folder.noteObjection(stands));
  }

  @Override
  public boolean hasNotedObjection() {
    return folder.hasNotedObjection();
  }

  /** What was set aside may be the last copy of a cluster, so only an operator's command may. */
  public void emptySetAside() {
    guard(setAside::emptyAll);
  }

  /**
   * Blocks until none of its files holds what was outdated, deleted or expired before this call.
   */
  public void compactAll() throws InterruptedException {
    Instant began = Instant.now();
    long end;
    synchronized (this) {
      guard(segments::beginFile);
      end = segments.end();
    }
    while (compactAStepTowards(end)) {
      Thread.sleep(1); // The lock is not fair, and snapshots must not wait for all of this.
    }
    guard(() -> folder.noteFullCompaction(began));
    lastFullCompaction = began;
  }

  /** Since the last {@link #compactAll} began, in any process, or else since the folder was new. */
  public Duration timeSinceFullCompaction() {
    // A date in the future comes from a wrong clock, and must not put compaction off until then.
    return Duration.between(lastFullCompaction, Instant.now()).abs();
  }

  /** Of all records, wanted or not. */
  public synchronized long sizeBytes() {
    return segments.end() - segments.start();
  }

  /** Nothing may be using the disk any more. */
  @Override
  public void close() throws IOException {
    tables.erase(0, IndexTables.PARTITION_LIMIT);
    entries.close();
    segments.close();
  }

  private void index(List<StoreEntry> appended) throws IOException {
    tables.putAll(appended);
    appended.forEach(expiring::add);
  }

  private synchronized void commit(Writing writing) {
    long endBefore = segments.end();
    guard(writing);
    compact(STEP_BYTES + COMPACTED_FOR_A_WRITTEN_BYTE * (segments.end() - endBefore));
  }

  private synchronized void guard(Writing writing) {
    if (failure != null) {
      throw failure; // A later write must not outlive one that failed.
    }
    try (var _ = steps.begin()) {
      writing.run();
    } catch (IOException problem) {
      failure =
          problem instanceof StoreCorrupted ? folder.damaged(problem) : folder.unusable(problem);
      throw failure;
    }
  }

  private void compact(long maxBytes) {
    long limit = Math.min(segments.start() + maxBytes, segments.end() - fileBytes);
    while (segments.start() < limit && isMostlyWaste()) {
      guard(() -> compactUpTo(Math.min(limit, segments.start() + STEP_BYTES)));
    }
  }

  /** Returns whether any is left. */
  private synchronized boolean compactAStepTowards(long end) {
    long limit = Math.min(end, segments.start() + STEP_BYTES);
    if (segments.start() < limit) {
      guard(() -> compactUpTo(limit));
    }
    return segments.start() < end;
  }

  private boolean isMostlyWaste() {
    long wantedBytes = tables.liveBytes() - expiring.expiredAfter(segments.start(), horizonMillis);
    return segments.end() - segments.start() > 2 * (Math.max(0, wantedBytes) + fileBytes);
  }

  /** It may stop sooner, so that each scan owes either all of the copies or none. */
  private void compactUpTo(long address) throws IOException {
    List<UnvisitedRecords> owed =
        scans.stream().filter(scan -> !scan.isOver).map(scan -> scan.unvisited).toList();
    long limit =
        owed.stream()
            .mapToLong(records -> records.endOfRunAt(segments.start()))
            .reduce(address, Math::min);
    Expansion oldest = new Expansion(IndexTables.ALL_PARTITIONS);
    long next = segments.visit(segments.start(), limit, oldest::add, oldest::isFull);
    List<StoreEntry> latest = oldest.latest();
    List<Change> hot = new ArrayList<>();
    List<Change> cold = new ArrayList<>();
    for (StoreEntry entry : latest) {
      Change change = entry.change();
      if (!change.isDeletion() && change.dateMillis() >= horizonMillis) {
        (change.isCold() ? cold : hot).add(RequestRecord.withoutInternalCall(change));
      }
    }
    long firstCopy = segments.end();
    List<StoreEntry> copies = entries.append(hot, entries.compress(cold));
    for (UnvisitedRecords records : owed) {
      if (records.removeBefore(next)) {
        records.add(firstCopy, segments.end());
      }
    }
    tables.move(latest, copies);
    copies.forEach(expiring::add);
    segments.dropBefore(next);
    if (next % fileBytes == 0) {
      entries.forgetFile(next - 1);
      tables.forgetDroppedRecords();
    }
  }

  /** The entries of the records of one step, with the blocks among them decompressed. */
  private final class Expansion {
    private final EntryFormat.Expander expander;
    private final List<StoreEntry> found = new ArrayList<>();
    private long sizeBytes;

    Expansion(BitSet partitions) {
      expander = entries.new Expander(partitions);
    }

    void add(long address, ByteReader record) {
      int from = found.size();
      expander.expand(address, record, found);
      for (int i = from; i < found.size(); i++) {
        sizeBytes += found.get(i).change().sizeBytes();
      }
    }

    boolean isFull() {
      return sizeBytes >= EXPANDED_STEP_BYTES;
    }

    List<StoreEntry> latest() throws StoreCorrupted {
      return tables.latestAmong(found);
    }
  }

  /**
   * Goes through the records that there were at its first step, in the order of the files, so a
   * store that is larger than memory is read at the disk's full speed. Those that compaction moves
   * meanwhile come last.
   */
  private final class OldestFirst implements Scan {
    private final BitSet partitions;
    private volatile boolean isOver;
    private boolean hasBegun;
    private final UnvisitedRecords unvisited = new UnvisitedRecords();

    OldestFirst(BitSet partitions) {
      this.partitions = partitions;
    }

    @Override
    public boolean advance(Consumer<Change> visitor) {
      for (StoreEntry entry : step()) {
        if (!entry.change().isDeletion()) {
          visitor.accept(entry.change());
        }
      }
      return !isOver;
    }

    @Override
    public void cancel() {
      isOver = true;
    }

    private List<StoreEntry> step() {
      synchronized (HashDisk.this) {
        if (!hasBegun) {
          hasBegun = true;
          unvisited.add(segments.start(), segments.end());
        }
        if (isOver || unvisited.isEmpty()) {
          isOver = true;
          return List.of();
        }
        try (var _ = steps.begin()) {
          Expansion step = new Expansion(partitions);
          long from = unvisited.first();
          long to = Math.min(unvisited.endOfRunAt(from), from + STEP_BYTES);
          var _ = unvisited.removeBefore(segments.visit(from, to, step::add, step::isFull));
          return step.latest();
        } catch (IOException damage) {
          throw folder.damaged(damage);
        }
      }
    }
  }
}
