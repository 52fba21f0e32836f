package metering;

import baton.Entity;
import baton.Request;
import baton.Workflow;
import java.util.ArrayList;
import java.util.List;

public final class Tenant extends Entity {
  /** The region's load is passed on, so that a client can back off. */
  public record Grant(long unitsLeft, long regionUnits) {}

  private final String region;
  private final long unitsPerSecond;
  private final List<Bucket> unbilled = new ArrayList<>();

  Tenant(String key, String region, long unitsPerSecond) {
    super(key);
    this.region = region;
    this.unitsPerSecond = unitsPerSecond;
  }

  @Workflow
  public static void open(int from, int to, int regions, long unitsPerSecond) {
    for (int number = from; number < to; number++) {
      new Tenant("t" + number, "region" + number % regions, unitsPerSecond);
    }
  }

  /** A sliding window: the second before counts for as much of it as is still in the window. */
  @Workflow
  public long allowance() {
    long millis = Request.time().toEpochMilli();
    long before = Bucket.unitsIn(key(), millis / 1000 - 1) * (1000 - millis % 1000) / 1000;
    return unitsPerSecond - before - Bucket.unitsIn(key(), millis / 1000);
  }

  @Workflow
  public Grant use(long units) {
    long left = allowance() - units;
    if (left < 0) {
      throw new Refused("over the rate limit");
    }
    long millis = Request.time().toEpochMilli();
    Bucket bucket = Bucket.of(key(), millis / 1000);
    if (bucket.add(units) == units) {
      unbilled.add(bucket);
    }
    return new Grant(left, Bucket.of(region, millis / Bucket.REGION_SLOT_MILLIS).add(units));
  }

  @Workflow
  public long invoice() {
    long units = 0;
    for (Bucket bucket : unbilled) {
      units += bucket.units();
    }
    return units;
  }
}
