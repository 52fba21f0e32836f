package baton.server.http.exchange;

import baton.steps.calls.JsonWriter;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.AsciiString;
import java.nio.charset.StandardCharsets;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * A response. Its body is the first {@code length} bytes of the array.
 *
 * @param streamer null, or else it is handed the body to write once the headers have been sent. The
 *     connection then serves no other request.
 */
public record Response(
    int status, CharSequence contentType, byte[] body, int length, Consumer<BodyStream> streamer) {
  /** The type of a body that has one JSON value on each line. */
  public static final AsciiString JSON_LINES = AsciiString.cached("application/x-ndjson");

  private static final String PAGE_POLICY = "default-src 'self'; frame-ancestors 'none'";

  public Response(int status, CharSequence contentType, byte[] body, int length) {
    this(status, contentType, body, length, null);
  }

  public static Response streaming(String contentType, Consumer<BodyStream> streamer) {
    return new Response(200, contentType, new byte[0], 0, streamer);
  }

  public static Response json(int status, JsonWriter json) {
    return new Response(status, HttpHeaderValues.APPLICATION_JSON, json.array(), json.size());
  }

  public static Response json(byte[] json) {
    return new Response(200, HttpHeaderValues.APPLICATION_JSON, json, json.length);
  }

  public static Response lines(byte[] body, int length) {
    return new Response(200, JSON_LINES, body, length);
  }

  public static Response text(int status, String contentType, String text) {
    byte[] body = text.getBytes(StandardCharsets.UTF_8);
    return new Response(status, contentType + "; charset=utf-8", body, body.length);
  }

  /** The ID may be null. */
  public static Response refusing(String id, Refusal refusal) {
    JsonWriter json = new JsonWriter();
    ReplyJson.refusal(id, refusal, json);
    return json(refusal.kind.httpStatus, json);
  }

  public FullHttpResponse toNetty(boolean withBody) {
    FullHttpResponse response =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1,
            HttpResponseStatus.valueOf(status),
            Unpooled.wrappedBuffer(body, 0, withBody ? length : 0));
    forEachHeader(response.headers()::add);
    return response;
  }

  /** Gives the headers of a body that is sent in parts, and has no set length. */
  public void forEachHeaderOfParts(BiConsumer<CharSequence, CharSequence> header) {
    header.accept(HttpHeaderNames.CONTENT_TYPE, contentType);
    // A proxy that caches, compresses or buffers a stream would hold its parts back.
    header.accept(HttpHeaderNames.CACHE_CONTROL, "no-store, no-transform");
    header.accept("x-accel-buffering", "no");
  }

  /** Gives the headers that both versions of HTTP send. */
  public void forEachHeader(BiConsumer<CharSequence, CharSequence> header) {
    if (streamer != null) {
      forEachHeaderOfParts(header);
      return;
    }
    header.accept(HttpHeaderNames.CONTENT_TYPE, contentType);
    // A cache may keep whatever does not forbid it, and a later read would then miss a write.
    header.accept(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE);
    header.accept(HttpHeaderNames.CONTENT_LENGTH, Integer.toString(length));
    if (status == 503) {
      header.accept(HttpHeaderNames.RETRY_AFTER, "1");
    } else if (status == 401) {
      header.accept(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer");
    } else if (contentType.toString().startsWith("text/html")) {
      header.accept(HttpHeaderNames.CONTENT_SECURITY_POLICY, PAGE_POLICY);
    }
  }
}
