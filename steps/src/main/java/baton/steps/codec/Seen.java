package baton.steps.codec;

import java.util.Arrays;

/**
 * Numbers the strings and objects of one encoding in the order they are met. Strings and the names
 * of frozen objects are matched by value, since which of them are one object varies with placement.
 */
final class Seen {
  static final int NEW = -1;

  private static final int INITIAL_CAPACITY = 512;

  /** Up to this many are compared one by one, since a new object's first hash is slow to make. */
  private static final int FEW = 12;

  private Object[] keys = new Object[INITIAL_CAPACITY];
  private int[] hashes = new int[INITIAL_CAPACITY];

  /** Each holds a key's number plus one. */
  private int[] buckets = new int[2 * INITIAL_CAPACITY];

  private int count;

  /** The key's number, or {@link #NEW} after giving it the next. */
  int numberOf(Object key, boolean byValue) {
    if (count >= FEW) {
      return numberByHash(key, byValue);
    }
    for (int number = 0; number < count; number++) {
      if (keys[number] == key || (byValue && key.equals(keys[number]))) {
        return number;
      }
    }
    keys[count++] = key;
    if (count == FEW) {
      for (int number = 0; number < FEW; number++) {
        Object early = keys[number];
        hashes[number] = hashOf(early, early instanceof String || early instanceof Long);
      }
      fillBuckets();
    }
    return NEW;
  }

  private static int hashOf(Object key, boolean byValue) {
    return (byValue ? key.hashCode() : System.identityHashCode(key)) * 0x9E3779B9;
  }

  private int numberByHash(Object key, boolean byValue) {
    int hash = hashOf(key, byValue);
    int bucket = firstBucket(hash);
    for (; buckets[bucket] != 0; bucket = nextBucket(bucket)) {
      int number = buckets[bucket] - 1;
      if (keys[number] == key || (byValue && hashes[number] == hash && key.equals(keys[number]))) {
        return number;
      }
    }
    keys[count] = key;
    hashes[count] = hash;
    buckets[bucket] = ++count;
    if (count == keys.length) {
      grow();
    }
    return NEW;
  }

  void clear() {
    if (keys.length > INITIAL_CAPACITY) {
      keys = new Object[INITIAL_CAPACITY];
      hashes = new int[INITIAL_CAPACITY];
      buckets = new int[2 * INITIAL_CAPACITY];
    } else if (count < FEW) {
      Arrays.fill(keys, 0, count, null);
    } else {
      for (int number = 0; number < count; number++) {
        keys[number] = null;
        for (int at = firstBucket(hashes[number]); buckets[at] != 0; at = nextBucket(at)) {
          buckets[at] = 0;
        }
      }
    }
    count = 0;
  }

  private void grow() {
    keys = Arrays.copyOf(keys, 2 * count);
    hashes = Arrays.copyOf(hashes, 2 * count);
    buckets = new int[4 * count];
    fillBuckets();
  }

  private void fillBuckets() {
    for (int number = 0; number < count; number++) {
      int bucket = firstBucket(hashes[number]);
      while (buckets[bucket] != 0) {
        bucket = nextBucket(bucket);
      }
      buckets[bucket] = number + 1;
    }
  }

  private int firstBucket(int hash) {
    return hash >>> Integer.numberOfLeadingZeros(buckets.length - 1);
  }

  private int nextBucket(int bucket) {
    return (bucket + 1) & (buckets.length - 1);
  }
}
