package baton.engine.scheduler.wire;

import baton.steps.bytes.ByteSlice;

/**
 * The encoded messages that one actor has for another. Those between two actors must arrive exactly
 * once and in order, or else the generation must end.
 *
 * @param isHurried whether it should wait for no turn, on its way or where it arrives
 */
public record Envelope(int from, int to, ByteSlice bytes, boolean isHurried) {
  /** An envelope takes no further message once it has this much. */
  public static final int FULL_BYTES = 256 << 10;

  public Envelope(int from, int to, byte[] bytes) {
    this(from, to, ByteSlice.of(bytes), false);
  }
}
