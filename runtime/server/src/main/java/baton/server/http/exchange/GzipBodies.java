package baton.server.http.exchange;

import baton.steps.calls.BadCall;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Locale;
import java.util.Objects;
import java.util.function.LongConsumer;
import java.util.zip.GZIPInputStream;

/** Request bodies that are sent with {@code Content-Encoding: gzip}. */
final class GzipBodies {
  private static final int FIRST_BUFFER_BYTES = 4 << 10;

  private GzipBodies() {}

  /** Throws a 415 if the body has any other encoding. */
  static boolean isAnnounced(HttpHeaders headers) {
    if (!headers.contains(HttpHeaderNames.CONTENT_ENCODING)) {
      return false;
    }
    String encoding = String.join(", ", headers.getAll(HttpHeaderNames.CONTENT_ENCODING));
    return switch (encoding.toLowerCase(Locale.ROOT)) {
      case "gzip", "x-gzip" -> true;
      case "", "identity", "utf-8" -> false; // Some clients put their charset in this header.
      default ->
          throw new Refusal(
              Refusal.Kind.UNSUPPORTED,
              "the Content-Encoding is " + BadCall.quote(encoding) + "; use gzip, or none");
    };
  }

  /**
   * Stops as soon as the unpacked body is over its limit, so a small one cannot fill the heap.
   *
   * @param hold is told of each number of bytes before they are allocated, and may refuse
   */
  static ByteBuffer unpack(byte[] packed, int packedLength, int maxBytes, LongConsumer hold) {
    byte[] body = new byte[0];
    int length = 0;
    try (InputStream in = new GZIPInputStream(new ByteArrayInputStream(packed, 0, packedLength))) {
      while (length == body.length) {
        if (length > maxBytes) {
          throw new Refusal(
              Refusal.Kind.TOO_LARGE, "the body is over " + maxBytes + " bytes when unpacked");
        }
        int capacity = Math.min(Math.max(FIRST_BUFFER_BYTES, 2 * length), maxBytes + 1);
        hold.accept(capacity - length);
        body = Arrays.copyOf(body, capacity);
        length += in.readNBytes(body, length, capacity - length);
      }
    } catch (IOException e) {
      throw Refusal.malformed(
          "the Content-Encoding is gzip, but the body cannot be unpacked: "
              + Objects.requireNonNullElse(e.getMessage(), "it is cut short"));
    }
    return ByteBuffer.wrap(body, 0, length);
  }
}
