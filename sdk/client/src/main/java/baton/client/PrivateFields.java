package baton.client;

import java.lang.reflect.Field;

/**
 * Reads a field of one of the JDK's views, since no method tells which map a view is of. Unless
 * {@code java.util} is open to the client, that takes {@code sun.misc.Unsafe}, of which Java 24 and
 * later warn once.
 */
final class PrivateFields {
  private PrivateFields() {}

  /** The field must hold a reference. Returns null if this JVM forbids both ways. */
  static Object read(Field field, Object owner) {
    try {
      if (field.trySetAccessible()) {
        return field.get(owner);
      }
      Class<?> type = Class.forName("sun.misc.Unsafe");
      Field instance = type.getDeclaredField("theUnsafe");
      instance.setAccessible(true);
      Object unsafe = instance.get(null);
      Object offset = type.getMethod("objectFieldOffset", Field.class).invoke(unsafe, field);
      return type.getMethod("getObject", Object.class, long.class).invoke(unsafe, owner, offset);
    } catch (ReflectiveOperationException forbidden) {
      return null; // The call is then compared as that of any other client is.
    }
  }
}
