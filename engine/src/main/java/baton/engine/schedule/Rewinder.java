package baton.engine.schedule;

import baton.steps.Undo;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Predicate;

/**
 * Keeps each object's writes in log order, by undoing those that ran too early. A visit takes the
 * rest of its stay with it, which can spread to other objects, but only ever to later transactions.
 */
final class Rewinder {
  private final Undo undo;
  private final Stays stays;
  private final Predicate<Timeline> turnsHot;

  /** Rewound stays with writes that may still be to undo. */
  private final Deque<Stay> leftovers = new ArrayDeque<>();

  private boolean hasHotObject;
  private boolean isSpoiled;

  Rewinder(Undo undo, Stays stays, Predicate<Timeline> turnsHot) {
    this.undo = undo;
    this.stays = stays;
    this.turnsHot = turnsHot;
  }

  int alarmBits() {
    return Alarm.HOT.bitIf(hasHotObject) | Alarm.SPOILED.bitIf(isSpoiled);
  }

  /** A huddle rolls back every hot object. */
  void coolDown() {
    hasHotObject = false;
  }

  /** Undoes all that a hot object did, and has its visitors run again, in order. */
  void putRight(Timeline timeline) {
    int[] visitors = timeline.visitors.toArray();
    timeline.rollBack(undo);
    for (int visitor : visitors) {
      if (stays.of(visitor) instanceof Stay stay) {
        restart(stay, 0);
      }
    }
  }

  /** Follows {@link #putRight} for every hot object. */
  void finishPuttingRight() {
    hasHotObject = false;
    undoLeftovers();
  }

  void beforeTouch(Timeline timeline, int transaction) {
    if (timeline.isWrittenAfter(transaction) && mayRewind(timeline)) {
      rewindWriters(timeline, transaction);
      undoLeftovers();
    }
  }

  void afterWrite(Timeline timeline, int transaction) {
    isSpoiled |= timeline.isCopied;
    if (timeline.latestReader > transaction && mayRewind(timeline)) {
      rewindReaders(timeline, transaction);
      undoLeftovers();
    }
  }

  void rewind(Stay stay) {
    restart(stay, stay.staleHop);
    undoLeftovers();
  }

  /** Takes back the stay's writes. It still depends on what it saw, since it may be revived. */
  void undoAborted(Stay stay) {
    for (Touch write = stay.lastWrite; write != null; write = write.earlierWriteOfStay) {
      undoWrite(write);
      write.timeline.addRead(stay, write.visit);
    }
    stay.lastWrite = null;
    stay.isUndone = true;
    undoLeftovers();
  }

  private void undoLeftovers() {
    while (!leftovers.isEmpty()) {
      Stay stay = leftovers.pop();
      for (Touch write = stay.lastWrite;
          write != null && write.visit.hop >= stay.rewoundHop;
          write = write.earlierWriteOfStay) {
        undoWrite(write);
      }
    }
  }

  /** The write must be its stay's newest on that object. On a hot object it is left in place. */
  private void undoWrite(Touch write) {
    Timeline timeline = write.timeline;
    if (write.isReverted || timeline.isHot) {
      return;
    }
    int transaction = write.stay.transaction;
    if (timeline.isWrittenAfter(transaction) || timeline.latestReader > transaction) {
      if (!mayRewind(timeline)) {
        return;
      }
      rewindWriters(timeline, transaction);
      rewindReaders(timeline, transaction);
    }
    if (timeline.lastWrite != write) {
      throw new IllegalStateException("the writes to " + timeline + " are out of order");
    }
    timeline.revertLastWrite(undo);
  }

  private void rewindWriters(Timeline timeline, int afterTransaction) {
    int earliestWriter = Integer.MAX_VALUE;
    while (timeline.isWrittenAfter(afterTransaction)) {
      Touch write = timeline.revertLastWrite(undo);
      timeline.rerunCount += write.stay.transaction == earliestWriter ? 0 : 1;
      earliestWriter = write.stay.transaction;
      restart(write.stay, write.visit.restartHop);
    }
    rewindReaders(timeline, earliestWriter);
  }

  private void rewindReaders(Timeline timeline, int afterTransaction) {
    if (timeline.latestReader <= afterTransaction) {
      return;
    }
    for (Touch read = timeline.takeReads(), earlier; read != null; read = earlier) {
      earlier = read.earlierOnTimeline;
      if (read.isLive() && read.stay.transaction > afterTransaction) {
        timeline.rerunCount++;
        restart(read.stay, read.visit.restartHop);
      } else if (read.isLive()) {
        timeline.keepRead(read);
      }
    }
  }

  private void restart(Stay stay, int hop) {
    int earlierHop = stay.rewoundHop;
    stay.restart(hop);
    if (stay.rewoundHop < earlierHop && stay.lastWrite != null) {
      leftovers.push(stay);
    }
    stays.due.set(stay.transaction);
  }

  private boolean mayRewind(Timeline timeline) {
    if (!timeline.isHot && turnsHot.test(timeline)) {
      timeline.isHot = true;
      hasHotObject = true;
    }
    return !timeline.isHot;
  }
}
