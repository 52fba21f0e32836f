package baton.abi.run;

/**
 * Travelling frames that are still the bytes of the message that they came in. The runner decodes
 * one entity's frames at a time, when it needs them. So a worker that only passes them on, as the
 * owner of a hot entity mostly does, never decodes them.
 */
final class EncodedFrames extends Frame {
  final byte[] message;
  final int offset;
  final int length;

  EncodedFrames(byte[] message, int offset, int length) {
    super(ENCODED);
    this.message = message;
    this.offset = offset;
    this.length = length;
  }

  @Override
  public Object resume() {
    throw new IllegalStateException("frames must be unpacked before they are resumed");
  }

  @Override
  public boolean canTravel(FrameMobility mobility) {
    return true;
  }
}
