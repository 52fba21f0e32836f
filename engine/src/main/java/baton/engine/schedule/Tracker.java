package baton.engine.schedule;

import baton.steps.Cell;
import baton.steps.EntityType;
import baton.steps.Host;
import baton.steps.Outcome;
import baton.steps.Undo;
import java.util.List;

/** Follows a running visit from object to object, and shows it each as of its place in the log. */
final class Tracker implements Host {
  private final int self;
  private Timelines timelines;
  private Replicas replicas;
  private Undo undo;
  private Rewinder rewinder;
  private Stay stay;
  private Visit visit;
  private List<Timeline> inHand;
  private Timeline current;
  private int fromMark;
  private long foundTypeBits;
  private long absentTypeBits;

  Tracker(int self) {
    this.self = self;
  }

  /** These need the runner, which needs its host first. */
  void attach(Timelines timelines, Replicas replicas, Undo undo) {
    this.replicas = replicas;
    this.timelines = timelines;
    this.undo = undo;
  }

  /** {@code inHand} has objects that are here for this visit, although the table lacks them. */
  void beginVisit(Stay stay, Visit visit, Rewinder rewinder, List<Timeline> inHand) {
    this.inHand = inHand;
    this.stay = stay;
    this.visit = visit;
    this.rewinder = rewinder;
  }

  /**
   * A huddle can do without an object that nobody else visits, if it is created at the very end.
   */
  void endVisit(Outcome outcome) {
    leave();
    stay = null;
    visit = null;
    foundTypeBits |= outcome instanceof Outcome.Committed ? 0 : absentTypeBits;
    absentTypeBits = 0;
  }

  /** The classes, by number modulo 64, of the new objects that were come to in this round. */
  long foundTypeBits() {
    return foundTypeBits;
  }

  void beginRound() {
    foundTypeBits = 0;
  }

  @Override
  public int worker() {
    return self;
  }

  @Override
  public Cell enter(EntityType type, String key) {
    if (replicas.find(type, key) instanceof Cell replica) {
      leave();
      return replica;
    }
    Timeline timeline = find(type, key);
    reenterIfPresent(timeline);
    return timeline;
  }

  private Timeline find(EntityType type, String key) {
    for (int i = 0; i < inHand.size(); i++) {
      Timeline timeline = inHand.get(i);
      if (timeline.type.number() == type.number() && timeline.key.equals(key)) {
        return timeline;
      }
    }
    return timelines.findHere(type, key);
  }

  @Override
  public void reenter(Cell cell) {
    if (cell instanceof Timeline timeline) {
      reenterIfPresent(timeline);
    } else {
      leave();
    }
  }

  @Override
  public boolean hasCopies(Cell cell) {
    return cell instanceof Timeline timeline && timeline.isCopied;
  }

  private void reenterIfPresent(Timeline timeline) {
    if (timeline == null || timeline == current) {
      return;
    }
    leave();
    rewinder.beforeTouch(timeline, stay.transaction);
    timelines.decode(timeline);
    timeline.visitors.add(stay.transaction);
    if (stay.meets(timeline)) {
      long typeBit = 1L << timeline.type.number();
      foundTypeBits |= timeline.entity != null || timeline.visitors.isShared() ? typeBit : 0;
      absentTypeBits |= timeline.entity == null ? typeBit : 0;
    }
    current = timeline;
    fromMark = undo.mark();
  }

  private void leave() {
    if (current == null) {
      return;
    }
    int toMark = undo.mark();
    if (toMark == fromMark) {
      current.addRead(stay, visit);
    } else {
      current.addWrite(stay, visit, fromMark, toMark);
      rewinder.afterWrite(current, stay.transaction);
    }
    current = null;
  }
}
