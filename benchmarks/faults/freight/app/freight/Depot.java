package freight;

import baton.*;
import java.util.*;

/** A hot object whose frames wait, with aliases into its own state, while others call back. */
public class Depot extends Entity {
  static final class Slot {
    int load;
    Truck truck;
    Slot next;
  }

  private final List<Slot> slots = new ArrayList<>();
  private final TreeMap<Integer, int[]> lanes = new TreeMap<>();
  private final ArrayDeque<String> recent = new ArrayDeque<>();
  private Slot current;
  private long trail;

  Depot(String key) {
    super(key);
    for (int i = 0; i < 3; i++) slots.add(new Slot());
    for (int i = 0; i < 3; i++) slots.get(i).next = slots.get((i + 1) % 3);
    current = slots.get(0);
  }

  long note(long value) {
    current.load += (int) (value & 7);
    current = current.next;
    return trail = trail * 31 + value;
  }

  @Workflow
  public long dock(Truck truck, int weight) {
    Slot mine = current;
    int[] lane = lanes.computeIfAbsent(weight % 5, k -> new int[2]);
    lane[0]++;
    recent.addLast(Request.id());
    if (recent.size() > 4) recent.removeFirst();
    try {
      lane[1] += truck.haul(this, weight);
      mine.truck = truck;
    } catch (Truck.Overloaded e) {
      mine.load -= e.excess;
      if (e.excess % 3 == 0) throw new IllegalStateException("refused " + mine.load + " " + trail, e);
    } finally {
      trail ^= mine.load + lane[1];
    }
    return trail;
  }

  @Workflow
  public List<Long> muster(boolean fail) {
    List<Long> seen = new ArrayList<>();
    for (Slot slot : slots) {
      if (slot.truck == null) continue;
      seen.add(slot.load + slot.truck.unload(this) + slot.load);
    }
    if (fail) throw new IllegalArgumentException("muster " + seen);
    return seen;
  }

  @Workflow
  public String show() {
    StringBuilder text = new StringBuilder(trail + " " + recent + " " + slots.indexOf(current));
    for (Slot slot : slots) text.append(' ').append(slot.load).append(slot.truck);
    lanes.forEach((k, lane) -> text.append(' ').append(k).append(Arrays.toString(lane)));
    return text.toString();
  }
}
