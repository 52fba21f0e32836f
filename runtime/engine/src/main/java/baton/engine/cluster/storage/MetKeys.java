package baton.engine.cluster.storage;

import baton.engine.state.Change;
import baton.steps.bytes.ByteWriter;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.Arrays;

/** The keys of some changes. It has no object for each, which a collector would have to copy. */
final class MetKeys {
  private static final int TABLE_BYTES_FOR_A_KEY = 32;
  private static final long ABSENT = -1;

  private final long hashSeed;
  private final ByteWriter keys = new ByteWriter();

  /** Where each key begins and ends, by its hash. If that is taken, it is by the next free one. */
  private final Long2LongOpenHashMap places = new Long2LongOpenHashMap();

  MetKeys(long hashSeed) {
    this.hashSeed = hashSeed;
    places.defaultReturnValue(ABSENT);
  }

  /** Returns whether the key is new. */
  boolean add(Change change) {
    byte[] key = change.key();
    long place = (long) keys.size() << Integer.SIZE | (keys.size() + key.length);
    for (long hash = change.keyHash(hashSeed); ; hash++) {
      long held = places.putIfAbsent(hash, place);
      if (held == ABSENT) {
        keys.writeRaw(key, 0, key.length);
        return true;
      }
      int start = (int) (held >>> Integer.SIZE);
      if (Arrays.equals(keys.array(), start, (int) held, key, 0, key.length)) {
        return false;
      }
    }
  }

  long sizeBytes() {
    return keys.size() + (long) TABLE_BYTES_FOR_A_KEY * places.size();
  }

  void clear() {
    keys.clear();
    places.clear();
  }
}
