package baton.client;

import baton.Entity;
import java.lang.reflect.Field;
import java.util.Objects;

/** References to entities, for use outside a transaction. */
public final class Entities {
  private Entities() {}

  /**
   * A name to pass in a {@link Call}, like the entities that come back in results. It has a key, a
   * class and no state, so call its methods only through a client.
   */
  public static <T extends Entity> T named(Class<T> type, String key) {
    try {
      T entity = type.cast(Instantiator.of(type));
      Field keyField = Entity.class.getDeclaredField("key");
      keyField.setAccessible(true);
      keyField.set(entity, Objects.requireNonNull(key, "key"));
      return entity;
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException(type + " is not a concrete entity class", e);
    }
  }
}
