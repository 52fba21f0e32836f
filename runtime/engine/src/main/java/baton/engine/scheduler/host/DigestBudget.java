package baton.engine.scheduler.host;

import baton.engine.scheduler.common.SchedulerTuning;

/**
 * A heuristic: which residents go into a batch's digest. Their hash takes a walk of the whole
 * entity, though a call may change one number in megabytes. So a token bucket keeps the hashing of
 * larger entities to a small share of the host's time.
 *
 * <p>The log names each entity that is left out. Such a batch is replayed only in the environment
 * that ran it, where its writes need no check.
 */
final class DigestBudget {
  /** The bucket fills in this time, which bounds the size of an entity that is ever hashed. */
  private static final long BURST_MICROS = 32_000;

  /** An entity of this size costs little more to hash than its request costs to run. */
  private static final int FREE_BYTES = 1 << 10;

  private final long bytesInAMicro;
  private final long capacityBytes;
  private long availableBytes;
  private long filledNanos;

  DigestBudget(SchedulerTuning tuning) {
    bytesInAMicro = tuning.digestBytesInAMicro();
    capacityBytes = bytesInAMicro * BURST_MICROS;
    availableBytes = capacityBytes;
  }

  /**
   * An entity with timers or effects is encoded after each batch anyway, and one that is used for
   * the first time has just been decoded. So their hashes only add to a cost that exists already.
   */
  boolean admits(HostedSlot resident, long nowNanos) {
    if (resident.type.hasPending()) {
      return true;
    } else if (resident.memoryBytes() > capacityBytes) {
      return false;
    } else if (resident.memoryBytes() <= FREE_BYTES || resident.residence.useCount == 1) {
      return true;
    }
    long micros = Math.clamp((nowNanos - filledNanos) / 1_000, 0, BURST_MICROS);
    filledNanos = nowNanos;
    availableBytes = Math.min(capacityBytes, availableBytes + micros * bytesInAMicro);
    boolean fits = resident.memoryBytes() <= availableBytes;
    availableBytes -= fits ? resident.memoryBytes() : 0;
    return fits;
  }
}
