package baton.engine.async.host;

import baton.engine.async.common.AsyncContext;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * A heuristic: bounds the time for which hosts take the same objects from each other. Each pins
 * what the other lacks, so they can finish only a request for every few round trips, and nothing
 * then looks busy enough to bring them together. A request that has waited long, and lacks an
 * object that another holder has or took, is therefore <em>in dispute</em>. All such requests go to
 * one host, where they share those objects. See journal page 398.
 */
final class Disputes {
  /** A shorter wait may be only for a cohort, or for an overdue request. */
  private static final int LEASES_OF_PATIENCE = 2;

  private static final int SWEEPS_IN_THE_PATIENCE = 4;

  private final long patienceNanos;

  /** The requests on this host that have pins, and are not known to be in dispute. */
  private final Set<Parcel> watched = new LinkedHashSet<>();

  private long sweptNanos = Long.MIN_VALUE;

  Disputes(AsyncContext context) {
    patienceNanos = 1_000_000L * LEASES_OF_PATIENCE * context.tuning().leaseMillis();
  }

  void watch(Parcel parcel) {
    watched.add(parcel);
  }

  void left(Parcel parcel) {
    watched.remove(parcel);
  }

  long dueNanos() {
    return watched.isEmpty()
        ? AsyncContext.NEVER
        : sweptNanos + patienceNanos / SWEEPS_IN_THE_PATIENCE;
  }

  /** Marks and returns those that are newly in dispute. */
  List<Parcel> sweep(long nowNanos) {
    sweptNanos = nowNanos;
    List<Parcel> found =
        watched.stream()
            .filter(
                parcel -> nowNanos - parcel.arrivedNanos > patienceNanos && isKeptWaiting(parcel))
            .toList();
    for (Parcel parcel : found) {
      parcel.isInDispute = true;
      watched.remove(parcel);
    }
    return found;
  }

  private static boolean isKeptWaiting(Parcel parcel) {
    return parcel.pins.subList(parcel.firstMissingIndex(), parcel.pins.size()).stream()
        .filter(pin -> !pin.isServed())
        .anyMatch(pin -> pin.slot.residence.isDelayed || pin.slot.residence.hasLeft);
  }
}
