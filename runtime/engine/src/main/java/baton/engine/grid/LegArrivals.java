package baton.engine.grid;

import baton.engine.grid.Packet.MessageBundle;
import java.util.ArrayList;
import java.util.List;

/**
 * The packets that have arrived for one leg of one round. They may come in any order, so each
 * sender's last packet says how many it sent before, and the leg is complete when the counts add
 * up.
 */
final class LegArrivals {
  private List<MessageBundle> bundles = new ArrayList<>();
  private long bundleBytes;
  private RoundCounts roundCounts = RoundCounts.ZERO;
  private int missingSenders;
  private int missingEarly;

  LegArrivals(int senderCount) {
    missingSenders = senderCount;
  }

  void count(Packet packet) {
    roundCounts = roundCounts.plus(packet.roundCounts());
    missingEarly += packet.isEarly() ? -1 : packet.earlyCount();
    missingSenders -= packet.isEarly() ? 0 : 1;
  }

  void hold(MessageBundle bundle) {
    bundles.add(bundle);
    bundleBytes += bundle.length();
  }

  long heldBytes() {
    return bundleBytes;
  }

  List<MessageBundle> takeHeld() {
    List<MessageBundle> held = bundles;
    bundles = new ArrayList<>();
    bundleBytes = 0;
    return held;
  }

  RoundCounts roundCounts() {
    return roundCounts;
  }

  boolean isComplete() {
    return missingSenders == 0 && missingEarly == 0;
  }
}
