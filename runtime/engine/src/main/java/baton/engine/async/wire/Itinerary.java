package baton.engine.async.wire;

import baton.engine.run.ValueSlot;
import java.util.ArrayList;
import java.util.List;

/**
 * Lets a traveller with no position go to its host without coming back to its origin, which has
 * predicted its keys. Once it has stopped, it picks up the cold objects that it has not reached. On
 * any surprise it drops this, and goes back like any other. The gain is in journal page 218.
 *
 * @param errands the entities that it has yet to take
 * @param join its {@link AsyncMessage.Join} up to the luggage, which no owner decodes
 */
public record Itinerary(List<Need> errands, int host, byte[] join) {
  /** Returns null if that was no errand, since the join may then name it as a need. */
  public Itinerary afterTaking(ValueSlot taken) {
    List<Need> rest = new ArrayList<>(errands.size());
    for (Need errand : errands) {
      if (!taken.hasName(errand.type(), errand.key())) {
        rest.add(errand);
      }
    }
    return rest.size() == errands.size() ? null : new Itinerary(rest, host, join);
  }
}
