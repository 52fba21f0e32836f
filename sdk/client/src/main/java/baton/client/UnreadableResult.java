package baton.client;

/**
 * The workflow returned, and <b>its changes are committed</b>, but its result cannot be made into
 * the declared type. The reply has it as JSON. Do not send the call again under another ID.
 */
public final class UnreadableResult extends RuntimeException {
  private final transient Reply reply;

  UnreadableResult(Reply reply, String type, Exception cause) {
    super(
        "request %s succeeded, but its result cannot be read as %s: %s"
            .formatted(reply.id(), type, cause.getMessage()),
        cause);
    this.reply = reply;
  }

  public Reply reply() {
    return reply;
  }
}
