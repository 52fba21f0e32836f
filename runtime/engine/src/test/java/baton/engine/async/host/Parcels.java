package baton.engine.async.host;

import baton.engine.async.wire.AsyncMessage;
import baton.engine.async.wire.KeyTypes;
import baton.engine.batch.Submission;
import java.util.List;

final class Parcels {
  private Parcels() {}

  /** It has no luggage and no needs. */
  static Parcel ofAge(long age) {
    Parcel parcel =
        new Parcel(
            new AsyncMessage.Join(
                age, new Submission.Lookup("id"), 0, true, 0, List.of(), List.of()),
            null);
    parcel.openLuggage(new KeyTypes(List.of()));
    return parcel;
  }
}
