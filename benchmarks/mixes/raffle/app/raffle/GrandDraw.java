package raffle;

import baton.Entity;
import baton.Workflow;

/** Draws many winners at once, each by what the one before had on its ticket. */
public final class GrandDraw extends Entity {
  private final int tickets;
  private long seed;

  GrandDraw(String key, int tickets) {
    super(key);
    this.tickets = tickets;
  }

  @Workflow
  public static void open(int tickets) {
    new GrandDraw("grand", tickets);
  }

  @Workflow
  public long draw(int winners, int salt) {
    for (int i = 0; i < winners; i++) {
      Ticket winner = Entity.get(Ticket.class, "t" + Math.floorMod(seed >> 20, tickets));
      seed = (seed + winner.stamp(salt)) * 0x9E3779B97F4A7C15L;
    }
    return seed;
  }
}
