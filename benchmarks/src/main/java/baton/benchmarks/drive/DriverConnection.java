package baton.benchmarks.drive;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseDecoder;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.ssl.SslHandler;
import java.net.URI;
import java.security.NoSuchAlgorithmException;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;

/** An HTTP/1.1 connection with at most one call on it. */
final class DriverConnection extends SimpleChannelInboundHandler<FullHttpResponse>
    implements CallCarrier {
  private static final int LARGEST_RESPONSE_BYTES = 256 << 20;
  private static final int CONNECT_TIMEOUT_MILLIS = 3_000;

  private final ChannelFuture connected;
  private final EventLoop loop;
  private final URI url;
  private Listener listener;

  DriverConnection(EventLoop loop, URI url) {
    this.loop = loop;
    this.url = url;
    connected =
        connect(
            loop,
            url,
            null,
            new HttpResponseDecoder(),
            new HttpObjectAggregator(LARGEST_RESPONSE_BYTES),
            this);
  }

  /** The protocol is offered in the handshake of TLS, unless it is null. */
  static ChannelFuture connect(
      EventLoop loop, URI url, String protocol, ChannelHandler... handlers) {
    boolean isSecure = "https".equals(url.getScheme());
    int usualPort = isSecure ? 443 : 80;
    return new Bootstrap()
        .group(loop)
        .channel(NioSocketChannel.class)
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
  protected void channelRead0(ChannelHandlerContext context, FullHttpResponse response) {
    if (listener == null || response.decoderResult().isFailure()) {
      abort();
      return;
    }
    takeListener().responded(response.status().code(), response.content());
    if (!HttpUtil.isKeepAlive(response)) {
      abort();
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
