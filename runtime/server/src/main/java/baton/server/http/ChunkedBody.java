package baton.server.http;

import baton.server.http.exchange.BodyStream;
import baton.server.http.exchange.HttpExchange;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.time.Duration;

/** Sends a body in chunks, one at a time, so a client that does not read holds only one. */
final class ChunkedBody implements BodyStream {
  /**
   * A client may pause for this many times the usual timeout, as while it loads what it has read.
   */
  private static final int TIMEOUT_FACTOR = 6;

  private static final int CHUNK_BYTES = 64 << 10;

  private final Channel channel;
  private final long timeoutMillis;
  private final Runnable hangUp;

  private ChunkedBody(Channel channel, Duration timeout, Runnable hangUp) {
    this.channel = channel;
    this.hangUp = hangUp;
    timeoutMillis = TIMEOUT_FACTOR * timeout.toMillis();
  }

  /** Sends the headers, and hands the body to the response's streamer. */
  static void begin(HttpExchange exchange, Channel channel, Duration timeout, Runnable hangUp) {
    var head = new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK);
    head.headers().set(HttpHeaderNames.CONTENT_TYPE, exchange.response().contentType());
    exchange.response().streamHeaders().forEach(head.headers()::set);
    HttpUtil.setKeepAlive(head, false);
    HttpUtil.setTransferEncodingChunked(
        head, exchange.head.protocolVersion().equals(HttpVersion.HTTP_1_1));
    var _ = channel.writeAndFlush(head);
    exchange.response().streamer().accept(new ChunkedBody(channel, timeout, hangUp));
  }

  @Override
  public void write(byte[] bytes, int length) throws IOException {
    for (int from = 0; from < length; from += CHUNK_BYTES) {
      var chunk =
          new DefaultHttpContent(
              Unpooled.wrappedBuffer(bytes, from, Math.min(CHUNK_BYTES, length - from)));
      ChannelFuture written = channel.writeAndFlush(chunk);
      if (!written.awaitUninterruptibly(timeoutMillis)) {
        abort();
        throw new SocketTimeoutException("the client has stopped reading");
      } else if (!written.isSuccess()) {
        throw new IOException("the client has gone", written.cause());
      }
    }
  }

  @Override
  public boolean isOpen() {
    return channel.isActive();
  }

  @Override
  public void abort() {
    hangUp.run();
  }
}
