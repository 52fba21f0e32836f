package baton.engine.scheduler.host;

import baton.engine.scheduler.wire.Demand;
import java.util.ArrayList;
import java.util.List;

/** What a host knows of an object in its table, beyond the value and the stamps. */
final class Residence {
  static final long NOBODY = Long.MAX_VALUE;

  /** An age after that of every request. */
  static final long YOUNGEST = NOBODY - 1;

  /** Of the requests that have had to wait, and need it. */
  final List<ObjectPin> pins = new ArrayList<>(0);

  /** Those of them that are overdue. Every run looks here, so those with none share one list. */
  List<ObjectPin> bars = List.of();

  // The oldest ages and the strongest demand of the asks that are under way.
  long askedToReadAge = NOBODY;
  long askedToWriteAge = NOBODY;
  Demand askedDemand = Demand.GUESS;

  /** Whether its owner has said that one of those must wait for another holder. */
  boolean isDelayed;

  /** The room that is set aside for them. */
  int reservedBytes;

  /** Its size, if a refusal has told that. */
  int knownBytes;

  /** That of the oldest request that waits for it elsewhere. */
  long recallAge = NOBODY;

  /** A recall waits until this many queued requests have had their turns. */
  long recallAfterTurns;

  /** Whether it is hot or large, by its owner's word or by its uses here. */
  boolean isBusy;

  /** Whether it came from its owner, and not as luggage. */
  boolean wasFetched;

  /** Whether it has been here before, so that the host's lists may still have its slot. */
  boolean hasLeft;

  /** Whether it would have gone home, but for {@link Keeping}. */
  boolean isKept;

  /** When it came or was last used, by {@link Residents#useClock}. */
  long lastUse;

  // Since it came.
  long useCount;
  long useCountAtSweep = -1;

  // Since its owner was last told.
  int untoldUses;
  int untoldWrites;

  long usesBeforeSweep;

  /** Null unless the last request that came for it has missed another object. */
  Convoys.Convoy convoy;

  /** Null unless it has been used while busy in this period. */
  Parting.Group group;

  /** The requests here that came for it, and have not ended. */
  int anchoredCount;

  /** How many looks ahead from it have found nothing, in a row. */
  int fruitlessLooks;

  /** Whether a request has changed it since it came. */
  boolean wasWritten;

  /** Whether a cohort asked for it. If that one does not use it, the next may. */
  boolean isForCohort;

  /** Whether a scout has named it, so that it came for no counter. */
  boolean wasNamed;

  /** For so many more sweeps it stays even if it is idle, since it has been named or read ahead. */
  int expectedSweeps;

  int idleSweeps;
  int countedBytes;

  /** Returns an older, overdue request that keeps this one from that use of the object, or null. */
  Parcel barrierTo(Parcel parcel, boolean writes) {
    for (int i = 0; i < bars.size(); i++) {
      Parcel other = bars.get(i).parcel;
      if (other.rank < parcel.rank && (writes || bars.get(i).writes)) {
        return other;
      }
    }
    return null;
  }

  /** Its uses in this period and the last. */
  long recentUses() {
    return useCount - Math.max(0, useCountAtSweep) + usesBeforeSweep;
  }

  /** See {@link Demand}. */
  int weight() {
    return Math.clamp(recentUses() + Math.max(pins.size(), anchoredCount), 0, Integer.MAX_VALUE);
  }

  /** Whether it has been asked for, and an answer is due within one round trip. */
  boolean awaitsAnswer() {
    return reservedBytes > 0 && !isDelayed;
  }

  boolean isRecalled() {
    return recallAge != NOBODY;
  }

  boolean isPinnedByOlderThan(Parcel parcel) {
    for (ObjectPin pin : pins) {
      if (pin.parcel.rank < parcel.rank) {
        return true;
      }
    }
    return false;
  }

  boolean isPinnedAgainstRecall() {
    for (ObjectPin pin : pins) {
      if (outranksRecall(pin.parcel) && pin.isServed()) {
        return true;
      }
    }
    return false;
  }

  private boolean outranksRecall(Parcel parcel) {
    return parcel.rank <= recallAge;
  }
}
