package baton.server.http;

import baton.server.http.backend.Backend;
import baton.server.http.calls.HttpMetrics;
import baton.server.http.exchange.MemoryBudget;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/** Listens for clients, and gives each a {@link Connection}. */
public final class HttpServer implements AutoCloseable {
  private static final HttpDecoderConfig DECODING =
      new HttpDecoderConfig()
          .setMaxInitialLineLength(32 << 10)
          .setMaxHeaderSize(16 << 10)
          .setMaxChunkSize(1 << 20);

  private final EventLoopGroup threads;
  private final Channel listener;

  private HttpServer(EventLoopGroup threads, Channel listener) {
    this.threads = threads;
    this.listener = listener;
  }

  /** Fails with a message that is fit to show to the user. */
  public static HttpServer start(
      HttpSettings settings, Backend backend, PrometheusMeterRegistry registry) throws IOException {
    Pipeline pipeline = new Pipeline(settings, backend, registry);
    EventLoopGroup threads =
        new MultiThreadIoEventLoopGroup(
            settings.limits().threads(),
            new DefaultThreadFactory("http", true),
            NioIoHandler.newFactory());
    ChannelFuture bound =
        new ServerBootstrap()
            .group(threads)
            .channel(NioServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childOption(ChannelOption.TCP_NODELAY, true)
            .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
            .childHandler(pipeline)
            .bind(settings.address())
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      threads.shutdownGracefully(0, 1, TimeUnit.SECONDS);
      InetSocketAddress address = settings.address();
      throw new IOException(
          "Cannot listen on %s:%d: %s."
              .formatted(address.getHostString(), address.getPort(), bound.cause().getMessage()));
    }
    return new HttpServer(threads, bound.channel());
  }

  public int port() {
    return ((InetSocketAddress) listener.localAddress()).getPort();
  }

  /** The replies that its threads have already been given are written first. */
  @Override
  public void close() {
    listener.close().awaitUninterruptibly();
    threads.forEach(thread -> thread.submit(() -> {}).awaitUninterruptibly());
    threads.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  /** Sets up each new channel. */
  static final class Pipeline extends ChannelInitializer<Channel> {
    private final AtomicInteger connections = new AtomicInteger();
    private final HttpLimits limits;
    private final MemoryBudget budget;
    private final Router router;
    private final SslContext tls;

    Pipeline(HttpSettings settings, Backend backend, PrometheusMeterRegistry registry)
        throws IOException {
      limits = settings.limits();
      budget = new MemoryBudget(limits.memoryBytes());
      router = new Router(settings, backend, new HttpMetrics(registry, budget, connections::get));
      tls = settings.tls().isPresent() ? load(settings.tls().get()) : null;
    }

    @Override
    protected void initChannel(Channel channel) {
      channel.closeFuture().addListener(_ -> connections.decrementAndGet());
      if (connections.incrementAndGet() > limits.connections()) {
        channel.close();
        return;
      }
      if (tls != null) {
        channel.pipeline().addLast(tls.newHandler(channel.alloc()));
      }
      channel.pipeline().addLast(new HttpRequestDecoder(DECODING), new HttpResponseEncoder());
      channel.pipeline().addLast(new Connection(router, budget, limits));
    }

    private static SslContext load(HttpSettings.Tls files) throws IOException {
      try {
        return SslContextBuilder.forServer(files.certificates().toFile(), files.key().toFile())
            .protocols("TLSv1.3", "TLSv1.2")
            .build();
      } catch (IllegalArgumentException e) {
        throw new IOException(
            "%s must be a PEM certificate, and %s its PKCS #8 key with no password."
                .formatted(files.certificates(), files.key()),
            e);
      }
    }
  }
}
