package baton.benchmarks.drive;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http2.DefaultHttp2Connection;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2RemoteFlowController;
import io.netty.handler.codec.http2.Http2Connection;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2ConnectionHandlerBuilder;
import io.netty.handler.codec.http2.Http2EventAdapter;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.codec.http2.Http2Stream;
import io.netty.handler.codec.http2.UniformStreamByteDistributor;
import io.netty.util.AsciiString;
import java.net.URI;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** An HTTP/2 connection, which carries many calls at once. It belongs to one event loop. */
final class MultiplexedCarrier extends Http2EventAdapter implements CallCarrier {
  private static final AsciiString ID_HEADER = AsciiString.cached("idempotency-key");
  private static final int WINDOW_BYTES = 64 << 20;

  private static final class OpenCall {
    final HttpEncoding.Request request;
    final Listener listener;
    final ByteBuf body = Unpooled.buffer(0);
    Head head;

    OpenCall(HttpEncoding.Request request, Listener listener) {
      this.request = request;
      this.listener = listener;
    }
  }

  private final EventLoop loop;
  private final AsciiString scheme;
  private final AsciiString authority;
  private final Http2Connection connection = new DefaultHttp2Connection(false);
  private final Http2ConnectionHandler http2;
  private final ChannelFuture connected;
  private final ArrayDeque<OpenCall> unsent = new ArrayDeque<>();
  private final Map<Integer, OpenCall> sent = new HashMap<>();

  /** Null until the worker has sent its settings. */
  private ChannelHandlerContext context;

  private boolean isClosed;

  MultiplexedCarrier(EventLoop loop, URI url) {
    this.loop = loop;
    scheme = AsciiString.of(url.getScheme());
    authority = AsciiString.of(url.getAuthority());
    connection.addListener(this);
    connection
        .remote()
        .flowController(
            new DefaultHttp2RemoteFlowController(
                connection, new UniformStreamByteDistributor(connection)));
    http2 =
        new Http2ConnectionHandlerBuilder()
            .connection(connection)
            .frameListener(this)
            .gracefulShutdownTimeoutMillis(0)
            .headerSensitivityDetector((name, _) -> ID_HEADER.equals(name)) // It never repeats.
            .initialSettings(new Http2Settings().initialWindowSize(WINDOW_BYTES))
            .build();
    var failures =
        new ChannelInboundHandlerAdapter() {
          @Override
          public void exceptionCaught(ChannelHandlerContext ignored, Throwable cause) {
            abort();
          }
        };
    connected = DriverConnection.connect(loop, url, "h2", http2, failures);
    connected.addListener(
        outcome -> {
          if (outcome.isSuccess()) {
            connected.channel().closeFuture().addListener(_ -> abort());
            connected.channel().flush();
          } else {
            loop.execute(this::abort);
          }
        });
  }

  /** Whether it would take another call. */
  @Override
  public boolean isOpen() {
    return !isClosed
        && !connection.goAwayReceived()
        && sent.size() + unsent.size() < connection.local().maxActiveStreams();
  }

  @Override
  public void send(HttpEncoding.Request request, Listener listener) {
    if (unsent.isEmpty()) {
      loop.execute(this::writeUnsent);
    }
    unsent.add(new OpenCall(request, listener));
  }

  private void writeUnsent() {
    if (context == null || isClosed) {
      return;
    }
    for (OpenCall call; (call = unsent.poll()) != null; ) {
      HttpEncoding.Request request = call.request;
      Http2Headers headers = new DefaultHttp2Headers(false, 8);
      headers.method(request.method()).scheme(scheme).authority(authority).path(request.path());
      headers.add(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON);
      if (request.asksForLines()) {
        headers.add(HttpHeaderNames.ACCEPT, HttpEncoding.JSON_LINES);
      }
      if (request.waitedMillis() > 0) {
        headers.addLong(HttpEncoding.WAITED, request.waitedMillis());
      }
      if (request.id() != null) {
        headers.add(ID_HEADER, request.id());
      }
      int id = connection.local().incrementAndGetNextStreamId();
      sent.put(id, call);
      ChannelFuture begun =
          http2.encoder().writeHeaders(context, id, headers, 0, false, context.newPromise());
      if (begun.cause() != null) {
        breakCall(id);
      } else {
        ByteBuf body = Unpooled.wrappedBuffer(request.body());
        http2.encoder().writeData(context, id, body, 0, true, context.newPromise());
      }
    }
    http2.flush(context);
  }

  @Override
  public void abort() {
    if (!isClosed && connected.channel().isRegistered()) {
      isClosed = true;
      connected.channel().close();
    }
    isClosed = true;
    List.copyOf(sent.keySet()).forEach(this::breakCall);
    for (OpenCall call; (call = unsent.poll()) != null; ) {
      call.listener.broken();
    }
  }

  @Override
  public void onSettingsRead(ChannelHandlerContext given, Http2Settings settings)
      throws Http2Exception {
    if (context == null) {
      context = given;
      connection
          .local()
          .flowController()
          .incrementWindowSize(connection.connectionStream(), WINDOW_BYTES);
      writeUnsent();
    }
  }

  @Override
  public void onHeadersRead(
      ChannelHandlerContext ignored,
      int id,
      Http2Headers headers,
      int dependency,
      short weight,
      boolean isExclusive,
      int padding,
      boolean isLast) {
    if (sent.get(id) instanceof OpenCall call && headers.status() != null) {
      call.head =
          new Head(
              AsciiString.of(headers.status()).parseInt(),
              headers.get(HttpHeaderNames.CONTENT_TYPE));
    }
    onDataRead(context, id, Unpooled.EMPTY_BUFFER, 0, isLast);
  }

  @Override
  public int onDataRead(
      ChannelHandlerContext ignored, int id, ByteBuf data, int padding, boolean isLast) {
    int consumedBytes = data.readableBytes() + padding;
    if ((isLast ? sent.remove(id) : sent.get(id)) instanceof OpenCall call) {
      call.listener.received(call.head, call.body.discardReadBytes().writeBytes(data), isLast);
    }
    return consumedBytes;
  }

  @Override
  public void onStreamClosed(Http2Stream stream) {
    breakCall(stream.id());
  }

  private void breakCall(int id) {
    if (sent.remove(id) instanceof OpenCall call) {
      call.listener.broken();
    }
  }
}
