package baton.engine.grid;

import baton.engine.grid.Packet.Parcel;
import baton.steps.bytes.ByteReader;
import java.util.ArrayList;
import java.util.List;

/**
 * All that one round brought to a worker. Each reader has whole messages, in no set order.
 *
 * @param summary of the round's reports, and empty if there were none
 */
public record Delivery(
    Tally tally, List<ByteReader> broadcasts, List<ByteReader> messages, ByteReader summary) {
  private static final byte[] NO_SUMMARY = {};

  static Delivery of(Tally tally, List<Parcel> parcels) {
    List<ByteReader> broadcasts = new ArrayList<>();
    List<ByteReader> messages = new ArrayList<>(parcels.size());
    ByteReader summary = new ByteReader(NO_SUMMARY);
    for (Parcel parcel : parcels) {
      if (parcel.addressee() == Packet.SUMMARY) {
        summary = parcel.open();
      } else {
        (parcel.isForOneWorker() ? messages : broadcasts).add(parcel.open());
      }
    }
    return new Delivery(tally, broadcasts, messages, summary);
  }
}
