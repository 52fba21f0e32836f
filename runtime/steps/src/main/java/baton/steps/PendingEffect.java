package baton.steps;

/**
 * An effect that an entity has sent, and that has no answer yet.
 *
 * @param name the simple name that its class had when it was sent
 * @param json its components, as they were when it was sent
 * @param className the simple name that its class has now
 * @param idempotencyKey the key that it chose when it was sent, or else its ID
 * @param request as {@link baton.HttpText} has encoded it, with its body; or null unless it is an
 *     {@link baton.HttpEffect}
 */
public record PendingEffect(
    String id, String name, String json, String className, String idempotencyKey, String request) {
  public PendingEffect(
      String id, String name, String json, String className, String idempotencyKey) {
    this(id, name, json, className, idempotencyKey, null);
  }

  public PendingEffect(String id, String name, String json) {
    this(id, name, json, name, id);
  }

  public int sizeChars() {
    return json.length() + (request == null ? 0 : request.length());
  }

  public boolean hasOwnKey() {
    return !idempotencyKey.equals(id);
  }
}
