package baton.engine.scheduler.host;

import java.util.ArrayDeque;
import java.util.List;

/** The requests with pins whose next step the {@link Dispatcher} has yet to decide. */
final class Undecided {
  private final ArrayDeque<Parcel> parcels = new ArrayDeque<>();

  void add(Parcel parcel) {
    parcel.state = Parcel.State.QUEUED;
    parcels.add(parcel);
  }

  /** Adds those that have waited for that request. */
  void addBarredBy(Parcel parcel) {
    if (parcel.barred instanceof List<Parcel> barred) {
      parcel.barred = null;
      barred.forEach(this::add);
    }
  }

  /** Returns null if there is none. */
  Parcel poll() {
    return parcels.poll();
  }
}
