package chains;

import baton.Entity;
import baton.Workflow;
import java.util.List;

/** Takes parcels in and passes them on. It earns its fee, and a share of the fees beyond it. */
public final class Depot extends Entity {
  public record Books(long parcels, long earnedCents) {}

  private final long centsPerKilo;
  private long parcels;
  private long earnedCents;

  Depot(String key, long centsPerKilo) {
    super(key);
    this.centsPerKilo = centsPerKilo;
  }

  /** Carries a parcel from here through the other depots, and returns the price of all that. */
  @Workflow
  public long carry(int kilos, List<String> onward) {
    parcels++;
    long onwardCents = 0;
    if (!onward.isEmpty()) {
      Depot next = Entity.get(Depot.class, onward.get(0));
      onwardCents = next.carry(kilos, List.copyOf(onward.subList(1, onward.size())));
    }
    // This needs the answer from down the line, so every reply returns through every depot.
    long ownCents = kilos * centsPerKilo + onwardCents / 10;
    earnedCents += ownCents;
    return onwardCents + ownCents;
  }

  @Workflow
  public Books books() {
    return new Books(parcels, earnedCents);
  }
}
