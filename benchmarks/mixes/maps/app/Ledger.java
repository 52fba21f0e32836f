package maps;

import baton.Entity;
import baton.Workflow;
import java.util.HashMap;
import java.util.Map;

/** One entity with a map of several megabytes. */
public final class Ledger extends Entity {
  private final Map<Integer, Long> totals = new HashMap<>();

  Ledger(String key) {
    super(key);
  }

  @Workflow
  public static void open(String key) {
    new Ledger(key);
  }

  @Workflow
  public void fill(int from, int to) {
    for (int entry = from; entry < to; entry++) {
      totals.put(entry, 1_000L + entry);
    }
  }

  @Workflow
  public long add(int entry, long amount) {
    return totals.merge(entry, amount, Long::sum);
  }
}
