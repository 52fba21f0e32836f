package baton.engine.scheduler.wire;

import baton.abi.EntityType;
import baton.engine.run.ValueSlot;
import baton.steps.bytes.ByteSlice;
import java.util.List;

/**
 * Lets a traveller with no position go to its host without coming back to its origin, which has
 * predicted its keys. Once it has stopped, it picks up the cold objects that it has not reached. On
 * any surprise it drops this, and goes back like any other. The gain is in journal page 218.
 *
 * @param errands the entities that it has yet to take
 * @param anchorHash that of the busy key before which it stops
 * @param join its {@link ActorMessage.Join} up to the luggage, which no owner decodes
 */
public record Itinerary(List<Need> errands, int anchorHash, int host, ByteSlice join) {

  /** Returns false if that was no errand. The join may then name it as a need, and is of no use. */
  public boolean removeErrand(ValueSlot taken) {
    int index = indexOf(taken.type, taken.key);
    if (index >= 0) {
      errands.remove(index);
    }
    return index >= 0;
  }

  public boolean hasErrand(EntityType type, String key) {
    return indexOf(type, key) >= 0;
  }

  private int indexOf(EntityType type, String key) {
    for (int i = 0; i < errands.size(); i++) {
      if (errands.get(i).type().number() == type.number() && errands.get(i).key().equals(key)) {
        return i;
      }
    }
    return -1;
  }
}
