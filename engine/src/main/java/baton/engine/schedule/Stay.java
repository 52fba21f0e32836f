package baton.engine.schedule;

import baton.steps.Outcome;
import baton.steps.Runner.Parking;
import java.util.List;

/**
 * All the visits of one transaction to this worker. Rewinding one rewinds those after it. Visits
 * that share parked frames go back together, and running them again rebuilds those frames.
 */
final class Stay {
  static final int NO_HOP = Integer.MAX_VALUE;

  /** Its number within the prefix, which orders it. */
  final int transaction;

  final ReplyRoute route;
  final Parking parking;
  Visit firstVisit;
  Visit lastVisit;

  /** The first visit that has yet to run, or null. */
  Visit nextToRun;

  Touch lastWrite;

  /** It must be rewound to here, since a visit that has run was changed or withdrawn. */
  int staleHop = NO_HOP;

  /** It has been rewound to here, and has not run since. */
  int rewoundHop = NO_HOP;

  /** The transaction aborted, so its writes here were taken back, although its outcomes stand. */
  boolean isUndone;

  /** Of the latest visit that found nothing parked. */
  private int cleanHop;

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
      Visit earlier = visitAt(hop);
      earlier.input = input;
      markStale(earlier);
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

  /** Drops the visits from that hop on. */
  void truncate(int hop) {
    if (lastVisit == null || lastVisit.hop < hop) {
      return;
    }
    lastVisit = null;
    for (Visit visit = firstVisit; visit != null; visit = visit.next) {
      if (visit.hop < hop) {
        lastVisit = visit;
      } else {
        markStale(visit);
        visit.killTouches();
      }
    }
    if (lastVisit == null) {
      firstVisit = null;
    } else {
      lastVisit.next = null;
    }
    if (nextToRun != null && nextToRun.hop >= hop) {
      nextToRun = null;
    }
  }

  void markStale(Visit visit) {
    if (visit.hasRun) {
      staleHop = Math.min(staleHop, visit.restartHop);
    }
  }

  /**
   * Kills the touches from that hop on, which must be a restart hop, and makes those visits due.
   */
  void restart(int hop) {
    rewoundHop = isUndone ? 0 : Math.min(rewoundHop, Math.min(staleHop, hop));
    staleHop = NO_HOP;
    isUndone = false;
    Visit from = firstVisit;
    while (from != null && from.hasRun && from.hop < rewoundHop) {
      from = from.next;
    }
    nextToRun = from;
    for (Visit visit = from; visit != null && visit.hasRun; visit = visit.next) {
      visit.killTouches();
    }
  }

  /** Forgets what the rewound visits left behind, now that their writes have been undone. */
  void recover() {
    if (rewoundHop == NO_HOP) {
      return;
    }
    while (lastWrite != null && lastWrite.visit.hop >= rewoundHop) {
      lastWrite = lastWrite.earlierWriteOfStay;
    }
    parking.clear();
    rewoundHop = NO_HOP;
  }

  void begin(Visit visit) {
    nextToRun = visit.next;
    cleanHop = parking.isEmpty() ? visit.hop : cleanHop;
    visit.restartHop = cleanHop;
    visit.hasRun = true;
  }

  boolean mustRunAgain() {
    return staleHop != NO_HOP || rewoundHop != NO_HOP;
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
