package baton.server.http;

import baton.server.http.backend.Backend;
import baton.server.http.calls.HttpMetrics;
import baton.server.http.exchange.MemoryBudget;
import baton.server.tls.Credentials;
import baton.server.tls.HandshakeGate;
import baton.server.tls.TlsFiles;
import baton.server.tls.WatchedCredentials;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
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
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Listens for clients, and gives each a {@link ClientConnection}. */
public final class HttpServer implements AutoCloseable {
  private final EventLoopGroup acceptor;
  private final EventLoopGroup threads;
  private final ExecutorService parsers;
  private final HttpRouter router;
  private final Channel listener;

  private HttpServer(
      EventLoopGroup acceptor,
      EventLoopGroup threads,
      ExecutorService parsers,
      HttpRouter router,
      Channel listener) {
    this.router = router;
    this.acceptor = acceptor;
    this.parsers = parsers;
    this.threads = threads;
    this.listener = listener;
  }

  /** Fails with a message that is fit to show to the user. */
  public static HttpServer start(
      HttpSettings settings, Backend backend, PrometheusMeterRegistry registry) throws IOException {
    // Its queue is bounded by the memory budget, to which each waiting body is charged.
    ExecutorService parsers =
        Executors.newFixedThreadPool(
            settings.limits().threads(), new DefaultThreadFactory("http-parser", true));
    Pipeline pipeline = new Pipeline(settings, backend, registry, parsers);
    // On a busy thread, a new client would wait a whole turn for every 16 that connected before it.
    EventLoopGroup acceptor = eventLoops(1, "accept-http");
    EventLoopGroup threads = eventLoops(settings.limits().threads(), "http");
    ChannelFuture bound =
        new ServerBootstrap()
            .group(acceptor, threads)
            .channel(NioServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childOption(ChannelOption.TCP_NODELAY, true)
            .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
            .handler(new AcceptTimes())
            .childHandler(pipeline)
            .bind(settings.address())
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      acceptor.shutdownGracefully(0, 1, TimeUnit.SECONDS);
      threads.shutdownGracefully(0, 1, TimeUnit.SECONDS);
      InetSocketAddress address = settings.address();
      throw new IOException(
          "Cannot listen on %s:%d: %s."
              .formatted(address.getHostString(), address.getPort(), bound.cause().getMessage()));
    }
    return new HttpServer(acceptor, threads, parsers, pipeline.shared.router(), bound.channel());
  }

  private static EventLoopGroup eventLoops(int count, String name) {
    return new MultiThreadIoEventLoopGroup(
        count, new DefaultThreadFactory(name, true), NioIoHandler.newFactory());
  }

  public int port() {
    return ((InetSocketAddress) listener.localAddress()).getPort();
  }

  /** The replies that its threads have already been given are written first. */
  @Override
  public void close() {
    listener.close().awaitUninterruptibly();
    acceptor.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    router.close();
    // In HTTP/2 a reply's task leaves its flush to another, so the queues are emptied twice.
    for (int pass = 0; pass < 2; pass++) {
      threads.forEach(thread -> thread.submit(() -> {}).awaitUninterruptibly());
    }
    threads.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    parsers.shutdown();
  }

  /** Sets up each new channel. */
  static final class Pipeline extends ChannelInitializer<Channel> {
    private final ClientConnection.Shared shared;
    private final Supplier<SslContext> tls;

    Pipeline(
        HttpSettings settings, Backend backend, PrometheusMeterRegistry registry, Executor parsers)
        throws IOException {
      MemoryBudget budget =
          new MemoryBudget(settings.limits().memoryBytes(), settings.limits().largestMemoryBytes());
      ConnectionTable table = new ConnectionTable(settings.limits());
      HttpRouter router =
          new HttpRouter(settings, backend, budget, new HttpMetrics(registry, budget));
      shared =
          new ClientConnection.Shared(
              router, budget, table, parsers, settings.limits(), settings.allowsH2cUpgrade());
      tls = settings.tls().isPresent() ? load(settings.tls().get()) : null;
      WatchedCredentials.addMetricsTo(registry);
      Gauge.builder("baton.http.connections", table::size)
          .description("Open HTTP connections")
          .register(registry);
      Gauge.builder("baton.http.buffered", table::heldBytes)
          .baseUnit("bytes")
          .description("Memory that waits for clients to send the rest of a request, or to read")
          .register(registry);
      FunctionCounter.builder("baton.http.evictions", table, ConnectionTable::evictionCount)
          .description("Connections closed, or uploads refused, to make room for others")
          .register(registry);
    }

    @Override
    protected void initChannel(Channel channel) {
      MeteredTls encryption =
          tls == null ? null : new MeteredTls(tls.get().newEngine(channel.alloc()));
      ClientConnection connection =
          new ClientConnection(shared, channel, encryption, AcceptTimes.nanosOf(channel));
      if (!shared.table().add(connection)) {
        channel.close();
        return;
      }
      channel.closeFuture().addListener(_ -> shared.table().remove(connection));
      if (encryption != null) {
        HandshakeGate.addWith(encryption, channel);
      }
      HttpConnection http = new HttpConnection(connection);
      channel.pipeline().addLast(http.decoder(), new HttpResponseEncoder(), http);
    }

    private static Supplier<SslContext> load(HttpSettings.Tls files) throws IOException {
      return WatchedCredentials.load(
              new TlsFiles(files.certificates(), files.key(), Optional.empty()))
          .follow(Pipeline::contextOf);
    }

    private static SslContext contextOf(Credentials own) throws IOException {
      return SslContextBuilder.forServer(own.key(), own.chain())
          .protocols("TLSv1.3", "TLSv1.2")
          .applicationProtocolConfig(
              new ApplicationProtocolConfig(
                  ApplicationProtocolConfig.Protocol.ALPN,
                  ApplicationProtocolConfig.SelectorFailureBehavior.NO_ADVERTISE,
                  ApplicationProtocolConfig.SelectedListenerFailureBehavior.ACCEPT,
                  ApplicationProtocolNames.HTTP_2,
                  ApplicationProtocolNames.HTTP_1_1))
          .build();
    }
  }
}
