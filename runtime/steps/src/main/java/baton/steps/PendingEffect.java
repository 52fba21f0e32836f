package baton.steps;

/**
 * An effect that an entity has sent, and that has no answer yet.
 *
 * @param name the simple name that its class had when it was sent
 * @param json its components, as they were when it was sent
 * @param className the simple name that its class has now
 */
public record PendingEffect(String id, String name, String json, String className) {
  public PendingEffect(String id, String name, String json) {
    this(id, name, json, name);
  }
}
