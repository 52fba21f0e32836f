package baton.engine.pending;

import baton.engine.state.Overlay;
import baton.engine.state.StateKey;
import baton.steps.PendingSummary;

/**
 * Indexes by time the timers and the unanswered effects of one worker's entities, as of the last
 * batch that has run.
 */
public final class PendingIndex {
  /** Is told of new timers and effects when their batch has run, which is before it is durable. */
  public interface Observer {
    default void timerSet(StateKey name, long dueMillis) {}

    default void sent(StateKey name, long position) {}

    /** An entity that had pending effects was written, so some of them may have been answered. */
    default void senderChanged(StateKey name) {}
  }

  private final Overlay overlay;
  private final TimeIndex timers;
  private final TimeIndex senders;
  private Observer observer = new Observer() {};

  public PendingIndex(Overlay overlay) {
    this.overlay = overlay;
    timers = new TimeIndex("timers", overlay);
    senders = new TimeIndex("senders", overlay);
  }

  public void observe(Observer newObserver) {
    observer = newObserver;
  }

  /** The entities that have a timer, by its due time. */
  public TimeIndex timers() {
    return timers;
  }

  /** The entities that have pending effects, by the time of the oldest. */
  public TimeIndex senders() {
    return senders;
  }

  /** The stored form of an entity whose class has timers or effects, or null if it is absent. */
  public byte[] read(StateKey name) {
    return overlay.read(name);
  }

  public int partitionOf(StateKey name) {
    return overlay.partitionOf(name);
  }

  public void update(StateKey name, PendingSummary before, PendingSummary after) {
    move(timers, name, before.dueMillis(), after.dueMillis());
    move(senders, name, before.oldestSendMillis(), after.oldestSendMillis());
    if (after.dueMillis() != before.dueMillis() && after.dueMillis() != PendingSummary.NONE) {
      observer.timerSet(name, after.dueMillis());
    }
    if (before.oldestSendMillis() != PendingSummary.NONE) {
      observer.senderChanged(name);
    }
    if (after.lastSendPosition() > before.lastSendPosition()) {
      observer.sent(name, after.lastSendPosition());
    }
  }

  /** Ends a batch's updates. The overlay may be cut only after this. */
  public void flush() {
    timers.flush();
    senders.flush();
  }

  private static void move(TimeIndex index, StateKey name, long fromMillis, long toMillis) {
    if (fromMillis != toMillis && fromMillis != PendingSummary.NONE) {
      index.remove(name, fromMillis);
    }
    if (fromMillis != toMillis && toMillis != PendingSummary.NONE) {
      index.add(name, toMillis);
    }
  }
}
