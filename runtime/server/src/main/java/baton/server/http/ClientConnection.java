package baton.server.http;

import baton.server.http.exchange.AccessLevel;
import baton.server.http.exchange.HttpExchange;
import baton.server.http.exchange.HttpRoute;
import baton.server.http.exchange.MemoryBudget;
import baton.server.http.exchange.Refusal;
import baton.server.http.exchange.Response;
import baton.server.http.exchange.ResponseWriter;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpRequest;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a connection has in either version of HTTP: its right to make requests, its deadlines, and
 * its account in the {@link ConnectionTable} of the memory that it holds for its client.
 */
final class ClientConnection implements ConnectionTable.Member {
  static final long IDLE_NANOS = TimeUnit.MINUTES.toNanos(10);

  /** Beyond the timeout, a client must keep up 250 KB a second. */
  static final long NANOS_PER_BYTE = 4_000;

  static final Refusal TOO_SLOW = new Refusal(Refusal.Kind.TOO_SLOW, "the request came too slowly");

  private static final Logger LOG = LoggerFactory.getLogger(ClientConnection.class);

  /** Bounds what a client with no token can leave unread in the kernel's buffers. */
  private static final int MAX_ANONYMOUS_REQUESTS = 16;

  /** About what the objects around a response take until it has left. */
  private static final int RESPONSE_OVERHEAD_BYTES = 512;

  private static final AtomicLong NUMBERS = new AtomicLong();

  /** What all connections of a server share. */
  record Shared(
      HttpRouter router,
      MemoryBudget budget,
      ConnectionTable table,
      Executor parsers,
      HttpLimits limits,
      boolean allowsH2cUpgrade) {}

  /** The handler of one version of HTTP. It is called only on the connection's thread. */
  interface Protocol {
    /** Enforces the deadlines. */
    void watch(long nowNanos);

    /** Frees the memory that it holds for its client, by closing if need be. */
    void shed();
  }

  final Channel channel;
  final HttpLimits limits;

  private final long number = NUMBERS.incrementAndGet();
  private final Shared shared;
  private final MeteredTls tls;
  private Protocol protocol;
  private boolean isAuthorized;
  private int anonymousRequests;
  private long reportedBytes;
  private boolean hasProgressed;
  private volatile long progressNanos;
  private volatile boolean awaitsWorker;

  /** {@code tls} is null for plain HTTP. */
  ClientConnection(Shared shared, Channel channel, MeteredTls tls, long acceptedNanos) {
    progressNanos = acceptedNanos;
    this.tls = tls;
    this.shared = shared;
    this.channel = channel;
    limits = shared.limits();
  }

  /** Hands the connection to its first protocol, or to the next. */
  void speak(Protocol next) {
    if (protocol == null) {
      long period = watchPeriodNanos();
      Future<?> watch =
          channel
              .eventLoop()
              .scheduleWithFixedDelay(
                  () -> protocol.watch(System.nanoTime()), period, period, TimeUnit.NANOSECONDS);
      channel.closeFuture().addListener(_ -> watch.cancel(false));
    }
    protocol = next;
  }

  long watchPeriodNanos() {
    return limits.timeout().toNanos() / 10;
  }

  /** With TLS, the handshake has chosen the protocol. */
  boolean mayBeUpgraded() {
    return tls == null && shared.allowsH2cUpgrade();
  }

  HttpExchange newExchange(HttpRequest head, ResponseWriter writer) {
    return new HttpExchange(
        head,
        number,
        channel.eventLoop(),
        shared.parsers(),
        shared.budget(),
        shared.table(),
        writer);
  }

  /** Counts a request, and returns whether the client may send another after it. */
  boolean countRequest() {
    return (isAuthorized || ++anonymousRequests < MAX_ANONYMOUS_REQUESTS)
        && !shared.router().isDraining();
  }

  /** How many requests count towards the bound of a client with no token. */
  int anonymousRequests() {
    return isAuthorized ? 0 : anonymousRequests;
  }

  /** The client has shown that it read what was sent for that many of them. */
  void discountRequests(int count) {
    anonymousRequests -= count;
  }

  HttpRoute admit(HttpExchange exchange) {
    HttpRoute route =
        shared.router().admit(exchange, channel.remoteAddress(), channel.localAddress());
    if (!isAuthorized && route.accessLevel() != AccessLevel.ANYONE) {
      isAuthorized = true;
      shared.table().authorize(this);
      reportedBytes = 0;
    }
    return route;
  }

  void timeOutIfLate(HttpExchange exchange, long nowNanos) {
    if (nowNanos - exchange.arrivedNanos() > limits.answerTimeout().toNanos()) {
      exchange.onTimeout.run();
    }
  }

  static long memoryOf(HttpExchange answered) {
    return answered.head.uri().length() + memoryOf(answered.response());
  }

  static long memoryOf(Response response) {
    return RESPONSE_OVERHEAD_BYTES + (long) response.length();
  }

  void progressed() {
    hasProgressed = true;
    progressNanos = System.nanoTime();
  }

  /** All that the connection holds, if its protocol holds that much. */
  long heldBytes(long protocolBytes) {
    return protocolBytes + (tls == null ? 0 : tls.heldBytes());
  }

  /** A small call that arrives in one read, and is answered in one write, never takes the lock. */
  void report(long protocolBytes, boolean isAwaitingWorker) {
    awaitsWorker = isAwaitingWorker;
    long bytes = heldBytes(protocolBytes);
    boolean isNews = bytes != reportedBytes || (bytes > 0 && hasProgressed);
    boolean movesToTheBack = hasProgressed;
    reportedBytes = bytes;
    hasProgressed = false;
    if (isNews) {
      shared.table().hold(this, bytes, movesToTheBack);
    }
  }

  @Override
  public long progressNanos() {
    return progressNanos;
  }

  @Override
  public boolean awaitsWorker() {
    return awaitsWorker;
  }

  @Override
  public void shed() {
    if (channel.eventLoop().inEventLoop()) {
      reportedBytes = 0;
      shared.table().noteShed(this);
      protocol.shed();
    } else {
      channel.eventLoop().execute(this::shed);
    }
  }

  /** Passes over TLS, which would wait for the client to read its last message. */
  @Override
  public void close() {
    ChannelHandlerContext first = channel.pipeline().firstContext();
    var _ = first == null ? channel.close() : first.close();
  }

  static void logDrop(Throwable cause) {
    if (cause instanceof Error) {
      LOG.error("Dropped an HTTP connection.", cause);
    } else {
      // Only the class, since the message of a failed handshake quotes what the client sent.
      LOG.debug("Dropped an HTTP connection after a {}.", cause.getClass().getName());
    }
  }
}
