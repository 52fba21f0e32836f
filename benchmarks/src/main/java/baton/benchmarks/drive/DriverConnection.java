package baton.benchmarks.drive;

import baton.server.net.Sockets;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseDecoder;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.SslHandler;
import java.net.URI;
import java.security.NoSuchAlgorithmException;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;

/** An HTTP/1.1 connection with at most one call on it. */
final class DriverConnection extends SimpleChannelInboundHandler<HttpObject>
    implements CallCarrier {
  private static final int MAX_PART_BYTES = 1 << 20;
  private static final int CONNECT_TIMEOUT_MILLIS = 3_000;

  private final ChannelFuture connected;
  private final EventLoop loop;
  private final URI url;
  private Listener listener;

  // Of the response that is arriving.
  private Head head;
  private boolean keepsAlive;
  private ByteBuf unread;

  DriverConnection(EventLoop loop, URI url) {
    this.loop = loop;
    this.url = url;
    connected =
        connect(
            loop,
            url,
            null,
            new HttpResponseDecoder(new HttpDecoderConfig().setMaxChunkSize(MAX_PART_BYTES)),
            this);
  }

  /** The protocol is offered in the handshake of TLS, unless it is null. */
  static ChannelFuture connect(
      EventLoop loop, URI url, String protocol, ChannelHandler... handlers) {
    boolean isSecure = "https".equals(url.getScheme());
    int usualPort = isSecure ? 443 : 80;
    return Sockets.client(loop)
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
        .handler(
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel channel) throws NoSuchAlgorithmException {
                if (isSecure) {
                  channel.pipeline().addLast(tlsTo(url, protocol));
                }
                channel.pipeline().addLast(handlers);
              }
            })
        .connect(url.getHost(), url.getPort() < 0 ? usualPort : url.getPort());
  }

  /** It trusts what the JVM does, which {@code -Djavax.net.ssl.trustStore} can change. */
  private static SslHandler tlsTo(URI url, String protocol) throws NoSuchAlgorithmException {
    SSLEngine engine = SSLContext.getDefault().createSSLEngine(url.getHost(), url.getPort());
    engine.setUseClientMode(true);
    if (protocol != null) {
      SSLParameters parameters = engine.getSSLParameters();
      parameters.setApplicationProtocols(new String[] {protocol});
      engine.setSSLParameters(parameters);
    }
    return new SslHandler(engine);
  }

  @Override
  public boolean isOpen() {
    return connected.channel().isActive();
  }

  @Override
  public void send(HttpEncoding.Request request, Listener newListener) {
    listener = newListener;
    connected.addListener(
        outcome -> {
          if (outcome.isSuccess()) {
            connected
                .channel()
                .writeAndFlush(request.inHttp1(url), connected.channel().voidPromise());
          } else {
            loop.execute(this::abort); // With no socket at all, Netty calls from another thread.
          }
        });
  }

  @Override
  public void abort() {
    Listener waiting = takeListener();
    if (connected.channel().isRegistered()) {
      connected.channel().close();
    }
    if (waiting != null) {
      waiting.broken();
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject part) {
    if (listener == null || part.decoderResult().isFailure()) {
      abort();
      return;
    }
    if (part instanceof HttpResponse response) {
      head =
          new Head(response.status().code(), response.headers().get(HttpHeaderNames.CONTENT_TYPE));
      keepsAlive = HttpUtil.isKeepAlive(response);
      unread = Unpooled.buffer(0);
    }
    if (part instanceof LastHttpContent last) {
      ByteBuf body = unread.writeBytes(last.content());
      unread = null;
      takeListener().received(head, body, true);
      if (!keepsAlive) {
        abort();
      }
    } else if (part instanceof HttpContent content) {
      listener.received(head, unread.discardReadBytes().writeBytes(content.content()), false);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    abort();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    abort();
  }

  private Listener takeListener() {
    Listener taken = listener;
    listener = null;
    return taken;
  }
}
