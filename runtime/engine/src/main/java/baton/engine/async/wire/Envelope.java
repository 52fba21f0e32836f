package baton.engine.async.wire;

/**
 * The encoded messages that one actor has for another. Those between two actors must arrive exactly
 * once and in order, or else the generation must end.
 */
public record Envelope(int from, int to, byte[] bytes) {
  /** An envelope takes no further message once it has this much. */
  public static final int FULL_BYTES = 256 << 10;
}
