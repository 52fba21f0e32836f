package baton.engine.schedule;

import baton.steps.EntityType;
import java.util.List;

/**
 * Learns which class of entity transactions make under their own request ID, as an order often is.
 * That key belongs to the keeper of the ID, which can lend it to the huddle before any guess has
 * come that far. Each keeper learns by itself, and a wrong hunch costs only a loan.
 */
final class Namesakes {
  static final int SAMPLE_COUNT = 16;

  private final List<EntityType> types;
  private EntityType usual;

  Namesakes(List<EntityType> types) {
    this.types = types;
  }

  /** Null unless most recent transactions made one. */
  EntityType usual() {
    return usual;
  }

  /** Takes some IDs of a prefix that has settled, but has not yet been committed. */
  void learn(List<String> requestIds, Timelines timelines) {
    if (requestIds.isEmpty()) {
      return;
    }
    usual = null;
    for (EntityType type : types) {
      int madeCount = 0;
      for (String id : requestIds) {
        madeCount += timelines.find(type, id) instanceof Timeline made && made.isNew() ? 1 : 0;
      }
      usual = 2 * madeCount > requestIds.size() ? type : usual;
    }
  }
}
