package baton.engine.scheduler.host;

import baton.abi.EntityType;
import baton.engine.run.StepExecutor;
import baton.engine.run.ValueSlot;
import baton.engine.scheduler.wire.Loan;
import baton.engine.scheduler.wire.WrittenVersion;

/**
 * An object at a host: one request's luggage, a resident, or a placeholder for one that is missing.
 */
final class HostedSlot extends ValueSlot {
  static final int SAVED = -1;

  /** What this host may do with it. */
  enum Access {
    /** It is wanted, and not here. */
    NONE,
    COPY,
    EXCLUSIVE,
    /** Only the request that carries it can reach it, and it goes home when that has run. */
    LUGGAGE
  }

  Access access = Access.NONE;
  int handle;
  long written;
  long used;

  /** Null, or the resident that the last run which entered this one met next for the first time. */
  HostedSlot successor;

  /** That of a write which its owner does not have yet, or {@link #SAVED}. */
  int unsavedEpoch = SAVED;

  /** The number of the last run that entered it. */
  long lastRun;

  /** The first position of the last batch that logged its key. */
  long loggedInBatch = -1;

  // For Contention: the last period in which it was used, and how often.
  int usePeriod;
  int periodUses;

  /** Null unless it is in its host's table. */
  Residence residence;

  HostedSlot(EntityType type, String key) {
    super(type, key);
  }

  void fill(Loan loan, Access given) {
    load(loan.stored());
    access = given;
    handle = loan.handle();
    written = loan.written();
    used = loan.used();
  }

  /** A small stored form may be a huge object. The slot must have no unsaved write. */
  void dropDecoded() {
    load(storedOrNull());
  }

  boolean allows(boolean writes) {
    return access != Access.NONE && !(writes && access == Access.COPY);
  }

  void stamp(long position) {
    used = Math.max(used, position);
  }

  /** The request at that position has changed it, and those writes have been kept. */
  void noteWrite(long position, int epoch) {
    forgetDeletion();
    written = position;
    unsavedEpoch = epoch;
  }

  /** Returns null if its owner has the latest, as it will from now on. */
  WrittenVersion takeUnsaved(StepExecutor executor) {
    if (unsavedEpoch == SAVED) {
      return null;
    }
    // It may leave, or lose its decoded form, in the middle of a batch.
    byte[] stored = executor.endChangeAndEncode(this);
    WrittenVersion version = new WrittenVersion(written, unsavedEpoch, stored);
    unsavedEpoch = SAVED;
    return version;
  }
}
