package baton.client;

import java.lang.reflect.Constructor;
import java.lang.reflect.Modifier;
import java.util.Arrays;

/**
 * The workflow threw, so it had no effect, and that is final for this ID.
 *
 * <p>Where it can, the client throws the workflow's own exception class, with this as its cause.
 */
public final class Aborted extends RuntimeException {
  private final transient Reply reply;

  Aborted(Reply reply) {
    super(reply.json().at("/error/type").asText() + ": " + originalMessage(reply));
    this.reply = reply;
  }

  /** The binary name of the class that the workflow threw. */
  public String type() {
    return reply.json().at("/error/type").asText();
  }

  public Reply reply() {
    return reply;
  }

  /** Only an unchecked exception that is no more than its message can be rebuilt faithfully. */
  RuntimeException asOriginal(ClassLoader application) {
    if (application == null) {
      return this;
    }
    try {
      Class<?> original = Class.forName(type(), false, application);
      if (!RuntimeException.class.isAssignableFrom(original)
          || hasFields(original)
          || overridesGetters(original)) {
        return this;
      }
      Constructor<?> plain = RuntimeException.class.getConstructor(String.class, Throwable.class);
      return (RuntimeException)
          Instantiator.borrow(original, plain).newInstance(originalMessage(reply), this);
    } catch (ReflectiveOperationException e) {
      return this;
    }
  }

  /** Such a method would change the message again, or expect another cause. */
  private static boolean overridesGetters(Class<?> type) throws NoSuchMethodException {
    return type.getMethod("getMessage").getDeclaringClass() != Throwable.class
        || type.getMethod("getCause").getDeclaringClass() != Throwable.class;
  }

  private static boolean hasFields(Class<?> type) {
    return type != RuntimeException.class
        && (hasFields(type.getSuperclass())
            || Arrays.stream(type.getDeclaredFields())
                .anyMatch(field -> !Modifier.isStatic(field.getModifiers())));
  }

  private static String originalMessage(Reply reply) {
    return reply.json().at("/error/message").textValue();
  }
}
