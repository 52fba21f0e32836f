package baton.engine.cluster.pending;

import baton.engine.state.StateKey;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Function;

/**
 * Finds a worker's oldest late timers and unanswered effects, for an operator. A backlog may be
 * larger than the heap, so it keeps no more than it will list, and decodes senders in small steps.
 */
final class OverdueSearch {
  /** A step ends with the sender that takes it past this many effects. */
  private static final int EFFECTS_IN_A_STEP = 1 << 13;

  /** An entity with the time of its timer, or of its oldest effect. */
  record Entry(StateKey name, long timeMillis) {}

  private static final Comparator<OverdueWork> BY_TIME =
      Comparator.comparingLong(OverdueWork::sinceMillis);

  private final int limit;
  private final Queue<Entry> senders;
  private final Function<StateKey, List<OverdueWork>> effectsOf;
  private final PriorityQueue<OverdueWork> newestFirst = new PriorityQueue<>(BY_TIME.reversed());

  OverdueSearch(
      int limit,
      List<OverdueWork> timers,
      Collection<Entry> senders,
      Function<StateKey, List<OverdueWork>> effectsOf) {
    this.limit = limit;
    this.effectsOf = effectsOf;
    this.senders =
        new ArrayDeque<>(
            senders.stream().sorted(Comparator.comparingLong(Entry::timeMillis)).toList());
    timers.forEach(this::offer);
  }

  /** Returns whether the search has ended. */
  boolean step() {
    for (int count = 0; count < EFFECTS_IN_A_STEP && !isDone(); ) {
      List<OverdueWork> effects = effectsOf.apply(senders.remove().name);
      effects.forEach(this::offer);
      count += 1 + effects.size();
    }
    return isDone();
  }

  List<OverdueWork> oldest() {
    return newestFirst.stream().sorted(BY_TIME).toList();
  }

  private boolean isDone() {
    return senders.isEmpty() || !hasRoomFor(senders.element().timeMillis);
  }

  private boolean hasRoomFor(long timeMillis) {
    return newestFirst.size() < limit || timeMillis < newestFirst.element().sinceMillis();
  }

  private void offer(OverdueWork work) {
    if (hasRoomFor(work.sinceMillis())) {
      newestFirst.add(work);
      if (newestFirst.size() > limit) {
        newestFirst.remove();
      }
    }
  }
}
