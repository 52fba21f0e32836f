package baton.steps;

/**
 * An effect that an entity has sent, and that has no answer yet.
 *
 * @param name the simple name of its class
 * @param json its components, as they were when it was sent
 */
public record PendingEffect(String id, String name, String json) {}
