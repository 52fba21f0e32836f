package baton.server.http.calls;

/** Finds where a parser's characters are in the valid UTF-8 that they were decoded from. */
final class Utf8Offsets {
  private final byte[] utf8;
  private long charOffset;
  private int byteOffset;

  Utf8Offsets(byte[] utf8) {
    this.utf8 = utf8;
  }

  /** Offsets must be asked for in rising order, so that the text is walked only once. */
  int byteOffsetOf(long wantedCharOffset) {
    while (charOffset < wantedCharOffset) {
      int leadingOnes = Integer.numberOfLeadingZeros(~(utf8[byteOffset] << 24));
      byteOffset += Math.max(1, leadingOnes);
      charOffset += leadingOnes == 4 ? 2 : 1;
    }
    if (charOffset != wantedCharOffset) {
      throw new IllegalStateException("no character is ahead at " + wantedCharOffset);
    }
    return byteOffset;
  }
}
