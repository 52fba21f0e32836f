package arcade;

import baton.Entity;
import baton.Workflow;
import java.util.TreeMap;

/** Read by most requests, and changed by few. */
public final class Tariff extends Entity {
  private final TreeMap<Integer, Integer> feeByStake = new TreeMap<>();

  Tariff(String key) {
    super(key);
    feeByStake.put(0, 1);
  }

  int fee(int stake) {
    return feeByStake.floorEntry(stake).getValue();
  }

  @Workflow
  public String change(int stake, int fee) {
    feeByStake.put(stake, fee);
    if (fee % 4 == 0) {
      throw new IllegalArgumentException("not " + feeByStake);
    }
    return feeByStake.toString();
  }
}
