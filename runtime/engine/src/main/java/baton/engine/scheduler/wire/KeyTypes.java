package baton.engine.scheduler.wire;

import baton.abi.EntityType;
import baton.engine.state.StateKey;
import java.util.List;
import java.util.Optional;

/**
 * The classes of object that can be lent: a program's entities, and the records of request IDs. A
 * record is lent and stamped like an entity, which is what makes an ID take effect once.
 */
public final class KeyTypes {
  private final List<EntityType> entities;
  private final EntityType record;

  public KeyTypes(List<EntityType> entities) {
    this.entities = entities;
    record = new EntityType(entities.size(), StateKey.ofRequest("").typeName());
  }

  public EntityType record() {
    return record;
  }

  public boolean isRecord(EntityType type) {
    return type.number() == record.number();
  }

  /** Its bit in a set of classes, for heuristics. Classes may share one. */
  public static long bitOf(EntityType type) {
    return 1L << type.number() % Long.SIZE;
  }

  public int count() {
    return entities.size() + 1;
  }

  public EntityType get(int number) {
    return number == record.number() ? record : entities.get(number);
  }

  public Optional<EntityType> named(String name) {
    return name.equals(record.name()) ? Optional.of(record) : entityNamed(name);
  }

  public Optional<EntityType> entityNamed(String name) {
    return entities.stream().filter(type -> type.name().equals(name)).findFirst();
  }
}
