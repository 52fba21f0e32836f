package baton.engine.async.owner;

import static baton.engine.async.common.Invariants.require;

import baton.abi.EntityType;
import baton.engine.async.common.AsyncCounter;
import baton.engine.async.common.AsyncCounters;
import baton.engine.async.wire.WrittenVersion;
import baton.engine.pending.PendingIndex;
import baton.engine.run.SlotTable;
import baton.engine.run.ValueSlot;
import baton.engine.state.Change;
import baton.engine.state.HashedKey;
import baton.engine.state.Overlay;
import baton.engine.state.StateKey;
import baton.steps.PendingSummary;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * The {@link Home}s of one shard, above its overlay. A home is made when its key is first needed,
 * and forgotten once it is free and its stamps are settled. No request that can still count has a
 * position below a settled stamp, so that stamp decides nothing any more.
 *
 * <p>A snapshot holds each key's last version from the epochs before it. A version from a later
 * epoch may arrive first, so it is held back in its home until the overlay has been cut.
 */
final class Homes {
  private static final int MAX_KEPT_BYTES = 1 << 10;
  private static final int KEPT_LARGE_VALUES = 64;

  private final Overlay overlay;
  private final PendingIndex pending;
  private final AsyncCounters counters;
  private final int homeHost;
  private final int largeBytes;
  private final LargeReads largeReads;
  private final SlotTable<Home> table = new SlotTable<>();
  private final List<Home> byHandle = new ArrayList<>();
  private final IntArrayList freeHandles = new IntArrayList();
  private final ArrayDeque<Home> toForget = new ArrayDeque<>();
  private final List<Home> heldBack = new ArrayList<>();
  private final List<Home> unread = new ArrayList<>();
  private final List<Home> bulky = new ArrayList<>();

  /** That of the versions which go into the overlay's open layer. */
  private int epoch;

  Homes(
      Overlay overlay, PendingIndex pending, int homeHost, int largeBytes, AsyncCounters counters) {
    this.overlay = overlay;
    this.pending = pending;
    this.homeHost = homeHost;
    this.largeBytes = largeBytes;
    largeReads = new LargeReads((long) KEPT_LARGE_VALUES * largeBytes);
    this.counters = counters;
  }

  int epoch() {
    return epoch;
  }

  int size() {
    return table.size();
  }

  /** It has a value, unless it is known to be large. */
  Home get(EntityType type, String key) {
    return withValueUnlessLarge(open(type, key));
  }

  /** Whether reading its value would wait for the disk. */
  boolean isOnDisk(Home home) {
    return isWorthReading(home) && !overlay.isInMemory(home.storedKey);
  }

  Home withValueUnlessLarge(Home home) {
    return isWorthReading(home) ? withValue(home) : home;
  }

  /** The value stays until the next {@link #dropValues}. */
  Home withValue(Home home) {
    if (!home.hasValue()) {
      load(
          home,
          largeReads.take(home) instanceof byte[] known ? known : overlay.read(home.storedKey));
    }
    return home;
  }

  /** A home lasts while its object is lent, so it keeps only a small value. The overlay has all. */
  void dropValues() {
    for (Home home : bulky) {
      if (!home.isHeldBack && home.hasValue()) {
        if (home.isFree() && home.sizeBytes() >= largeBytes) {
          largeReads.put(home, home.storedOrNull());
        }
        home.unload();
      }
    }
    bulky.clear();
  }

  Home withHandle(int handle) {
    Home home = byHandle.get(handle);
    require(home != null && !home.isFree(), "only what is lent is named by its handle", home);
    return home;
  }

  /** Notes a key for {@link #readExpected}. */
  void expect(Home home) {
    if (isWorthReading(home)) {
      unread.add(home);
    }
  }

  /** Reads the expected keys together, so that the cache misses overlap. */
  void readExpected() {
    if (!unread.isEmpty()) {
      List<HashedKey> keys = new ArrayList<>(unread.size());
      unread.forEach(home -> keys.add(home.storedKey));
      byte[][] values = overlay.readAll(keys);
      for (int i = 0; i < values.length; i++) {
        load(unread.get(i), values[i]);
      }
      unread.clear();
    }
  }

  void store(Home home, WrittenVersion version) {
    require(version.position() > home.written, "versions arrive in order", home);
    require(version.epoch() >= epoch, "a version comes before its sender's mark", home);
    require(version.epoch() <= epoch + 1, "one snapshot is under way at a time", home);
    largeReads.take(home);
    load(home, version.stored());
    home.written = version.position();
    home.raiseUsed(version.position());
    if (!belongsAfterTheCut(version)) {
      require(!home.isHeldBack, "epochs rise with positions", home);
      write(home);
    } else if (!home.isHeldBack) {
      counters.increment(AsyncCounter.VERSIONS_HELD_BACK);
      home.isHeldBack = true;
      heldBack.add(home);
    }
  }

  /** Call it once every version of the present epoch is here. */
  List<Change> endEpoch() {
    pending.flush();
    List<Change> changes = overlay.cut();
    epoch++;
    for (Home home : heldBack) {
      home.isHeldBack = false;
      write(home);
      bulky.add(home);
      mayForget(home);
    }
    heldBack.clear();
    return changes;
  }

  void mayForget(Home home) {
    if (!home.isQueuedToForget) {
      home.isQueuedToForget = true;
      home.usedWhenQueued = home.used;
      toForget.add(home);
    }
  }

  /** It also ends a run of changes to the index of timers and effects. */
  void forgetSettled(long settledPosition) {
    pending.flush();
    while (!toForget.isEmpty()) {
      Home home = toForget.getFirst();
      boolean isIdle = home.isFree() && !home.isHeldBack;
      if (isIdle && home.usedWhenQueued >= settledPosition) {
        return;
      }
      toForget.remove().isQueuedToForget = false;
      if (isIdle && !isSettled(home, settledPosition)) {
        mayForget(home); // It goes to the back, or one that is read all the time would hold up all.
      } else if (isIdle) {
        require(!home.hasWaiters(), "nobody waits for a free object", home);
        table.remove(home.type, home.key);
        byHandle.set(home.handle, null);
        freeHandles.add(home.handle);
      }
    }
  }

  private boolean belongsAfterTheCut(WrittenVersion version) {
    return version.epoch() > epoch;
  }

  private static boolean isSettled(Home home, long settledPosition) {
    return home.used < settledPosition;
  }

  /** It may have no value yet. */
  Home open(EntityType type, String key) {
    int hash = SlotTable.hashOf(type, key);
    if (table.find(type, key, hash) instanceof Home known) {
      return known;
    } else if (freeHandles.isEmpty()) {
      freeHandles.add(byHandle.size());
      byHandle.add(null);
    }
    HashedKey storedKey = overlay.hash(new StateKey(type.name(), key));
    Home home = new Home(type, key, storedKey, freeHandles.popInt(), homeHost);
    byHandle.set(home.handle, home);
    if (largeReads.take(home) instanceof byte[] known) {
      load(home, known);
    }
    mayForget(home);
    return table.add(home, hash);
  }

  private boolean isWorthReading(Home home) {
    return !home.hasValue() && home.sizeBytes() < largeBytes;
  }

  private void load(Home home, byte[] storedOrNull) {
    home.load(storedOrNull == null ? ValueSlot.ABSENT : storedOrNull);
    if (home.sizeBytes() >= Math.min(largeBytes, MAX_KEPT_BYTES)) {
      bulky.add(home);
    }
  }

  private void write(Home home) {
    byte[] after = home.storedOrNull();
    boolean isAbsent = after == ValueSlot.ABSENT;
    byte[] before = isAbsent || home.type.hasPending() ? overlay.read(home.storedKey) : null;
    if (!isAbsent) {
      overlay.write(home.storedKey, after);
    } else if (before != null) {
      counters.increment(AsyncCounter.DELETIONS);
      overlay.delete(home.name());
    }
    if (home.type.hasPending()) {
      pending.update(home.name(), PendingSummary.in(before), PendingSummary.in(after));
    }
  }
}
