package baton.engine.grid;

import baton.engine.grid.Packet.Parcel;
import java.util.ArrayList;
import java.util.List;

/** What has come in on one leg of one round. Packets may overtake each other, so it counts. */
final class LegArrivals {
  private List<Parcel> parcels = new ArrayList<>();
  private long parcelBytes;
  private Tally tally = Tally.ZERO;
  private int missingSenders;
  private int missingEarly;

  LegArrivals(int senderCount) {
    missingSenders = senderCount;
  }

  void count(Packet packet) {
    tally = tally.plus(packet.tally());
    missingEarly += packet.isEarly() ? -1 : packet.earlyCount();
    missingSenders -= packet.isEarly() ? 0 : 1;
  }

  void hold(Parcel parcel) {
    parcels.add(parcel);
    parcelBytes += parcel.length();
  }

  long heldBytes() {
    return parcelBytes;
  }

  List<Parcel> takeHeld() {
    List<Parcel> held = parcels;
    parcels = new ArrayList<>();
    parcelBytes = 0;
    return held;
  }

  Tally tally() {
    return tally;
  }

  boolean isComplete() {
    return missingSenders == 0 && missingEarly == 0;
  }
}
