package freight;

import baton.*;

/** Calls other entities from its constructor. */
public class Parcel extends Entity {
  final Parcel previous;
  final String request = Request.id();
  final long stamp;
  int scans;

  Parcel(String key, Parcel previous, Truck truck) {
    super(key);
    this.previous = previous;
    stamp = truck.mark(previous == null ? 0 : ++previous.scans + previous.stamp);
    if (stamp % 17 == 0) throw new ArithmeticException("unlucky " + key);
  }

  @Workflow
  public String show() {
    return previous + " " + request + " " + stamp + " " + scans;
  }
}
