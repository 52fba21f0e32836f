package baton.engine.scheduler.owner;

import static baton.engine.scheduler.common.Invariants.require;

import baton.abi.EntityType;
import baton.engine.pending.PendingIndex;
import baton.engine.run.ValueSlot;
import baton.engine.scheduler.common.SchedulerCounter;
import baton.engine.scheduler.common.SchedulerCounters;
import baton.engine.scheduler.wire.Loan;
import baton.engine.scheduler.wire.WrittenVersion;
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

  /** The handles of idle homes, which are looked at once the latest of their stamps is settled. */
  private static final class Idle {
    final IntArrayList handles = new IntArrayList();
    long latestStamp = Loan.NO_STAMP;
  }

  private final Overlay overlay;
  private final PendingIndex pending;
  private final SchedulerCounters counters;
  private final int largeBytes;
  private final LargeReads largeReads;
  private final HomeTable table = new HomeTable();

  /** Those that have been opened or freed since the last {@link #noteIdle}. */
  private final List<Home> recent = new ArrayList<>();

  private final ArrayDeque<Idle> toForget = new ArrayDeque<>();
  private Idle newlyIdle = new Idle();
  private final List<Home> heldBack = new ArrayList<>();
  private final List<Home> unread = new ArrayList<>();
  private final List<Home> bulky = new ArrayList<>();

  /** That of the versions which go into the overlay's open layer. */
  private int epoch;

  private long heldBackBytes;

  /** Where the requests for an object go, until some host has had it. */
  private int homeHost;

  /** Written only so that the JIT compiler cannot remove the reads that prefetch. */
  @SuppressWarnings("unused")
  private long prefetched;

  Homes(
      Overlay overlay,
      PendingIndex pending,
      int homeHost,
      int largeBytes,
      SchedulerCounters counters) {
    this.overlay = overlay;
    this.pending = pending;
    this.homeHost = homeHost;
    this.largeBytes = largeBytes;
    largeReads = new LargeReads((long) KEPT_LARGE_VALUES * largeBytes);
    this.counters = counters;
  }

  void setHomeHost(int host) {
    homeHost = host;
  }

  int epoch() {
    return epoch;
  }

  long lentBytes() {
    return table.lentBytes();
  }

  /** It visits each. */
  List<Home> withHosts() {
    return table.withHosts();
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
    if (isWorthReading(home)) {
      keepOnlySizeIfLarge(withValue(home));
    }
    return home;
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
        drop(home);
      }
    }
    bulky.clear();
  }

  /** Its size is known only once it is read, and a group of messages may name dozens such. */
  private void keepOnlySizeIfLarge(Home home) {
    if (home.sizeBytes() >= largeBytes) {
      drop(home);
    }
  }

  private void drop(Home home) {
    if (home.isFree() && home.sizeBytes() >= largeBytes) {
      largeReads.put(home, home.storedOrNull());
    }
    home.unload();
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

  /** Likewise, but it does not touch the home, which may be out of the processor's cache. */
  Home untouchedWithHandle(int handle) {
    Home home = table.withHandle(handle);
    require(home != null, "only what is lent is named by its handle");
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
      overlay.readAll(
          keys,
          (value, i) -> {
            load(unread.get(i), value);
            keepOnlySizeIfLarge(unread.get(i));
          });
      unread.clear();
    }
  }

  void store(Home home, WrittenVersion version) {
    require(version.position() > home.written, "versions arrive in order", home);
    require(version.epoch() >= epoch, "a version comes before its sender's barrier", home);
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
      counters.increment(SchedulerCounter.VERSIONS_HELD_BACK);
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
    if (!home.isRecent) {
      home.isRecent = true;
      recent.add(home);
    }
  }

  /** Call it while the recent homes are in the processor's cache, but none is in use. */
  void noteIdle() {
    for (int i = 0; i < recent.size(); i++) {
      Home home = recent.get(i);
      home.isRecent = false;
      if (home.isFree() && !home.isHeldBack && home.coldAsks == null) {
        require(!home.hasWaiters(), "nobody waits for a free object", home);
        long stamp = latestStampOf(home);
        table.markIdle(home.handle, stamp);
        newlyIdle.handles.add(home.handle);
        newlyIdle.latestStamp = Math.max(newlyIdle.latestStamp, stamp);
      }
    }
    recent.clear();
  }

  /** It also ends a run of changes to the index of timers and effects. */
  void forgetSettled(long settledPosition) {
    pending.flush();
    noteIdle();
    if (!newlyIdle.handles.isEmpty()) {
      toForget.add(newlyIdle);
      newlyIdle = new Idle();
    }
    while (!toForget.isEmpty() && toForget.getFirst().latestStamp < settledPosition) {
      IntArrayList due = toForget.remove().handles;
      for (int i = 0; i < due.size(); i++) {
        table.removeIfSettled(due.getInt(i), settledPosition);
      }
    }
  }

  private boolean belongsAfterTheCut(WrittenVersion version) {
    return version.epoch() > epoch;
  }

  private static long latestStampOf(Home home) {
    return home.used;
  }

  /** Returns the home of that new one's key, which may have no value yet. */
  Home open(Home named) {
    Home home = table.findOrAdd(named);
    if (home == named && largeReads.take(home) instanceof byte[] known) {
      load(home, known);
    }
    mayForget(home);
    return home;
  }

  /** Whether it has no value, and is not known to be large. */
  boolean isWorthReading(Home home) {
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
      counters.increment(SchedulerCounter.DELETIONS);
      overlay.delete(home.name());
    }
    if (home.type.hasPending()) {
      pending.update(home.name(), PendingSummary.in(before), PendingSummary.in(after));
    }
  }
}
