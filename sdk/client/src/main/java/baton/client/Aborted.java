package baton.client;

import java.lang.reflect.Constructor;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.Objects;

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
      if (!RuntimeException.class.isAssignableFrom(original) || hasFields(original)) {
        return this;
      }
      RuntimeException rebuilt = rebuild(original, messageGivenTo(original));
      var unused = rebuilt.getCause(); // One that expects another cause throws here.
      return Objects.equals(rebuilt.getMessage(), originalMessage(reply)) ? rebuilt : this;
    } catch (ReflectiveOperationException | RuntimeException e) {
      return this;
    }
  }

  /** Leaves out what a {@code getMessage} of the class's own puts around it, as it will again. */
  private String messageGivenTo(Class<?> type) throws ReflectiveOperationException {
    String message = originalMessage(reply);
    String[] around = String.valueOf(rebuild(type, "\0").getMessage()).split("\0", -1);
    return message == null || around.length != 2
        ? message
        : message.substring(around[0].length(), message.length() - around[1].length());
  }

  private RuntimeException rebuild(Class<?> type, String message)
      throws ReflectiveOperationException {
    Constructor<?> plain = RuntimeException.class.getConstructor(String.class, Throwable.class);
    return (RuntimeException) Instantiator.borrow(type, plain).newInstance(message, this);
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
