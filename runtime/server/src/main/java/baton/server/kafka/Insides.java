package baton.server.kafka;

import java.lang.reflect.Field;

/** Reaches the private fields of Kafka's clients. */
final class Insides {
  private Insides() {}

  /** The object at the end of that path of fields. */
  static Object follow(Object start, String... names) throws ReflectiveOperationException {
    Object reached = start;
    for (String name : names) {
      reached = field(reached, name).get(reached);
    }
    return reached;
  }

  static Field field(Object owner, String name) throws NoSuchFieldException {
    Field field = owner.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field;
  }
}
