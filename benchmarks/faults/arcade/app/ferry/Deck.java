package ferry;

import arcade.Mix;
import baton.Entity;
import java.util.PriorityQueue;
import java.util.TreeMap;

/** Hot for a second or so: it is created under load, fills up, and is left behind. */
final class Deck extends Entity {
  private final PriorityQueue<Integer> freeBays = new PriorityQueue<>();
  private final TreeMap<Integer, String> driverByBay = new TreeMap<>();

  Deck(String key, int bays) {
    super(key);
    for (int bay = 0; bay < bays; bay++) {
      freeBays.add(bay);
    }
  }

  /** Returns -1 if it is full. */
  int park(String driver) {
    Integer bay = freeBays.poll();
    if (bay == null) {
      return -1;
    }
    driverByBay.put(bay, driver);
    return bay;
  }

  void vacate(int bay) {
    driverByBay.remove(bay);
    freeBays.add(bay);
  }

  long digest() {
    return Mix.of(freeBays.size(), driverByBay.toString());
  }
}
