package baton.engine.scheduler.owner;

import baton.engine.run.ValueSlot;
import baton.engine.scheduler.common.ExecutorPool;
import baton.engine.scheduler.common.SlotList;
import baton.steps.Runner;

/**
 * What a traveller has left on one shard: private copies of the objects that it has entered, with
 * its writes, and its parked frames. Nobody else sees them, so undoing it is dropping it.
 */
final class Stay {
  /** A private copy. */
  static final class Copy extends ValueSlot {
    /** Null unless the traveller has taken the object in this stay. */
    Home taken;

    Copy(Home home) {
      super(home.type, home.key, home.storedOrNull());
    }
  }

  final long position;
  final ExecutorPool.Lease lease;
  final Runner.Parking parking;
  final SlotList<Copy> copies = new SlotList<>();
  boolean hasWritten;

  /** Whether it has outlasted a visit, so that the ticket names its shard. */
  boolean isKept;

  Stay(long position, ExecutorPool.Lease lease) {
    this.position = position;
    this.lease = lease;
    parking = lease.executor().newParking();
  }

  boolean isEmpty() {
    return !hasWritten && parking.isEmpty();
  }

  void drop() {
    parking.clear();
    lease.release();
  }
}
