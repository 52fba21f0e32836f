package baton.steps.bytes;

/** The bytes are not what the matching writer would have written. */
public final class MalformedBytes extends RuntimeException {
  public MalformedBytes(String message) {
    super(message);
  }
}
