package baton.benchmarks.drive;

import java.util.List;

/** The errands of one HTTP call, and how often they were sent before. */
record Parcel(List<Errand> errands, boolean single, int attempts) {
  Parcel again() {
    return new Parcel(errands, single, attempts + 1);
  }
}
