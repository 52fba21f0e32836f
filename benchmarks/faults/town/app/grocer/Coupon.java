package grocer;

import baton.Entity;
import baton.Workflow;
import java.util.ArrayList;
import java.util.List;

/** Its fields are all final, and yet it changes. */
public class Coupon extends Entity {
  final int percent;
  private final List<String> users = new ArrayList<>();
  private final long[] saved = new long[1];

  Coupon(String key, int percent) {
    super(key);
    this.percent = percent;
  }

  long apply(Shopper shopper, long cents) {
    if (users.contains(shopper.key())) {
      return cents;
    }
    if (users.size() == 4) {
      users.remove(0);
    }
    users.add(shopper.key());
    saved[0] += cents * percent / 100;
    return cents - cents * percent / 100;
  }

  @Workflow
  public String show() {
    return users + " " + saved[0];
  }
}
