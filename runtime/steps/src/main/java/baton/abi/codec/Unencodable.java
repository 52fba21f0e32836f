package baton.abi.codec;

/** A value has no encoding, or is over the limit. */
public final class Unencodable extends RuntimeException {
  private final boolean tooLarge;

  public Unencodable(String what, boolean tooLarge) {
    super(what, null, false, false);
    this.tooLarge = tooLarge;
  }

  public boolean isTooLarge() {
    return tooLarge;
  }
}
