package baton.benchmarks.drive;

import java.util.List;

/**
 * The errands of one HTTP call, and how often they were sent before. The body is kept, or under
 * overload the driver would spend whole cores on writing it again.
 */
record Parcel(List<Errand> errands, boolean single, byte[] body, int attempts) {
  Parcel(List<Errand> errands, boolean single) {
    this(errands, single, Wire.body(errands, single), 0);
  }

  Parcel again() {
    return new Parcel(errands, single, body, attempts + 1);
  }

  Parcel only(List<Errand> some) {
    return some.size() == errands.size()
        ? this
        : new Parcel(some, single, Wire.body(some, single), attempts);
  }
}
