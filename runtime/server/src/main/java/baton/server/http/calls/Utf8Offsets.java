package baton.server.http.calls;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Finds where a parser's characters are in the valid UTF-8 that they were decoded from. */
final class Utf8Offsets {
  /** Eight characters of ASCII are passed at once. */
  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());

  private static final long HIGH_BITS = 0x8080_8080_8080_8080L;

  private final byte[] utf8;
  private long charOffset;
  private int byteOffset;

  Utf8Offsets(byte[] utf8) {
    this.utf8 = utf8;
  }

  /** Offsets must be asked for in rising order, so that the text is walked only once. */
  int byteOffsetOf(long wantedCharOffset) {
    while (charOffset < wantedCharOffset) {
      if (wantedCharOffset - charOffset >= Long.BYTES
          && ((long) WORD.get(utf8, byteOffset) & HIGH_BITS) == 0) {
        byteOffset += Long.BYTES;
        charOffset += Long.BYTES;
        continue;
      }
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
