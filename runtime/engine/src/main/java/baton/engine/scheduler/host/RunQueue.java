package baton.engine.scheduler.host;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;

/**
 * The requests that are ready to run on one host. A seal asks for as many positions as there are
 * requests without one, and the batch takes its members only when its turn comes. So a request that
 * has had to wait goes first, at a position that is already here or on its way, and not behind the
 * whole queue. The gain is in journal page 245.
 */
final class RunQueue {
  private final ArrayDeque<Parcel> arrivals = new ArrayDeque<>();
  private final ArrayDeque<Parcel> retries = new ArrayDeque<>();

  /** The positions of the batches that are sealed, and have not run. */
  private int positionCount;

  private long addedCount;
  private long readyCount;

  void addArrival(Parcel parcel) {
    parcel.readyAtSeal = parcel.arrivedAtSeal;
    arrivals.add(parcel);
    count(parcel);
  }

  /** {@code nextSeal} is the number that the host's next seal will have. */
  void addRetry(Parcel parcel, long nextSeal) {
    parcel.readyAtSeal = nextSeal;
    retries.add(parcel);
    count(parcel);
  }

  private void count(Parcel parcel) {
    parcel.hasQueued = true;
    addedCount++;
    readyCount = parcel.missingCount == 0 ? addedCount : readyCount;
  }

  /** Of all requests so far, up to the last one that had all its objects. */
  long readyCount() {
    return readyCount;
  }

  long takenCount() {
    return addedCount - arrivals.size() - retries.size();
  }

  int unsealedCount() {
    return arrivals.size() + retries.size() - positionCount;
  }

  void sealed(HostBatch batch) {
    positionCount += batch.size;
  }

  /** Requests that the batch has left are sealed again. */
  void closed(HostBatch batch) {
    positionCount -= batch.size;
  }

  /** Up to that many of those that will most likely be taken next. */
  List<Parcel> nextArrivals(int count) {
    List<Parcel> next = new ArrayList<>(count);
    for (Iterator<Parcel> each = arrivals.iterator(); next.size() < count && each.hasNext(); ) {
      next.add(each.next());
    }
    return next;
  }

  void forEach(Consumer<Parcel> action) {
    retries.forEach(action);
    arrivals.forEach(action);
  }

  /** Returns null if no request may have that position of the batch. */
  Parcel take(HostBatch batch, long position) {
    if (retries.peek() instanceof Parcel retry && fits(retry, batch, position)) {
      return retries.remove();
    }
    return arrivals.peek() instanceof Parcel arrival && fits(arrival, batch, position)
        ? arrivals.remove()
        : null;
  }

  private static boolean fits(Parcel parcel, HostBatch batch, long position) {
    return batch.number >= parcel.readyAtSeal
        || (wasSealedAfterArrival(parcel, batch) && !meetsLaterStamp(parcel, position));
  }

  /** An earlier position may be below that of a reply which its client had already seen. */
  private static boolean wasSealedAfterArrival(Parcel parcel, HostBatch batch) {
    return batch.number >= parcel.arrivedAtSeal;
  }

  private static boolean meetsLaterStamp(Parcel parcel, long position) {
    for (int i = 0; parcel.pins != null && i < parcel.pins.size(); i++) {
      if (parcel.pins.get(i).slot.used > position) {
        return true;
      }
    }
    return false;
  }
}
