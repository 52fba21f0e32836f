package baton.engine.grid;

import baton.engine.grid.Packet.MessageBundle;
import baton.steps.bytes.ByteReader;
import java.util.ArrayList;
import java.util.List;

/**
 * All that one round brought to a worker. Each reader has whole messages, in no set order.
 *
 * @param summary of the round's reports, and empty if there were none
 */
public record RoundDelivery(
    RoundCounts roundCounts,
    List<ByteReader> broadcasts,
    List<ByteReader> messages,
    ByteReader summary) {
  private static final byte[] NO_SUMMARY = {};

  static RoundDelivery of(RoundCounts roundCounts, List<MessageBundle> bundles) {
    List<ByteReader> broadcasts = new ArrayList<>();
    List<ByteReader> messages = new ArrayList<>(bundles.size());
    ByteReader summary = new ByteReader(NO_SUMMARY);
    for (MessageBundle bundle : bundles) {
      if (bundle.addressee() == Packet.SUMMARY) {
        summary = bundle.open();
      } else {
        (bundle.isForOneWorker() ? messages : broadcasts).add(bundle.open());
      }
    }
    return new RoundDelivery(roundCounts, broadcasts, messages, summary);
  }
}
