package provenance;

import baton.Entity;
import baton.Request;
import baton.Workflow;

/** Goods that stay together, with the newest record of their custody. */
public final class Lot extends Entity {
  public record Trace(String origin, int handovers, long carbonGrams, int audits, int recalled) {}

  private Custody latest;

  Lot(String key) {
    super(key);
  }

  /** Enters a lot with a made-up history. */
  @Workflow
  public static void register(String id, int handovers, long seed) {
    Lot lot = new Lot(id);
    for (int i = 0; i < handovers; i++) {
      seed = seed * 6364136223846793005L + 1442695040888963407L;
      String firm = "firm" + (seed >>> 33) % 5_000;
      lot.latest = new Custody(Long.toHexString(seed), lot.latest, firm, 1 + (seed >>> 20) % 900);
    }
  }

  @Workflow
  public void handOver(String firm, long carbonGrams) {
    if (latest.view().recalled()) {
      throw new Refused("the lot is recalled");
    }
    latest = new Custody(Request.id(), latest, firm, carbonGrams);
  }

  @Workflow
  public String holder() {
    return latest.view().firm();
  }

  @Workflow
  public Trace trace() {
    String origin = null;
    int handovers = 0;
    long carbonGrams = 0;
    int audits = 0;
    int recalled = 0;
    for (Custody custody = latest; custody != null; ) {
      Custody.View view = custody.view();
      origin = view.firm();
      handovers++;
      carbonGrams += view.carbonGrams();
      audits += view.audits();
      recalled += view.recalled() ? 1 : 0;
      custody = view.previous();
    }
    return new Trace(origin, handovers, carbonGrams, audits, recalled);
  }

  /** Signs off every record, or none if the emissions are more than was declared. */
  @Workflow
  public long audit(long declaredGrams) {
    long carbonGrams = latest.audit();
    if (carbonGrams > declaredGrams) {
      throw new Refused("emissions of " + carbonGrams + " g were not declared");
    }
    return carbonGrams;
  }

  /** Starts or lifts a recall, and returns how many records changed. */
  @Workflow
  public int recall(boolean recalled) {
    return latest.recall(recalled, 0);
  }
}
