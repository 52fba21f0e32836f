package baton.engine.schedule;

import baton.engine.schedule.SchedulerCounters.HotKey;
import baton.engine.state.Overlay;
import baton.engine.state.Placement;
import baton.engine.state.StateKey;
import baton.steps.EntityType;
import baton.steps.Runner;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The objects that this worker has at hand: those of the running prefix, and a cache. */
final class Timelines {
  private static final int OVERHEAD_BYTES = 200;
  private static final int HOTTEST_KEY_COUNT = 5;

  private final int self;
  private final Placement placement;
  private final Overlay overlay;
  private final Runner runner;
  private final Packer packer;
  private final Map<StateKey, Timeline> cache = new HashMap<>();
  private final List<Timeline> inPrefix = new ArrayList<>();
  private final List<Timeline> unread = new ArrayList<>();
  private final BitSet changedTypes = new BitSet();
  private TimelineTable table = new TimelineTable(0);
  private long prefixBytes;
  private long cachedBytes;

  Timelines(int self, Placement placement, Overlay overlay, Runner runner, Packer packer) {
    this.packer = packer;
    this.self = self;
    this.placement = placement;
    this.overlay = overlay;
    this.runner = runner;
  }

  /** Returns null unless this prefix has met the object here. */
  Timeline find(EntityType type, String key) {
    return table.find(type, key);
  }

  /** Returns null if the object is on another worker now. */
  Timeline findHere(EntityType type, String key) {
    Timeline timeline = table.find(type, key);
    if (timeline == null) {
      return placement.ownerOf(key) == self ? addOwn(type, key) : null;
    }
    return timeline.lentTo == Timeline.HERE ? timeline : null;
  }

  /** The next worker to ask for an object that is not here. Loans leave a trail to follow. */
  int whereIs(EntityType type, String key) {
    Timeline timeline = table.find(type, key);
    return timeline == null ? placement.ownerOf(key) : timeline.lentTo;
  }

  /** Notes that a visit is coming, so that {@link #readExpected} can read its object in bulk. */
  Timeline expect(EntityType type, String key) {
    int knownCount = inPrefix.size();
    Timeline timeline = findHere(type, key);
    if (inPrefix.size() > knownCount && !timeline.isCached) {
      unread.add(timeline);
    }
    return timeline;
  }

  void readExpected() {
    if (unread.isEmpty()) {
      return;
    }
    byte[][] states = overlay.readAll(unread.stream().map(Timeline::name).toList());
    for (int i = 0; i < states.length; i++) {
      load(unread.get(i), states[i]);
    }
    unread.clear();
  }

  void decode(Timeline timeline) {
    if (timeline.isDecoded) {
      return;
    }
    encode(timeline);
    timeline.decode(runner);
  }

  /** The settled state. The timeline must have no writes. */
  byte[] encode(Timeline timeline) {
    if (timeline.encoded == null) {
      load(timeline, timeline.isDecoded ? encodeLive(timeline) : overlay.read(timeline.name()));
    }
    return timeline.encoded;
  }

  /** The state with all writes so far, or null if the entity does not exist. */
  byte[] encodeLive(Timeline timeline) {
    return timeline.entity == null ? null : runner.encode(timeline.entity);
  }

  /** If the object was here before, it still has the settled state, which is what is lent. */
  Timeline borrow(EntityType type, String key, byte[] state) {
    Timeline timeline = table.find(type, key);
    if (timeline == null) {
      timeline = add(new Timeline(type, key));
      timeline.isBorrowed = true;
      load(timeline, state);
    }
    timeline.lentTo = Timeline.HERE;
    return timeline;
  }

  /** Takes in a loan that was kept apart so far. */
  void adopt(Timeline timeline) {
    load(add(timeline), timeline.encoded);
  }

  /** Whether the object is this worker's, or has been here in this prefix. */
  boolean knows(EntityType type, String key) {
    return table.find(type, key) != null || placement.ownerOf(key) == self;
  }

  void rollBackToLend(Timeline timeline) {
    if (timeline.encoded != null && timeline.isSmall()) {
      timeline.discardWrites();
    } else {
      timeline.rollBack(runner.undo());
    }
  }

  /** Between prefixes. Returns null if there is no such entity. */
  byte[] inspect(StateKey name) {
    Timeline timeline = cache.get(name);
    return timeline != null && timeline.isDirty ? encode(timeline) : overlay.read(name);
  }

  List<Timeline> inPrefix() {
    return inPrefix;
  }

  /** The classes, by number, of which an object has ever been changed here. */
  BitSet changedTypes() {
    return changedTypes;
  }

  /** Those written in this prefix, and those of which an object has ever been changed here. */
  BitSet writtenTypes() {
    BitSet types = (BitSet) changedTypes.clone();
    for (Timeline timeline : inPrefix) {
      if (timeline.wasWritten) {
        types.set(timeline.type.number());
      }
    }
    return types;
  }

  long prefixBytes() {
    return prefixBytes;
  }

  List<HotKey> hottestKeys() {
    return inPrefix.stream()
        .filter(timeline -> timeline.visitors.count() > 1)
        .sorted(Comparator.comparingInt(timeline -> -timeline.visitors.count()))
        .limit(HOTTEST_KEY_COUNT)
        .map(timeline -> new HotKey(timeline.toString(), timeline.visitors.count()))
        .toList();
  }

  /** Bets that nothing more will run in this prefix. Before anything does, cancel the packing. */
  void startPacking() {
    packer.start(inPrefix);
  }

  void cancelPacking() {
    packer.cancel();
  }

  /** Makes the prefix's writes the settled state. Lent objects must be home. */
  void commit(long cacheBytes) {
    List<Timeline> own = new ArrayList<>();
    for (Timeline timeline : inPrefix) {
      if (timeline.lastWrite != null && timeline.encoded != Timeline.ABSENT) {
        changedTypes.set(timeline.type.number());
      }
      if (timeline.givenBack != null) {
        commitGivenBack(timeline);
      } else if (!timeline.isBorrowed) {
        own.add(timeline);
      }
    }
    packer.finish(); // Only now, so that the assistant has had longer.
    own.forEach(this::commit);
    table = new TimelineTable(inPrefix.size());
    inPrefix.clear();
    prefixBytes = 0;
    runner.undo().clear();
    if (cachedBytes > cacheBytes) {
      flushAndEvictIdle();
    }
  }

  void rollBack() {
    cancelPacking();
    for (Timeline timeline : inPrefix) {
      timeline.rollBack(runner.undo());
      timeline.givenBack = null;
    }
  }

  /** Puts every change into the overlay, and forgets what was not used since the last time. */
  void flushAndEvictIdle() {
    cache.values().forEach(this::flush);
    cache.values().removeIf(timeline -> !timeline.isUsedSinceCut);
    cache.values().forEach(timeline -> timeline.isUsedSinceCut = false);
    cachedBytes = 0;
  }

  private void commitGivenBack(Timeline timeline) {
    changedTypes.set(timeline.type.number());
    if (timeline.isCached) {
      cache.remove(timeline.name());
    }
    overlay.write(timeline.name(), timeline.givenBack);
  }

  private void flush(Timeline timeline) {
    if (timeline.isDirty) {
      timeline.isDirty = false;
      if (encode(timeline) != Timeline.ABSENT) {
        overlay.write(timeline.name(), timeline.encoded);
      }
    }
  }

  private void commit(Timeline timeline) {
    if (timeline.lastWrite != null) {
      timeline.encoded = timeline.packed; // If that is null, it is encoded when it is flushed.
      timeline.packed = null;
      timeline.isDirty = true;
    }
    if (!timeline.isWorthCaching()) {
      flush(timeline);
      if (timeline.isCached) {
        cache.remove(timeline.name());
      }
      return;
    }
    if (!timeline.isCached) {
      timeline.isCached = true;
      cache.put(timeline.name(), timeline);
    }
    if (!timeline.isUsedSinceCut) {
      timeline.isUsedSinceCut = true;
      cachedBytes += timeline.encodedBytes + OVERHEAD_BYTES;
    }
    timeline.leavePrefix();
  }

  private Timeline addOwn(EntityType type, String key) {
    Timeline cached = cache.get(new StateKey(type.name(), key));
    return add(cached != null ? cached : new Timeline(type, key));
  }

  private Timeline add(Timeline timeline) {
    table.add(timeline);
    inPrefix.add(timeline);
    return timeline;
  }

  private void load(Timeline timeline, byte[] state) {
    timeline.setEncoded(state);
    prefixBytes += inPrefix.isEmpty() ? 0 : timeline.encodedBytes + OVERHEAD_BYTES;
  }
}
