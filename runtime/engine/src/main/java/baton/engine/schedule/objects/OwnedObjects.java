package baton.engine.schedule.objects;

import baton.abi.EntityType;
import baton.engine.batch.HotKey;
import baton.engine.pending.PendingIndex;
import baton.engine.run.RunAhead;
import baton.engine.run.SlotTable;
import baton.engine.run.StepExecutor;
import baton.engine.run.ValueSlot;
import baton.engine.schedule.metrics.SchedulerCounters;
import baton.engine.state.HashedKey;
import baton.engine.state.Overlay;
import baton.engine.state.StateKey;
import baton.steps.PendingSummary;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * Gives access to the entities that this worker owns. A read looks first among those that the
 * running batch has touched, then in a cache of hot or large ones that are kept decoded, and then
 * in the overlay and the store. At the end of a batch it passes the changes down.
 */
public final class OwnedObjects {
  /**
   * How many keys are read from the store at once. More would be quicker, but the values' sizes,
   * and so the memory that they take, are known only afterwards.
   */
  public static final int KEYS_IN_A_READ = 64;

  /** One read takes no more keys than could come to this, going by the largest of their classes. */
  private static final int BYTES_IN_A_READ = 2 << 20;

  /** An entity of this size takes so long to decode that it stays cached through a few cuts. */
  private static final int COSTLY_BYTES = 64 << 10;

  private static final int CUTS_FOR_A_COSTLY_ENTITY = 4;

  /** Changed state is held as objects, as stored, and once more on its way to the log. */
  private static final int COPIES_OF_A_CHANGE = 3;

  private static final int HOTTEST_KEY_COUNT = 5;

  private final Overlay overlay;
  private final StepExecutor executor;
  private final ParallelEncoder encoder;
  private final PendingIndex pending;
  private final RunAhead<ObjectSlot> runAhead;
  private final long maxCachedBytes;
  private final long budgetBytes;
  private final SlotTable<ObjectSlot> inBatch = new SlotTable<>();
  private SlotTable<ObjectSlot> cache = new SlotTable<>();

  /** By class, the largest stored form that has been read. A class with none yet has no entry. */
  private final Int2IntMap largestBytes = new Int2IntOpenHashMap();

  private long cachedBytes;
  private long dirtyBytes;
  private long loadedBytes;
  private long largestHitBytes;

  /** Written only so that the JIT compiler cannot remove the reads that prefetch. */
  @SuppressWarnings("unused")
  private long prefetched;

  public OwnedObjects(
      Overlay overlay,
      StepExecutor executor,
      ParallelEncoder encoder,
      RunAhead<ObjectSlot> runAhead,
      long maxCachedBytes,
      long budgetBytes) {
    this.overlay = overlay;
    this.executor = executor;
    this.encoder = encoder;
    pending = new PendingIndex(overlay);
    this.runAhead = runAhead;
    this.maxCachedBytes = maxCachedBytes;
    this.budgetBytes = budgetBytes;
  }

  /**
   * What a batch must budget for an object that it reads, or for what one run allocates, since it
   * may have to store all that. For small ones the number of requests in a batch is bound enough.
   */
  public static long withRoomToStore(long bytes) {
    return bytes < COSTLY_BYTES ? bytes : COPIES_OF_A_CHANGE * bytes;
  }

  public PendingIndex pending() {
    return pending;
  }

  /**
   * The slot of that entity, which is added to the running batch if need be. It may have no value
   * yet.
   */
  public ObjectSlot slot(EntityType type, String key) {
    return slot(type, key, SlotTable.hashOf(type, key));
  }

  /** The same, given the name's {@link SlotTable#hashOf}. */
  public ObjectSlot slot(EntityType type, String key, int hash) {
    if (inBatch.find(type, key, hash) instanceof ObjectSlot known) {
      return known;
    }
    ObjectSlot slot =
        cache.find(type, key, hash) instanceof ObjectSlot cached
            ? cached
            : new ObjectSlot(type, key);
    if (slot.hasValue()) {
      noteCacheHit(slot);
    }
    slot.setOwnerIndex(inBatch.size());
    return inBatch.add(slot, hash);
  }

  void prefetch(int[] hashes, int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += inBatch.prefetch(hashes[i]) + cache.prefetch(hashes[i]);
    }
    prefetched = sum;
  }

  /** Brings about {@link #KEYS_IN_A_READ} into the processor's cache, with overlapping misses. */
  public void prefetch(List<ObjectSlot> slots) {
    long sum = 0;
    for (int i = 0; i < slots.size(); i++) {
      sum += slots.get(i).prefetch();
    }
    prefetched = sum;
  }

  /** In the order of their {@link ObjectSlot#ownerIndex}. */
  public List<ObjectSlot> inBatch() {
    return inBatch.inOrder();
  }

  public ObjectSlot at(int ownerIndex) {
    return inBatch.get(ownerIndex);
  }

  public boolean isInBatch(EntityType type, String key) {
    return inBatch.find(type, key) != null;
  }

  public ObjectSlot loaded(ObjectSlot slot) {
    if (!slot.hasValue()) {
      load(slot, overlay.read(slot.storedKey(overlay)));
    }
    return slot;
  }

  /**
   * Gives a value to each that has none, unless they are large. Those are left to {@link #loaded},
   * so that a budget can stop in time. There should be about {@link #KEYS_IN_A_READ}.
   */
  public void loadAll(List<ObjectSlot> slots) {
    prefetch(slots);
    List<ObjectSlot> unread = new ArrayList<>(slots.size());
    List<HashedKey> names = new ArrayList<>(slots.size());
    long roomBytes = BYTES_IN_A_READ;
    for (ObjectSlot slot : slots) {
      if (slot.hasValue() || roomBytes <= 0 || (!unread.isEmpty() && unread.getLast() == slot)) {
        continue;
      } else if (largestBytes.containsKey(slot.type.number())) {
        unread.add(slot);
        names.add(slot.storedKey(overlay));
      } else {
        loaded(slot);
      }
      roomBytes -= largestBytes.get(slot.type.number());
    }
    if (!names.isEmpty()) {
      byte[][] values = overlay.readAll(names);
      for (int i = 0; i < values.length; i++) {
        if (!unread.get(i).hasValue()) {
          load(unread.get(i), values[i]);
        }
      }
    }
  }

  /**
   * The running batch has begun to use an object that was kept from an earlier one. That counts
   * like reading it, or the objects that every batch uses could pile up without bound. The largest
   * is free, so that one busy object may be larger than the budget.
   */
  public void noteCacheHit(ObjectSlot slot) {
    loadedBytes += Math.min(slot.memoryBytes(), largestHitBytes);
    largestHitBytes = Math.max(slot.memoryBytes(), largestHitBytes);
  }

  /** The memory of the objects that were read, decoded or found in a cache since the last call. */
  public long takeLoadedBytes() {
    long bytes = loadedBytes + executor.takeDecodedBytes();
    loadedBytes = 0;
    return bytes;
  }

  /**
   * The value that the last batch left, without bringing it into the running one. Returns null if
   * the running batch has the only copy, and may have changed it.
   */
  public byte[] peek(EntityType type, String key) {
    if (inBatch.find(type, key) instanceof ObjectSlot slot && slot.hasValue()) {
      return slot.storedOrNull();
    }
    if (cache.find(type, key) instanceof ObjectSlot cached && cached.hasValue()) {
      return executor.encode(cached);
    }
    return orAbsent(overlay.read(new StateKey(type.name(), key)));
  }

  /** Like {@link #peek}, while nothing has run in the batch yet. It is never null. */
  public byte[] readBeforeBatch(EntityType type, String key) {
    return peek(type, key) instanceof byte[] stored ? stored : executor.encode(slot(type, key));
  }

  /** Up to that many of the objects that were cached last. Only between batches. */
  public List<ObjectSlot> newestCached(int maxCount) {
    return cache.inOrder().subList(Math.max(0, cache.size() - maxCount), cache.size()).reversed();
  }

  /** The slot of an object of which another worker keeps a copy, or else null. */
  public ObjectSlot findKept(EntityType type, String key) {
    ObjectSlot slot = inBatch.find(type, key);
    if (slot == null) {
      slot = cache.find(type, key);
    }
    return slot != null && slot.keeper() != ObjectSlot.NOBODY ? slot : null;
  }

  /** Ends the batch, and makes the values of its changed slots the committed ones. */
  public void commit(SchedulerCounters counters) {
    List<ObjectSlot> hottest = new ArrayList<>();
    List<ObjectSlot> cached = new ArrayList<>();
    List<ObjectSlot> uncached = new ArrayList<>();
    for (int i = 0; i < inBatch.size(); i++) {
      ObjectSlot slot = inBatch.get(i);
      rank(slot, hottest);
      if (slot.isChanged() && (slot.type.hasPending() || slot.type.isDeletable())) {
        writeAtOnce(slot);
      }
      if (slot.isCached() || slot.isWorthKeeping() || slot.keeper() != ObjectSlot.NOBODY) {
        keep(slot);
        cached.add(slot);
      } else if (slot.isChanged()) {
        uncached.add(slot);
      }
    }
    pending.flush();
    writeAll(uncached);
    counters.noteHottestKeys(
        hottest.stream().map(slot -> new HotKey(slot.toString(), slot.visitorCount())).toList());
    cached.forEach(ObjectSlot::endBatch);
    loadedBytes = 0;
    largestHitBytes = 0;
    executor.undo().clear();
    if (dirtyBytes > maxCachedBytes) {
      flush();
    }
    // The cache has room for as much again as may be dirty.
    if (cachedBytes / 2 > maxCachedBytes) {
      makeRoom();
      evictBusy();
    }
    inBatch.clear();
  }

  /** At a cut: gives the overlay every change, and forgets what was not used lately. */
  public void flushAndEvictIdle() {
    flush();
    List<ObjectSlot> idle = new ArrayList<>();
    for (ObjectSlot slot : cache.inOrder()) {
      slot.noteCut();
      boolean isCostly = slot.memoryBytes() >= COSTLY_BYTES;
      if (!slot.hasValue() || slot.cutsSinceUse() > (isCostly ? CUTS_FOR_A_COSTLY_ENTITY : 1)) {
        idle.add(slot);
      }
    }
    evict(idle);
  }

  private void flush() {
    writeDirty(cache.inOrder());
    dirtyBytes = 0;
  }

  /**
   * Evicts a little more than it must, and nothing that the last batch used. Those that have been
   * idle from one cut to the next go first, and then the newest. If the oldest went, requests that
   * take turns over slightly more entities than fit would miss every time.
   */
  private void makeRoom() {
    List<ObjectSlot> victims = new ArrayList<>();
    long excessBytes = cachedBytes - maxCachedBytes / 8 * 15;
    for (boolean takesIdle : new boolean[] {true, false}) {
      for (int i = cache.size() - 1; i >= 0 && excessBytes > 0; i--) {
        ObjectSlot slot = cache.get(i);
        if (slot.hasValue()
            && (slot.cutsSinceUse() > 1) == takesIdle
            && !isInBatch(slot.type, slot.key)) {
          victims.add(slot);
          excessBytes -= slot.memoryBytes();
        }
      }
    }
    writeDirty(victims);
    evict(victims);
  }

  /**
   * What the last batch used may stay beyond the cache's size, but only up to a budget and the
   * largest object. Or requests that each use all of it, and one object more, would fill the heap.
   */
  private void evictBusy() {
    long excessBytes = cachedBytes - Math.max(2 * maxCachedBytes, budgetBytes);
    if (excessBytes <= 0) {
      return;
    }
    List<ObjectSlot> busy = cache.inOrder().stream().filter(ObjectSlot::hasValue).toList();
    ObjectSlot largest = Collections.max(busy, Comparator.comparingInt(ObjectSlot::memoryBytes));
    excessBytes -= largest.memoryBytes();
    List<ObjectSlot> victims = new ArrayList<>();
    for (ObjectSlot slot : busy.reversed()) {
      if (excessBytes > 0 && slot != largest) {
        victims.add(slot);
        excessBytes -= slot.memoryBytes();
      }
    }
    writeDirty(victims);
    evict(victims);
  }

  private void writeDirty(List<ObjectSlot> slots) {
    List<ObjectSlot> dirty = slots.stream().filter(ObjectSlot::isDirty).toList();
    writeAll(dirty);
    dirty.forEach(slot -> slot.setDirty(false));
  }

  private void evict(List<ObjectSlot> clean) {
    clean.forEach(ObjectSlot::unload);
    SlotTable<ObjectSlot> remaining = new SlotTable<>();
    for (ObjectSlot slot : cache.inOrder()) {
      // Who keeps a copy must be remembered until that worker gives it up.
      if (slot.hasValue() || slot.keeper() != ObjectSlot.NOBODY) {
        remaining.add(slot);
      }
      cachedBytes += slot.recount();
    }
    cache = remaining;
  }

  private void load(ObjectSlot slot, byte[] storedOrNull) {
    slot.load(orAbsent(storedOrNull));
    loadedBytes += withRoomToStore(slot.memoryBytes());
    if (storedOrNull != null && storedOrNull.length > largestBytes.get(slot.type.number())) {
      largestBytes.put(slot.type.number(), storedOrNull.length);
    }
    runAhead.offerSample(slot.type, slot.storedOrNull());
  }

  private void keep(ObjectSlot slot) {
    if (!slot.isCached()) {
      cache.add(slot);
    }
    if (slot.isChanged()) {
      executor.measureGrowth(slot);
    }
    int addedBytes = slot.recount();
    cachedBytes += addedBytes;
    if (slot.isDirty()) {
      dirtyBytes += addedBytes;
    } else if (slot.isChanged()) {
      slot.setDirty(true);
      dirtyBytes += slot.memoryBytes();
    }
    slot.noteCachedUse();
    if (slot.storedOrNull() != null) {
      runAhead.offerSample(slot.type, slot.storedOrNull());
    }
  }

  private void writeAll(List<ObjectSlot> slots) {
    encoder.encodeAll(slots);
    for (int from = 0; from < slots.size(); from += KEYS_IN_A_READ) {
      List<ObjectSlot> some = slots.subList(from, Math.min(slots.size(), from + KEYS_IN_A_READ));
      prefetch(some);
      some.forEach(this::write);
    }
  }

  /**
   * Writes an entity that has timers or effects, or can be deleted, straight through to the
   * overlay. So the overlay always has its previous value, which is needed to update the index of
   * pending work.
   */
  private void writeAtOnce(ObjectSlot slot) {
    StateKey name = slot.name();
    byte[] before = overlay.read(name);
    byte[] after = executor.encode(slot);
    if (after != ValueSlot.ABSENT) {
      overlay.write(name, after);
    } else if (before != null) {
      overlay.delete(name);
    }
    pending.update(name, PendingSummary.in(before), PendingSummary.in(after));
    slot.setChanged(false);
  }

  private void write(ObjectSlot slot) {
    byte[] stored = executor.encode(slot);
    if (stored != ValueSlot.ABSENT) {
      overlay.write(slot.storedKey(overlay), stored);
    }
  }

  private static void rank(ObjectSlot slot, List<ObjectSlot> hottest) {
    int min = hottest.size() < HOTTEST_KEY_COUNT ? 1 : hottest.getLast().visitorCount();
    if (slot.visitorCount() > min) {
      hottest.add(slot);
      hottest.sort(Comparator.comparingInt(each -> -each.visitorCount()));
      if (hottest.size() > HOTTEST_KEY_COUNT) {
        hottest.removeLast();
      }
    }
  }

  private static byte[] orAbsent(byte[] storedOrNull) {
    return storedOrNull == null ? ValueSlot.ABSENT : storedOrNull;
  }
}
