package baton.server.http;

import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpHeadersFactory;
import io.netty.handler.codec.http.TooLongHttpHeaderException;

/**
 * Limits the number of headers in a request. Netty limits only their bytes, which would allow
 * thousands of tiny ones, each an object on the heap.
 */
final class BoundedHeaders implements HttpHeadersFactory {
  static final int MAX_COUNT = 100;

  @Override
  public HttpHeaders newHeaders() {
    return new DefaultHttpHeaders() {
      @Override
      public HttpHeaders add(CharSequence name, Object value) {
        if (size() == MAX_COUNT) {
          throw new TooLongHttpHeaderException("over " + MAX_COUNT + " headers");
        }
        return super.add(name, value);
      }
    };
  }

  @Override
  public HttpHeaders newEmptyHeaders() {
    return newHeaders();
  }
}
