package baton.engine.scheduler.host;

import baton.engine.batch.Batch;
import baton.engine.scheduler.common.BatchSources;
import baton.engine.waits.StageTimes;
import baton.engine.waits.WaitStage;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Requests that a host has sealed. Once it is closed, the host hands it over and touches it no
 * more.
 */
public final class HostBatch {
  /** How many positions it has. */
  final int size;

  /** Null unless it is alone. Other batches take their requests from the {@link RunQueue}. */
  final Parcel member;

  /** Whether it is one overdue or heavy request, which may end after a later epoch has begun. */
  final boolean isAlone;

  final boolean isReserving;

  /** Whether it takes its requests from {@link Cohorts}. */
  final boolean isCohort;

  final List<Parcel> finished;

  /** The residents that its logged calls used. Only their names may be read by another thread. */
  final List<HostedSlot> keys = new ArrayList<>();

  /** Once it is closed, the indexes of the {@link #keys} that it may have written. */
  final BitSet writtenKeys = new BitSet();

  final HostedWrites writes;

  /** How many of its positions have been used. */
  int usedCount;

  /** What its runs have decoded and allocated. Memory is freed only between batches. */
  long addedBytes;

  /** The size of its large replies. */
  long replyBytes;

  /** Whether the encoder is to take a resident home. No ask for that may overtake it. */
  boolean returnsResidents;

  /** Until when it may wait for objects. */
  long patienceEndNanos;

  // Set once it is sealed.
  long number;
  long sealedNanos;

  // Set once it is placed.
  long placedNanos;
  Batch batch;
  int epoch;
  BatchSources sources;

  HostBatch(int size) {
    this(size, null, false, false);
  }

  HostBatch(Parcel member, boolean isReserving) {
    this(1, member, isReserving, false);
  }

  private HostBatch(int size, Parcel member, boolean isReserving, boolean isCohort) {
    this.size = size;
    finished = new ArrayList<>(size);
    writes = new HostedWrites();
    this.member = member;
    isAlone = member != null;
    this.isReserving = isReserving;
    this.isCohort = isCohort;
  }

  static HostBatch ofCohort(int size) {
    return new HostBatch(size, null, false, true);
  }

  long nextPosition() {
    return batch.firstPosition() + usedCount;
  }

  /** Copies what the encoder needs of the residents, since the host goes on changing them. */
  void close() {
    for (int i = 0; i < keys.size(); i++) {
      writtenKeys.set(i, mayHaveWritten(keys.get(i)));
    }
  }

  boolean mayHaveWritten(HostedSlot slot) {
    return slot.written >= batch.firstPosition();
  }

  /** Its results leave the worker at that time. */
  public void noteWaitsIn(StageTimes times, long nowNanos) {
    times.add(WaitStage.POSITIONS, placedNanos - sealedNanos, finished.size());
    times.add(WaitStage.RUN, nowNanos - placedNanos, finished.size());
  }
}
