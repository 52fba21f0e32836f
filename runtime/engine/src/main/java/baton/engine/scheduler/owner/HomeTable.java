package baton.engine.scheduler.owner;

import java.util.Arrays;
import java.util.List;

/**
 * Finds {@link Home}s by name and by handle. A home comes and goes for each object of each request,
 * and is out of the processor's cache by the time that it goes. So all that removing one needs is
 * in arrays, and handles are given out in turn, which puts the homes of one moment side by side.
 */
final class HomeTable {
  private static final int BUCKETS_FOR_A_HANDLE = 4;
  private static final int NONE = -1;
  private static final long NOT_IDLE = Long.MAX_VALUE;

  /** The first handle of each chain. */
  private int[] buckets = {NONE};

  // By handle. At most half of them are in use, so a free one is near.
  private Home[] homes = {null};
  private int[] hashes = {0};
  private int[] nextInBucket = {NONE};
  private long[] idleStamps = {NOT_IDLE};

  private int size;
  private int lastHandle;

  int size() {
    return size;
  }

  /** The stored size of the homes that are lent or copied. */
  long lentBytes() {
    return Arrays.stream(homes)
        .filter(home -> home != null && !home.isFree())
        .mapToLong(Home::sizeBytes)
        .sum();
  }

  List<Home> withHosts() {
    return Arrays.stream(homes).filter(home -> home != null && home.holder >= 0).toList();
  }

  /** Returns null if there is none. */
  Home withHandle(int handle) {
    return homes[handle];
  }

  /**
   * Returns the home of that name, which is no longer idle. If there is none, it adds this one, and
   * gives it a handle.
   */
  Home findOrAdd(Home home) {
    int hash = (int) home.storedKey.hash();
    for (int at = buckets[bucketOf(hash)]; at != NONE; at = nextInBucket[at]) {
      if (hashes[at] == hash && homes[at].hasName(home.type, home.key)) {
        idleStamps[at] = NOT_IDLE;
        return homes[at];
      }
    }
    if (2 * ++size > homes.length) {
      grow();
    }
    do {
      lastHandle = (lastHandle + 1) & (homes.length - 1);
    } while (homes[lastHandle] != null);
    home.handle = lastHandle;
    homes[lastHandle] = home;
    hashes[lastHandle] = hash;
    chain(lastHandle);
    return home;
  }

  /** Unless it is found again, the home may be removed once that stamp is settled. */
  void markIdle(int handle, long stamp) {
    idleStamps[handle] = stamp;
  }

  /** The handle may be free by now, or another home's. */
  void removeIfSettled(int handle, long settledPosition) {
    if (idleStamps[handle] >= settledPosition) {
      return;
    }
    int bucket = bucketOf(hashes[handle]);
    int before = buckets[bucket];
    if (before == handle) {
      buckets[bucket] = nextInBucket[handle];
    } else {
      while (nextInBucket[before] != handle) {
        before = nextInBucket[before];
      }
      nextInBucket[before] = nextInBucket[handle];
    }
    homes[handle] = null;
    idleStamps[handle] = NOT_IDLE;
    size--;
  }

  /** Brings the start of its chain into the processor's cache. The result is of no other use. */
  int prefetch(Home home) {
    return buckets[bucketOf((int) home.storedKey.hash())];
  }

  private void grow() {
    int count = homes.length;
    homes = Arrays.copyOf(homes, 2 * count);
    hashes = Arrays.copyOf(hashes, 2 * count);
    idleStamps = Arrays.copyOf(idleStamps, 2 * count);
    Arrays.fill(idleStamps, count, 2 * count, NOT_IDLE);
    nextInBucket = new int[2 * count];
    buckets = new int[BUCKETS_FOR_A_HANDLE * homes.length];
    Arrays.fill(buckets, NONE);
    for (int handle = 0; handle < count; handle++) {
      if (homes[handle] != null) {
        chain(handle);
      }
    }
  }

  private void chain(int handle) {
    int bucket = bucketOf(hashes[handle]);
    nextInBucket[handle] = buckets[bucket];
    buckets[bucket] = handle;
  }

  private int bucketOf(int hash) {
    return hash & (buckets.length - 1);
  }
}
