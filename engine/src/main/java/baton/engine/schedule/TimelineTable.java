package baton.engine.schedule;

import baton.steps.EntityType;
import it.unimi.dsi.fastutil.HashCommon;

/**
 * Finds a prefix's timelines by name. Every call between entities comes here, and in a large batch
 * each pointer followed is a cache miss, so it uses open addressing and has no key or entry
 * objects.
 */
final class TimelineTable {
  private int[] hashes;
  private Timeline[] timelines;
  private int size;

  TimelineTable(int expectedCount) {
    int capacity = HashCommon.nextPowerOfTwo(Math.max(16, 2 * expectedCount));
    hashes = new int[capacity];
    timelines = new Timeline[capacity];
  }

  Timeline find(EntityType type, String key) {
    int hash = hashOf(type, key);
    int mask = hashes.length - 1;
    for (int slot = hash & mask; hashes[slot] != 0; slot = (slot + 1) & mask) {
      if (hashes[slot] == hash) {
        Timeline timeline = timelines[slot];
        if (timeline.type.number() == type.number() && timeline.key.equals(key)) {
          return timeline;
        }
      }
    }
    return null;
  }

  /** It must not be here already. */
  void add(Timeline timeline) {
    if (2 * ++size > hashes.length) {
      grow();
    }
    insert(hashOf(timeline.type, timeline.key), timeline);
  }

  private void grow() {
    int[] oldHashes = hashes;
    Timeline[] oldTimelines = timelines;
    hashes = new int[2 * oldHashes.length];
    timelines = new Timeline[hashes.length];
    for (int slot = 0; slot < oldHashes.length; slot++) {
      if (oldHashes[slot] != 0) {
        insert(oldHashes[slot], oldTimelines[slot]);
      }
    }
  }

  private void insert(int hash, Timeline timeline) {
    int slot = hash & (hashes.length - 1);
    while (hashes[slot] != 0) {
      slot = (slot + 1) & (hashes.length - 1);
    }
    hashes[slot] = hash;
    timelines[slot] = timeline;
  }

  /** Never zero, which marks an empty slot. */
  private static int hashOf(EntityType type, String key) {
    return HashCommon.mix(31 * key.hashCode() + type.number()) | Integer.MIN_VALUE;
  }
}
