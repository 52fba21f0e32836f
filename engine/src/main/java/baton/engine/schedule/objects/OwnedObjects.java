package baton.engine.schedule.objects;

import baton.engine.pending.PendingIndex;
import baton.engine.schedule.metrics.SchedulerCounters;
import baton.engine.state.Overlay;
import baton.engine.state.StateKey;
import baton.steps.EntityType;
import baton.steps.PendingSummary;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;

/**
 * The entities that this worker owns: those that the running batch has touched, above a cache of
 * busy or large ones, above the overlay and the store.
 */
public final class OwnedObjects {
  /** The store is much quicker for many keys at once, but their sizes are known only afterwards. */
  public static final int KEYS_IN_A_READ = 64;

  private static final int HOTTEST_KEY_COUNT = 5;

  private static final class Cached {
    final Slot slot;

    /** Whether the overlay lacks its latest value. */
    boolean isDirty;

    /** Whether a batch has touched it since the last eviction. */
    boolean isRecent;

    Cached(Slot slot) {
      this.slot = slot;
    }
  }

  private final Overlay overlay;
  private final StepExecutor executor;
  private final ParallelEncoder encoder;
  private final PendingIndex pending;
  private final RunAhead runAhead;
  private final long mostCachedBytes;
  private final SlotTable inBatch = new SlotTable();

  /** For each slot of the batch, its entry in the cache or null. */
  private final List<Cached> cachedInBatch = new ArrayList<>();

  private final Map<StateKey, Cached> cache = new LinkedHashMap<>();
  private final BiFunction<EntityType, String, Slot> opener = this::open;
  private long recentBytes;
  private long loadedBytes;

  public OwnedObjects(
      Overlay overlay,
      StepExecutor executor,
      ParallelEncoder encoder,
      RunAhead runAhead,
      long mostCachedBytes) {
    this.overlay = overlay;
    this.executor = executor;
    this.encoder = encoder;
    pending = new PendingIndex(overlay);
    this.runAhead = runAhead;
    this.mostCachedBytes = mostCachedBytes;
  }

  public PendingIndex pending() {
    return pending;
  }

  /** Brings that name into the running batch. Its slot may have no value yet. */
  public Slot slot(EntityType type, String key) {
    return inBatch.findOrAdd(type, key, opener);
  }

  /** The same, given the name's {@link SlotTable#hashOf}. */
  public Slot slot(EntityType type, String key, int hash) {
    return inBatch.findOrAdd(type, key, hash, opener);
  }

  /** In the order of their {@link Slot#ownerIndex}. */
  public List<Slot> inBatch() {
    return inBatch.inOrder();
  }

  public Slot at(int ownerIndex) {
    return inBatch.get(ownerIndex);
  }

  public boolean isInBatch(EntityType type, String key) {
    return inBatch.find(type, key) != null;
  }

  public Slot loaded(Slot slot) {
    if (!slot.hasValue()) {
      load(slot, overlay.read(slot.name()));
    }
    return slot;
  }

  /** Gives a value to each that has none. There should be about {@link #KEYS_IN_A_READ}. */
  public void loadAll(List<Slot> slots) {
    List<Slot> unread = new ArrayList<>(slots.size());
    List<StateKey> names = new ArrayList<>(slots.size());
    for (Slot slot : slots) {
      if (!slot.hasValue() && (unread.isEmpty() || unread.getLast() != slot)) {
        unread.add(slot);
        names.add(slot.name());
      }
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

  /** The bytes read from the overlay and the store since the last call. */
  public long takeLoadedBytes() {
    long bytes = loadedBytes;
    loadedBytes = 0;
    return bytes;
  }

  /**
   * The value that the last batch left, without bringing it into the running one. Returns null if
   * the running batch has the only copy, and may have changed it.
   */
  public byte[] peek(EntityType type, String key) {
    if (inBatch.find(type, key) instanceof Slot slot && slot.hasValue()) {
      return slot.storedOrNull();
    }
    StateKey name = new StateKey(type.name(), key);
    if (cache.get(name) instanceof Cached cached && cached.slot.hasValue()) {
      return executor.encode(cached.slot);
    }
    return orAbsent(overlay.read(name));
  }

  /** Like {@link #peek}, while nothing has run in the batch yet. It is never null. */
  public byte[] readBeforeBatch(EntityType type, String key) {
    return peek(type, key) instanceof byte[] stored ? stored : executor.encode(slot(type, key));
  }

  /** The slot of an object of which another worker keeps a copy, or else null. */
  public Slot findKept(EntityType type, String key) {
    Slot slot = inBatch.find(type, key);
    if (slot == null && cache.get(new StateKey(type.name(), key)) instanceof Cached cached) {
      slot = cached.slot;
    }
    return slot != null && slot.keeper() != Slot.NOBODY ? slot : null;
  }

  /** Ends the batch, and makes the values of its changed slots the committed ones. */
  public void commit(SchedulerCounters counters) {
    List<Slot> hottest = new ArrayList<>();
    List<Slot> uncached = new ArrayList<>();
    for (int i = 0; i < inBatch.size(); i++) {
      Slot slot = inBatch.get(i);
      rank(slot, hottest);
      if (slot.isChanged() && (slot.type.hasPending() || slot.type.isDeletable())) {
        writeAtOnce(slot);
      }
      if (cachedInBatch.get(i) != null || slot.isWorthKeeping() || slot.keeper() != Slot.NOBODY) {
        keep(slot, cachedInBatch.get(i));
      } else if (slot.isChanged()) {
        uncached.add(slot);
      }
    }
    writeAll(uncached);
    counters.noteHottestKeys(
        hottest.stream()
            .map(slot -> new SchedulerCounters.HotKey(slot.toString(), slot.visitorCount()))
            .toList());
    for (int i = 0; i < inBatch.size(); i++) {
      if (cachedInBatch.get(i) != null) {
        inBatch.get(i).endBatch();
      }
    }
    inBatch.clear();
    cachedInBatch.clear();
    executor.undo().clear();
    if (recentBytes > mostCachedBytes) {
      flushAndEvictIdle();
    }
  }

  /** Between batches: gives the overlay every change, and forgets what was not used lately. */
  public void flushAndEvictIdle() {
    writeAll(
        cache.values().stream()
            .filter(cached -> cached.isDirty)
            .map(cached -> cached.slot)
            .toList());
    for (Iterator<Cached> all = cache.values().iterator(); all.hasNext(); ) {
      Cached cached = all.next();
      cached.isDirty = false;
      if (cached.isRecent) {
        cached.isRecent = false;
      } else if (cached.slot.keeper() == Slot.NOBODY) {
        all.remove();
      } else {
        cached.slot.unload(); // Who keeps a copy must be remembered until that worker gives it up.
      }
    }
    recentBytes = 0;
  }

  private Slot open(EntityType type, String key) {
    Cached cached = cache.isEmpty() ? null : cache.get(new StateKey(type.name(), key));
    Slot slot = cached == null ? new Slot(type, key) : cached.slot;
    slot.setOwnerIndex(cachedInBatch.size());
    cachedInBatch.add(cached);
    return slot;
  }

  private void load(Slot slot, byte[] storedOrNull) {
    slot.load(orAbsent(storedOrNull));
    loadedBytes += slot.memoryBytes();
    runAhead.offerSample(slot.type, slot.storedOrNull());
  }

  private void keep(Slot slot, Cached known) {
    Cached cached = known;
    if (cached == null) {
      cached = new Cached(slot);
      cache.put(slot.name(), cached);
      cachedInBatch.set(slot.ownerIndex(), cached);
    }
    cached.isDirty |= slot.isChanged();
    recentBytes += cached.isRecent ? 0 : slot.memoryBytes();
    cached.isRecent = true;
    if (slot.storedOrNull() != null) {
      runAhead.offerSample(slot.type, slot.storedOrNull());
    }
  }

  private void writeAll(List<Slot> slots) {
    encoder.encodeAll(slots);
    slots.forEach(this::write);
  }

  /**
   * The overlay is never behind for these classes, so it tells what was pending and what existed.
   */
  private void writeAtOnce(Slot slot) {
    StateKey name = slot.name();
    byte[] before = overlay.read(name);
    byte[] after = executor.encode(slot);
    if (after != Slot.ABSENT) {
      overlay.write(name, after);
    } else if (before != null) {
      overlay.delete(name);
    }
    pending.update(name, PendingSummary.in(before), PendingSummary.in(after));
    slot.setChanged(false);
  }

  private void write(Slot slot) {
    byte[] stored = executor.encode(slot);
    if (stored != Slot.ABSENT) {
      overlay.write(slot.name(), stored);
    }
  }

  private static void rank(Slot slot, List<Slot> hottest) {
    int least = hottest.size() < HOTTEST_KEY_COUNT ? 1 : hottest.getLast().visitorCount();
    if (slot.visitorCount() > least) {
      hottest.add(slot);
      hottest.sort(Comparator.comparingInt(each -> -each.visitorCount()));
      if (hottest.size() > HOTTEST_KEY_COUNT) {
        hottest.removeLast();
      }
    }
  }

  private static byte[] orAbsent(byte[] storedOrNull) {
    return storedOrNull == null ? Slot.ABSENT : storedOrNull;
  }
}
