package baton.engine.async.owner;

import static baton.engine.async.common.Invariants.require;

import baton.abi.EntityType;
import baton.engine.async.common.AsyncCounter;
import baton.engine.async.common.AsyncCounters;
import baton.engine.async.wire.Loan;
import baton.engine.async.wire.WrittenVersion;
import baton.engine.pending.PendingIndex;
import baton.engine.run.ValueSlot;
import baton.engine.state.Change;
import baton.engine.state.HashedKey;
import baton.engine.state.Overlay;
import baton.engine.state.StateKey;
import baton.steps.PendingSummary;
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

  /** Idle homes that are looked at again once the latest of their stamps is settled. */
  private record Unsettled(List<Home> homes, long used) {}

  private final Overlay overlay;
  private final PendingIndex pending;
  private final AsyncCounters counters;
  private final int homeHost;
  private final int largeBytes;
  private final LargeReads largeReads;
  private final HomeTable table = new HomeTable();

  /** Those that have been opened or freed since the last {@link #forgetSettled}. */
  private final List<Home> recent = new ArrayList<>();

  private final ArrayDeque<Unsettled> toForget = new ArrayDeque<>();
  private final List<Home> heldBack = new ArrayList<>();
  private final List<Home> unread = new ArrayList<>();
  private final List<Home> bulky = new ArrayList<>();

  /** That of the versions which go into the overlay's open layer. */
  private int epoch;

  private long heldBackBytes;

  /** Written only so that the JIT compiler cannot remove the reads that prefetch. */
  @SuppressWarnings("unused")
  private long prefetched;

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

  long lentBytes() {
    return table.lentBytes();
  }

  int size() {
    return table.size();
  }

  long heldBackBytes() {
    return heldBackBytes;
  }

  /** It has a value, unless it is known to be large. */
  Home get(EntityType type, String key) {
    return withValueUnlessLarge(open(newHome(type, key)));
  }

  /** It only names a key, until it is opened. */
  Home newHome(EntityType type, String key) {
    return new Home(type, key, overlay.hash(new StateKey(type.name(), key)), homeHost);
  }

  /** Brings what opening that new home reads into the cache. The result is of no other use. */
  int prefetchPlaceOf(Home named) {
    return table.prefetch(named);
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

  /** A group of messages may lend many large values, each of which is then in a message too. */
  void dropIfLarge(Home home) {
    if (home.sizeBytes() >= largeBytes && !home.isHeldBack) {
      home.unload();
    }
  }

  Home withHandle(int handle) {
    Home home = table.withHandle(handle);
    require(home != null && !home.isFree(), "only what is lent is named by its handle", home);
    return home;
  }

  /** Brings a lent home into the processor's cache. The result is of no other use. */
  long prefetch(int handle) {
    if (table.withHandle(handle) instanceof Home home) {
      byte[] key = home.storedKey.bytes();
      return home.sizeBytes() + home.used + key[key.length - 1];
    }
    return 0;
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
    heldBackBytes -= home.isHeldBack ? home.sizeBytes() : 0;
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
    heldBackBytes += home.isHeldBack ? home.sizeBytes() : 0;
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
    heldBackBytes = 0;
    return changes;
  }

  void mayForget(Home home) {
    if (!home.isQueuedToForget) {
      home.isQueuedToForget = true;
      recent.add(home);
    }
  }

  /** It also ends a run of changes to the index of timers and effects. */
  void forgetSettled(long settledPosition) {
    pending.flush();
    while (!toForget.isEmpty() && toForget.getFirst().used < settledPosition) {
      List<Home> due = toForget.remove().homes;
      long sum = 0;
      for (Home home : due) {
        sum += home.used + table.prefetch(home) + (home.hasCopies() ? 1 : 0);
      }
      prefetched = sum;
      forgetOrQueue(due, settledPosition);
    }
    forgetOrQueue(recent, settledPosition);
    recent.clear();
  }

  /** An unsettled home goes to the back, or one that is read all the time would hold up all. */
  private void forgetOrQueue(List<Home> homes, long settledPosition) {
    List<Home> unsettled = new ArrayList<>();
    long used = Loan.NO_STAMP;
    for (Home home : homes) {
      if (!home.isFree() || home.isHeldBack) {
        home.isQueuedToForget = false;
      } else if (isSettled(home, settledPosition)) {
        require(!home.hasWaiters(), "nobody waits for a free object", home);
        table.remove(home);
      } else {
        unsettled.add(home);
        used = Math.max(used, home.used);
      }
    }
    if (!unsettled.isEmpty()) {
      toForget.add(new Unsettled(unsettled, used));
    }
  }

  private boolean belongsAfterTheCut(WrittenVersion version) {
    return version.epoch() > epoch;
  }

  private static boolean isSettled(Home home, long settledPosition) {
    return home.used < settledPosition;
  }

  /** Returns the home of that new one's key, which may have no value yet. */
  Home open(Home named) {
    Home home = table.findOrAdd(named);
    if (home == named) {
      if (largeReads.take(home) instanceof byte[] known) {
        load(home, known);
      }
      mayForget(home);
    }
    return home;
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
