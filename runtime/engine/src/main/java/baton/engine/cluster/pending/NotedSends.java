package baton.engine.cluster.pending;

import baton.engine.state.StateKey;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * The entities that have sent effects, until those are committed and have been examined.
 *
 * <p>A send waits only for the new effects before it, and never for a backlog. To find a new effect
 * takes decoding all that its sender has pending, as the transaction that sent it did. So once a
 * tick has decoded enough, the sends of a sender with a backlog are merged, and wait outside the
 * line for a bounded time.
 */
final class NotedSends {
  /** Bounds the new effects that one tick takes, and the decoding before sends are merged. */
  static final int WORK_IN_A_TICK = 1 << 13;

  static final long LONGEST_MERGE_MILLIS = 500;

  private static final int MAX_COUNT = 1 << 17;
  private static final int MIN_WORK_OF_A_BACKLOG = 64;

  /** An entity has sent effects from one position to another, both included. */
  record Sends(StateKey sender, long firstPosition, long lastPosition) {
    boolean includes(long position) {
      return position >= firstPosition && position <= lastPosition;
    }

    private Sends plus(Sends other) {
      return new Sends(
          sender,
          Math.min(firstPosition, other.firstPosition),
          Math.max(lastPosition, other.lastPosition));
    }
  }

  /** The work of decoding a sender, and the part of it that was for new effects. */
  record Cost(int work, int newWork) {}

  interface Examiner {
    Cost examine(Sends sends);
  }

  /** A sender with a backlog, and its sends since it was decoded, or null. */
  private record Merge(long endMillis, Sends sends) {}

  private final Examiner examiner;
  private final ArrayDeque<Sends> line = new ArrayDeque<>();
  private final SequencedMap<StateKey, Merge> mergesByEnd = new LinkedHashMap<>();
  private long decodingLeft;
  private long newWorkLeft;

  NotedSends(Examiner examiner) {
    this.examiner = examiner;
  }

  /** Returns false if there is no room. */
  boolean add(StateKey sender, long position) {
    return line.size() < MAX_COUNT && line.add(new Sends(sender, position, position));
  }

  /** Every transaction before that position is committed. */
  void tick(long durablePosition, long now) {
    decodingLeft = WORK_IN_A_TICK;
    newWorkLeft = WORK_IN_A_TICK;
    while (newWorkLeft > 0 && !line.isEmpty() && line.getFirst().lastPosition < durablePosition) {
      take(line.remove(), now);
    }
    while (!mergesByEnd.isEmpty() && mergesByEnd.firstEntry().getValue().endMillis <= now) {
      if (mergesByEnd.pollFirstEntry().getValue().sends instanceof Sends sends) {
        examine(sends, now);
      }
    }
  }

  private void take(Sends sends, long now) {
    Merge merge = mergesByEnd.get(sends.sender);
    Sends all = merge == null || merge.sends == null ? sends : merge.sends.plus(sends);
    if (merge != null && decodingLeft <= 0) {
      mergesByEnd.put(sends.sender, new Merge(merge.endMillis, all));
      newWorkLeft--;
    } else {
      mergesByEnd.remove(sends.sender);
      examine(all, now);
    }
  }

  private void examine(Sends sends, long now) {
    Cost cost = examiner.examine(sends);
    decodingLeft -= cost.work;
    newWorkLeft -= 1 + cost.newWork;
    if (cost.work >= MIN_WORK_OF_A_BACKLOG) {
      mergesByEnd.put(sends.sender, new Merge(now + LONGEST_MERGE_MILLIS, null));
    }
  }
}
