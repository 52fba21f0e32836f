package baton.server.http;

import baton.server.http.exchange.Refusal;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;

/** Splits a request's path and then decodes it, so that a key may hold any character. */
final class PathSegments {
  private static final Refusal NOT_ENCODED =
      Refusal.malformed("the path is not percent-encoded UTF-8");

  private PathSegments() {}

  static List<String> of(String target) {
    int query = target.indexOf('?');
    String path = query < 0 ? target : target.substring(0, query);
    if (!path.startsWith("/")) {
      path = path.replaceFirst("^https?://[^/]*", ""); // As a proxy may send it.
    }
    if (!path.startsWith("/")) {
      throw Refusal.malformed("the path must begin with a slash");
    }
    List<String> segments = new ArrayList<>();
    for (String segment : path.substring(1).split("/", -1)) {
      segments.add(isPlain(segment) ? segment : decode(segment));
    }
    return segments;
  }

  private static boolean isPlain(String segment) {
    for (int i = 0; i < segment.length(); i++) {
      if (segment.charAt(i) == '%' || segment.charAt(i) > '~') {
        return false;
      }
    }
    return true;
  }

  /** Each character stands for one byte that was received. */
  private static String decode(String segment) {
    ByteBuffer bytes = ByteBuffer.allocate(segment.length());
    try {
      for (int i = 0; i < segment.length(); ) {
        boolean isEscape = segment.charAt(i) == '%';
        bytes.put(
            (byte) (isEscape ? HexFormat.fromHexDigits(segment, i + 1, i + 3) : segment.charAt(i)));
        i += isEscape ? 3 : 1;
      }
      return StandardCharsets.UTF_8.newDecoder().decode(bytes.flip()).toString();
    } catch (CharacterCodingException | IllegalArgumentException | IndexOutOfBoundsException e) {
      throw NOT_ENCODED;
    }
  }
}
