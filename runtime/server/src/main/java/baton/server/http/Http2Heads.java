package baton.server.http;

import baton.server.http.exchange.Refusal;
import baton.server.http.exchange.Response;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeadersFactory;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.util.AsciiString;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Translates HTTP/2's headers, so that the router sees the same request in either version. */
final class Http2Heads {
  /** Netty's decoder of HTTP/2 has checked the names. */
  private static final HttpHeadersFactory HEADERS =
      DefaultHttpHeadersFactory.headersFactory().withNameValidation(false);

  private Http2Heads() {}

  static HttpRequest blankRequest() {
    return new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/", HEADERS);
  }

  /** Fills in the request, or throws the {@link Refusal} that it would get in HTTP/1.1. */
  static void copy(Http2Headers headers, HttpRequest request) {
    if (headers.method() == null || headers.path() == null) {
      throw Refusal.malformed("a request needs a :method and a :path");
    } else if (headers.path().length() > RequestDecoder.MAX_LINE_BYTES) {
      throw RequestDecoder.HEAD_TOO_LONG;
    }
    try {
      request.setMethod(HttpMethod.valueOf(headers.method().toString()));
      request.setUri(headers.path().toString());
      int bytes = 0;
      for (Map.Entry<CharSequence, CharSequence> header : headers) {
        if (!Http2Headers.PseudoHeaderName.hasPseudoHeaderFormat(header.getKey())) {
          bytes += header.getKey().length() + header.getValue().length();
          request.headers().add(header.getKey(), header.getValue());
        }
      }
      if (bytes > RequestDecoder.MAX_HEADER_BYTES
          || request.headers().size() > BoundedHeaders.MAX_COUNT) {
        throw RequestDecoder.HEAD_TOO_LONG;
      } else if (headers.authority() != null) {
        request.headers().set(HttpHeaderNames.HOST, headers.authority());
      }
    } catch (IllegalArgumentException e) {
      throw Refusal.malformed("the method, the path or a header has a character that HTTP forbids");
    }
  }

  static Http2Headers of(Response response) {
    return of(response.status(), response::forEachHeader);
  }

  static Http2Headers ofParts(Response first) {
    return of(first.status(), first::forEachHeaderOfParts);
  }

  private static Http2Headers of(
      int status, Consumer<BiConsumer<CharSequence, CharSequence>> source) {
    Http2Headers headers = new DefaultHttp2Headers(false, 4);
    headers.status(HttpResponseStatus.valueOf(status).codeAsText());
    source.accept((name, value) -> headers.add(AsciiString.of(name).toLowerCase(), value));
    return headers;
  }
}
