package baton.engine.async.owner;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/**
 * Finds {@link Home}s by name and by handle. A home comes and goes for each object of each request,
 * and is out of the processor's cache by the time that it goes. So the table is sparse, and chains
 * the homes themselves: adding or removing one seldom touches another.
 */
final class HomeTable {
  private static final int BUCKETS_FOR_A_HANDLE = 8;

  private final IntArrayList freeHandles = new IntArrayList();
  private Home[] buckets = new Home[1];
  private Home[] byHandle = {};

  int size() {
    return byHandle.length - freeHandles.size();
  }

  /** The stored size of the homes that are lent or copied. */
  long lentBytes() {
    return Arrays.stream(byHandle)
        .filter(home -> home != null && !home.isFree())
        .mapToLong(Home::sizeBytes)
        .sum();
  }

  /** Returns null if there is none. */
  Home withHandle(int handle) {
    return byHandle[handle];
  }

  /** Returns the home of that name. If there is none, it adds this one, and gives it a handle. */
  Home findOrAdd(Home home) {
    for (Home known = buckets[bucketOf(home)]; known != null; known = known.nextInBucket) {
      if (known.hash == home.hash && known.hasName(home.type, home.key)) {
        return known;
      }
    }
    if (freeHandles.isEmpty()) {
      grow();
    }
    home.handle = freeHandles.popInt();
    byHandle[home.handle] = home;
    chain(home);
    return home;
  }

  void remove(Home home) {
    Home before = buckets[bucketOf(home)];
    if (before == home) {
      buckets[bucketOf(home)] = home.nextInBucket;
    } else {
      while (before.nextInBucket != home) {
        before = before.nextInBucket;
      }
      before.nextInBucket = home.nextInBucket;
    }
    home.nextInBucket = null;
    byHandle[home.handle] = null;
    freeHandles.push(home.handle);
  }

  /** Brings the start of its chain into the processor's cache. The result is of no other use. */
  int prefetch(Home home) {
    Home first = buckets[bucketOf(home)];
    return (first == null ? home : first).hash;
  }

  /** Every handle is in use. */
  private void grow() {
    Home[] all = byHandle;
    byHandle = Arrays.copyOf(all, Math.max(1, 2 * all.length));
    for (int handle = byHandle.length - 1; handle >= all.length; handle--) {
      freeHandles.push(handle);
    }
    buckets = new Home[BUCKETS_FOR_A_HANDLE * byHandle.length];
    for (Home home : all) {
      chain(home);
    }
  }

  private void chain(Home home) {
    home.nextInBucket = buckets[bucketOf(home)];
    buckets[bucketOf(home)] = home;
  }

  private int bucketOf(Home home) {
    return home.hash & (buckets.length - 1);
  }
}
