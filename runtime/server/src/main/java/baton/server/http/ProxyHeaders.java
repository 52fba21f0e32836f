package baton.server.http;

import io.netty.handler.codec.http.HttpHeaders;
import java.util.List;

/** The headers by which a request shows that a proxy has passed it on. */
final class ProxyHeaders {
  private static final List<String> NAMES =
      List.of(
          "Forwarded",
          "Via",
          "X-Forwarded-For",
          "X-Forwarded-Host",
          "X-Forwarded-Proto",
          "X-Real-IP");

  private ProxyHeaders() {}

  static boolean areIn(HttpHeaders headers) {
    return NAMES.stream().anyMatch(headers::contains);
  }
}
