package baton.engine.schedule;

import baton.steps.Outcome;
import baton.steps.Runner.Parking;
import java.util.List;

/**
 * All the visits of one transaction to this worker. They share parked frames, so they are rewound
 * together, and running them again from their remembered inputs rebuilds those frames.
 */
final class Stay {
  /** Its number within the prefix, which orders it. */
  final int transaction;

  final ReplyRoute route;
  final Parking parking;
  Visit firstVisit;
  Visit lastVisit;

  /** The first visit that has yet to run, or null. */
  Visit nextToRun;

  Touch lastWrite;
  int runNumber;

  /** Some visit has run since the last rewind. */
  boolean hasRun;

  /** A visit that has run was since changed or withdrawn. */
  boolean isStale;

  /** The transaction aborted, so its writes here were taken back, although its outcomes stand. */
  boolean isUndone;

  /** One bit, by hash, for each object that it has met here. */
  private long metBits;

  Stay(int transaction, ReplyRoute route, Parking parking) {
    this.transaction = transaction;
    this.route = route;
    this.parking = parking;
  }

  /** Adds the chain's newest hop, or replaces the input of an earlier one. */
  void accept(int hop, Visit.Input input) {
    if (lastVisit != null && hop <= lastVisit.hop) {
      visitAt(hop).input = input;
      isStale = true;
      return;
    }
    Visit visit = new Visit(hop, input);
    if (lastVisit == null) {
      firstVisit = visit;
    } else {
      lastVisit.next = visit;
    }
    lastVisit = visit;
    if (nextToRun == null) {
      nextToRun = visit;
    }
  }

  /** Drops the visits from that hop on, and says whether there were any. */
  boolean truncate(int hop) {
    if (lastVisit == null || lastVisit.hop < hop) {
      return false;
    }
    lastVisit = null;
    for (Visit visit = firstVisit; visit.hop < hop; visit = visit.next) {
      lastVisit = visit;
    }
    if (lastVisit == null) {
      firstVisit = null;
    } else {
      lastVisit.next = null;
    }
    if (nextToRun != null && nextToRun.hop >= hop) {
      nextToRun = null;
    }
    return true;
  }

  /** Kills its touches, and makes every visit due again. */
  void restart() {
    runNumber++;
    lastWrite = null;
    nextToRun = firstVisit;
    hasRun = false;
    isStale = false;
    isUndone = false;
  }

  /** Those objects are gone, so there is nothing to undo on them. */
  void forgetWritesTo(List<Timeline> gone) {
    Touch later = null;
    for (Touch write = lastWrite; write != null; write = write.earlierWriteOfStay) {
      if (!gone.contains(write.timeline)) {
        later = write;
      } else if (later == null) {
        lastWrite = write.earlierWriteOfStay;
      } else {
        later.earlierWriteOfStay = write.earlierWriteOfStay;
      }
    }
  }

  /** Whether that is surely the first time. */
  boolean meets(Timeline timeline) {
    long before = metBits;
    metBits |= 1L << (timeline.key.hashCode() + timeline.type.number());
    return metBits != before;
  }

  boolean endsInAbort() {
    return lastVisit != null && lastVisit.outcome instanceof Outcome.Aborted;
  }

  private Visit visitAt(int hop) {
    Visit visit = firstVisit;
    while (visit.hop < hop) {
      visit = visit.next;
    }
    if (visit.hop != hop) {
      throw new IllegalStateException("hop " + hop + " of " + transaction + " came out of turn");
    }
    return visit;
  }
}
