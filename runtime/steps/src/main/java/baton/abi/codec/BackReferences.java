package baton.abi.codec;

import java.security.SecureRandom;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/**
 * Finds the objects and strings that one encoding has already written, so that they can be written
 * again as a number. Strings and the names of frozen objects are matched by value and not by
 * identity. Which of them are one object depends on whether they came in a message, and the bytes
 * must not depend on that.
 */
final class BackReferences {
  static final int NEW = -1;

  private static final int INITIAL_CAPACITY = 512;

  /**
   * Up to this many keys are compared one by one, without hashing, since the first identity hash of
   * an object is slow to make.
   */
  private static final int FEW = 12;

  /**
   * Random, so that no client can choose strings that fall in one bucket. The encoding does not
   * depend on it.
   */
  private static final long MULTIPLIER = new SecureRandom().nextLong() | 1;

  private Object[] keys = new Object[INITIAL_CAPACITY];
  private int[] hashes = new int[INITIAL_CAPACITY];
  private int[] numbers = new int[INITIAL_CAPACITY];

  /** Each holds a key's index plus one. */
  private int[] buckets = new int[2 * INITIAL_CAPACITY];

  /**
   * The strings that have the same hash as one in the buckets. A client can send any number of
   * those, and the JDK's map keeps them in a tree, so they stay quick to find. Null if there are
   * none.
   */
  private Map<String, Integer> colliding;

  private int count;

  /**
   * The number that the key was given before. If it has none, gives it {@code newNumber} and
   * returns {@link #NEW}.
   */
  int numberOf(Object key, boolean byValue, int newNumber) {
    if (count >= FEW) {
      return numberByHash(key, byValue, newNumber);
    }
    for (int index = 0; index < count; index++) {
      if (keys[index] == key || (byValue && key.equals(keys[index]))) {
        keys[index] = key; // A run of references to one long twin is then compared only once.
        return numbers[index];
      }
    }
    numbers[count] = newNumber;
    keys[count++] = key;
    if (count == FEW) {
      for (int index = 0; index < FEW; index++) {
        Object early = keys[index];
        hashes[index] = hashOf(early, early instanceof String || early instanceof Long);
      }
      fillBuckets();
    }
    return NEW;
  }

  private static int hashOf(Object key, boolean byValue) {
    long product = (byValue ? key.hashCode() : System.identityHashCode(key)) * MULTIPLIER;
    // A product alone would leave hashes that are evenly spaced in long runs of buckets.
    return (int) ((product ^ product >>> Integer.SIZE) * MULTIPLIER >>> Integer.SIZE);
  }

  private int numberByHash(Object key, boolean byValue, int newNumber) {
    int hash = hashOf(key, byValue);
    int bucket = firstBucket(hash);
    boolean collides = false;
    for (; buckets[bucket] != 0; bucket = nextBucket(bucket)) {
      int index = buckets[bucket] - 1;
      if (keys[index] == key || (byValue && hashes[index] == hash && key.equals(keys[index]))) {
        keys[index] = key;
        return numbers[index];
      }
      collides |= hashes[index] == hash;
    }
    if (collides && key instanceof String text) {
      colliding = colliding == null ? new HashMap<>() : colliding;
      if (colliding.putIfAbsent(text, newNumber) instanceof Integer earlier) {
        return earlier;
      }
    } else {
      keys[count] = key;
      hashes[count] = hash;
      numbers[count] = newNumber;
      buckets[bucket] = count + 1;
    }
    if (++count == keys.length) {
      grow();
    }
    return NEW;
  }

  void clear() {
    if (count == 0) {
      return;
    } else if (keys.length > INITIAL_CAPACITY) {
      keys = new Object[INITIAL_CAPACITY];
      hashes = new int[INITIAL_CAPACITY];
      numbers = new int[INITIAL_CAPACITY];
      buckets = new int[2 * INITIAL_CAPACITY];
    } else if (count < FEW) {
      Arrays.fill(keys, 0, count, null);
    } else {
      for (int index = 0; index < count; index++) {
        keys[index] = null;
        for (int at = firstBucket(hashes[index]); buckets[at] != 0; at = nextBucket(at)) {
          buckets[at] = 0;
        }
      }
    }
    colliding = null;
    count = 0;
  }

  private void grow() {
    keys = Arrays.copyOf(keys, 2 * count);
    hashes = Arrays.copyOf(hashes, 2 * count);
    numbers = Arrays.copyOf(numbers, 2 * count);
    buckets = new int[4 * count];
    fillBuckets();
  }

  private void fillBuckets() {
    for (int index = 0; index < count; index++) {
      if (keys[index] != null) {
        int bucket = firstBucket(hashes[index]);
        while (buckets[bucket] != 0) {
          bucket = nextBucket(bucket);
        }
        buckets[bucket] = index + 1;
      }
    }
  }

  private int firstBucket(int hash) {
    return hash >>> Integer.numberOfLeadingZeros(buckets.length - 1);
  }

  private int nextBucket(int bucket) {
    return (bucket + 1) & (buckets.length - 1);
  }
}
