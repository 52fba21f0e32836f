package baton.server.http.calls;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * Makes a copy of a batch in which every entry's arguments are blank between their brackets. All
 * else keeps its offset. It follows only quotes and brackets, so no value is too long or too deep.
 */
final class BatchOutline {
  private static final byte[] ARGS = "\"args\"".getBytes(StandardCharsets.US_ASCII);
  private static final int DEPTH_OF_AN_ENTRY = 2;

  private BatchOutline() {}

  static byte[] of(byte[] batch, int length) {
    byte[] outline = Arrays.copyOf(batch, length);
    boolean followsArgs = false;
    int depth = 0;
    int valueStart = 0;
    for (int at = 0; at < length; at++) {
      switch (batch[at]) {
        case '"' -> {
          int end = endOfString(batch, at, length);
          if (depth == DEPTH_OF_AN_ENTRY) {
            followsArgs = Arrays.equals(batch, at, end, ARGS, 0, ARGS.length);
          }
          at = end - 1;
        }
        case '[', '{' -> {
          if (depth++ == DEPTH_OF_AN_ENTRY) {
            valueStart = at + 1;
          }
        }
        case ']', '}' -> {
          if (--depth == DEPTH_OF_AN_ENTRY && followsArgs) {
            Arrays.fill(outline, valueStart, at, (byte) ' ');
          }
        }
        default -> {}
      }
    }
    return outline;
  }

  /** The offset after its closing quote. */
  private static int endOfString(byte[] text, int start, int length) {
    int at = start + 1;
    while (at < length && text[at] != '"') {
      at += text[at] == '\\' ? 2 : 1;
    }
    return Math.min(at + 1, length);
  }
}
