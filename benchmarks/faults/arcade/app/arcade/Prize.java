package arcade;

import baton.Entity;
import baton.Request;
import baton.Workflow;
import java.time.Instant;
import java.util.List;

public final class Prize extends Entity {
  private final Player winner;
  private final List<Integer> lamps;
  private final Instant won = Request.time();

  Prize(String key, Player winner, List<Integer> lamps) {
    super(key);
    this.winner = winner;
    this.lamps = List.copyOf(lamps);
  }

  @Workflow
  public String show() {
    return winner + " " + lamps + " " + won;
  }
}
