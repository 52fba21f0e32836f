package rates;

import baton.Entity;
import baton.Workflow;
import java.util.Arrays;

/** The exchange rates, which nearly every request reads. */
public final class Rates extends Entity {
  private final long[] percents = new long[20];

  Rates(String key) {
    super(key);
    Arrays.fill(percents, 100);
  }

  @Workflow
  public static void open() {
    new Rates("today");
  }

  @Workflow
  public void set(int currency, long percent) {
    percents[currency] = percent;
  }

  long centsFor(int currency, long amount) {
    return amount * percents[currency] / 100;
  }
}
