package baton.engine.grid;

import java.util.ArrayList;
import java.util.List;

/** What has come in on one leg of one round. Packets may overtake each other, so it counts. */
final class LegArrivals {
  final List<Packet> packets = new ArrayList<>();
  private int missingSenders;
  private int missingEarly;

  LegArrivals(int senderCount) {
    missingSenders = senderCount;
  }

  void add(Packet packet) {
    packets.add(packet);
    missingEarly += packet.earlyCount() == Packet.EARLY ? -1 : packet.earlyCount();
    missingSenders -= packet.earlyCount() == Packet.EARLY ? 0 : 1;
  }

  boolean isComplete() {
    return missingSenders == 0 && missingEarly == 0;
  }
}
