package bazaar;

import baton.Entity;
import baton.Request;
import baton.Workflow;
import java.util.Map;
import java.util.TreeMap;

/** A hot auction. Whom a request touches depends on the requests just before it. */
public final class Lot extends Entity {
  private final TreeMap<Long, Trader> bids = new TreeMap<>();
  private Deed latest;
  private int sales;

  Lot(String key) {
    super(key);
  }

  @Workflow
  public long bid(Trader bidder, long amount) throws Trader.Broke {
    Trader displaced = bids.put(amount, bidder);
    if (displaced != null) {
      displaced.change(amount);
    }
    if (bids.size() > 4) {
      Map.Entry<Long, Trader> lowest = bids.pollFirstEntry();
      lowest.getValue().change(lowest.getKey());
    }
    return bidder.change(-amount) + bids.lastKey();
  }

  @Workflow
  public String sell(Trader seller, boolean regret) throws Trader.Broke {
    if (bids.isEmpty()) {
      throw new IllegalStateException("no bids on " + key());
    }
    Map.Entry<Long, Trader> best = bids.pollLastEntry();
    for (Map.Entry<Long, Trader> loser : bids.entrySet()) {
      loser.getValue().change(loser.getKey());
    }
    bids.clear();
    latest = new Deed(key() + "#" + sales++, best.getValue(), latest);
    seller.change(best.getKey());
    if (regret) {
      throw new IllegalStateException("regretted " + latest + " for " + Request.id());
    }
    return latest.key();
  }

  @Workflow
  public String provenance(int depth) {
    return bids + " " + (latest == null ? "" : latest.provenance(depth));
  }
}
