package baton.server.kafka.status;

import java.util.Comparator;

/** How far a controller's log has come, in the order that Raft's elections use. */
public record RaftPosition(int epoch, long endOffset) implements Comparable<RaftPosition> {
  public static final RaftPosition NONE = new RaftPosition(0, 0);

  private static final Comparator<RaftPosition> ORDER =
      Comparator.comparingInt(RaftPosition::epoch).thenComparingLong(RaftPosition::endOffset);

  @Override
  public int compareTo(RaftPosition other) {
    return ORDER.compare(this, other);
  }

  public boolean reaches(RaftPosition mark) {
    return compareTo(mark) >= 0;
  }
}
