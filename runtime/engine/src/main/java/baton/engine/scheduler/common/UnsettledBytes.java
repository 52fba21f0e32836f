package baton.engine.scheduler.common;

import java.util.ArrayDeque;

/** Counts bytes that have left an actor, and that others may hold until a position is settled. */
public final class UnsettledBytes {
  private record Charge(long position, long bytes) {}

  private final ArrayDeque<Charge> charges = new ArrayDeque<>();
  private long total;

  public long total() {
    return total;
  }

  public void add(long position, long bytes) {
    charges.add(new Charge(position, bytes));
    total += bytes;
  }

  public void settled(long position) {
    while (!charges.isEmpty() && charges.getFirst().position < position) {
      total -= charges.remove().bytes;
    }
  }
}
