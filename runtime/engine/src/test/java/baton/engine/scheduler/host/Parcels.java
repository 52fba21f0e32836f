package baton.engine.scheduler.host;

import baton.engine.batch.Submission;
import baton.engine.scheduler.wire.ActorMessage;
import java.util.List;

final class Parcels {
  private Parcels() {}

  /** It has no luggage and no needs. */
  static Parcel ofAge(long age) {
    Parcel parcel =
        new Parcel(
            new ActorMessage.Join(
                age, new Submission.Lookup("id"), 0, true, 0, List.of(), List.of()),
            null);
    parcel.openLuggage();
    return parcel;
  }
}
