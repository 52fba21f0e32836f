package metering;

import baton.Entity;
import baton.Request;
import baton.Workflow;
import java.util.ArrayList;
import java.util.List;

/** The units that a tenant or a region used in one slot of time. */
public final class Bucket extends Entity {
  static final long REGION_SLOT_MILLIS = 100;

  private long units;

  Bucket(String key) {
    super(key);
  }

  static Bucket of(String owner, long slot) {
    String key = owner + "@" + slot;
    return Entity.find(Bucket.class, key).orElseGet(() -> new Bucket(key));
  }

  static long unitsIn(String owner, long slot) {
    return Entity.find(Bucket.class, owner + "@" + slot).map(Bucket::units).orElse(0L);
  }

  /** A region's last second, newest slot first. */
  @Workflow
  public static List<Long> dashboard(String region) {
    long now = Request.time().toEpochMilli() / REGION_SLOT_MILLIS;
    List<Long> slots = new ArrayList<>();
    for (int age = 0; age < 10; age++) {
      slots.add(unitsIn(region, now - age));
    }
    return slots;
  }

  long add(long more) {
    return units += more;
  }

  long units() {
    return units;
  }
}
