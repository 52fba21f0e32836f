package baton.server.http;

import baton.server.http.exchange.AccessLevel;
import baton.server.http.exchange.HttpExchange;
import baton.server.http.exchange.HttpRoute;
import baton.server.http.exchange.MemoryBudget;
import baton.server.http.exchange.Refusal;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One client's connection. Pipelined requests run side by side, and are answered in order. It stops
 * reading from a client that is far ahead, and hangs up on one that is too slow. It tells the
 * {@link ConnectionTable} how much memory it holds for its client.
 */
final class HttpConnection extends SimpleChannelInboundHandler<HttpObject>
    implements ConnectionTable.Member {
  private static final Logger LOG = LoggerFactory.getLogger(HttpConnection.class);
  private static final int MAX_PIPELINED = 128;
  private static final long IDLE_NANOS = TimeUnit.MINUTES.toNanos(10);

  /** Beyond the timeout, a client must keep up 250 KB a second. */
  private static final long NANOS_PER_BYTE = 4_000;

  /** Bounds what a client with no token can leave unread in the kernel's buffers. */
  private static final int MAX_ANONYMOUS_REQUESTS = 16;

  /** About what the objects around a response take until it has left. */
  private static final int RESPONSE_OVERHEAD_BYTES = 512;

  /** What all connections of a server share. */
  record Shared(
      HttpRouter router,
      MemoryBudget budget,
      ConnectionTable table,
      Executor parsers,
      HttpLimits limits) {}

  private static final AtomicLong NUMBERS = new AtomicLong();

  private final long number = NUMBERS.incrementAndGet();
  private final Shared shared;
  private final Channel channel;
  private final MeteredTls tls;
  private final RequestDecoder decoder = new RequestDecoder(this::demand);
  private final HttpLimits limits;
  private final ArrayDeque<HttpExchange> unanswered = new ArrayDeque<>();
  private ChannelHandlerContext context;
  private Future<?> watch;

  /** The request whose body is arriving, or null. */
  private HttpExchange arriving;

  private boolean isBetweenRequests = true;
  private boolean hasJustDecoded;
  private boolean takesRequests = true;
  private boolean isClientDone;
  private boolean isFinished;
  private boolean isAuthorized;
  private boolean isWriting;
  private boolean isStreaming;
  private int anonymousRequests;
  private int unsentResponses;

  /** The responses that have been made and have not left, in whatever place of the pipeline. */
  private long responseBytes;

  private long reportedBytes;
  private boolean hasProgressed;
  private volatile long progressNanos;
  private volatile boolean awaitsWorker;

  /** When to give up on the client, if we are waiting for it to send or to read. */
  private long readDeadlineNanos;

  private long writeDeadlineNanos;

  /** {@code tls} is null for plain HTTP. */
  HttpConnection(Shared shared, Channel channel, MeteredTls tls, long acceptedNanos) {
    progressNanos = acceptedNanos;
    this.tls = tls;
    this.shared = shared;
    this.channel = channel;
    limits = shared.limits();
  }

  /** It goes before this handler in the channel's pipeline. */
  RequestDecoder decoder() {
    return decoder;
  }

  private RequestDecoder.Demand demand() {
    if (arriving != null) {
      return RequestDecoder.Demand.MORE;
    } else if (!takesRequests) {
      return RequestDecoder.Demand.DISCARD; // It reads on only to see its client close.
    }
    return unanswered.size() < MAX_PIPELINED && channel.isWritable()
        ? RequestDecoder.Demand.MORE
        : RequestDecoder.Demand.WAIT;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext added) {
    context = added;
    readDeadlineNanos = System.nanoTime() + IDLE_NANOS;
    long period = watchPeriodNanos();
    watch =
        added.executor().scheduleWithFixedDelay(this::watch, period, period, TimeUnit.NANOSECONDS);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext ignored, HttpObject part) {
    hasJustDecoded = true;
    if (part instanceof HttpRequest head && takesRequests) {
      arriving =
          new HttpExchange(
              head, number, context.executor(), shared.parsers(), shared.budget(), this::responded);
      unanswered.add(arriving);
      awaitRestOfRequest();
    }
    if (arriving == null) {
      return;
    }
    if (part.decoderResult().isFailure()) {
      boolean isLong = part.decoderResult().cause() instanceof TooLongFrameException;
      abandonArriving(
          isLong
              ? new Refusal(Refusal.Kind.TOO_LARGE, "the path or the headers are too long")
              : Refusal.malformed("this is not HTTP"));
    } else if (part instanceof HttpContent content) {
      receive(content);
    } else {
      begin();
    }
  }

  private void begin() {
    takesRequests = HttpUtil.isKeepAlive(arriving.head) && !shared.router().isDraining();
    takesRequests &= isAuthorized || ++anonymousRequests < MAX_ANONYMOUS_REQUESTS;
    boolean expectsContinue = HttpUtil.is100ContinueExpected(arriving.head);
    arriving.begin(this::admit);
    if (!expectsContinue) {
      return;
    }
    if (arriving.response() != null) {
      abandonArriving(null); // Nobody can tell whether its body will follow.
    } else if (unanswered.size() == 1) {
      var goOn = new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE);
      context.writeAndFlush(goOn);
    }
  }

  private HttpRoute admit(HttpExchange exchange) {
    HttpRoute route = shared.router().admit(exchange, channel.remoteAddress());
    if (!isAuthorized && route.accessLevel() != AccessLevel.ANYONE) {
      isAuthorized = true;
      shared.table().authorize(this);
      reportedBytes = 0;
    }
    return route;
  }

  private void receive(HttpContent content) {
    HttpExchange exchange = arriving;
    if (exchange.response() == null) {
      readDeadlineNanos += NANOS_PER_BYTE * content.content().readableBytes();
    }
    exchange.append(content.content());
    if (content instanceof LastHttpContent) {
      arriving = null;
      isBetweenRequests = true;
      readDeadlineNanos = System.nanoTime() + IDLE_NANOS;
      progressed();
      exchange.run();
      writeResponses();
    }
  }

  /** After a broken request, there is no telling where the next one starts. */
  private void abandonArriving(Refusal refusal) {
    HttpExchange exchange = arriving;
    arriving = null;
    takesRequests = false;
    if (exchange != null && exchange.response() == null) {
      exchange.refuse(refusal);
    }
    writeResponses();
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext ignored) {
    if (!hasJustDecoded && isBetweenRequests) {
      awaitRestOfRequest(); // Bytes came, but not yet all of a request's headers.
    }
    hasJustDecoded = false;
    report();
  }

  private void awaitRestOfRequest() {
    isBetweenRequests = false;
    readDeadlineNanos = System.nanoTime() + limits.timeout().toNanos();
  }

  private void responded(HttpExchange exchange) {
    responseBytes += memoryOf(exchange);
    writeResponses();
  }

  private static long memoryOf(HttpExchange answered) {
    return RESPONSE_OVERHEAD_BYTES
        + answered.head.uri().length()
        + (long) answered.response().length();
  }

  private void writeResponses() {
    isWriting = true;
    boolean wrote = false;
    while (!isStreaming && !unanswered.isEmpty() && unanswered.peek().response() != null) {
      write(unanswered.remove());
      wrote = true;
    }
    if (wrote) {
      context.flush();
    }
    if (!takesRequests && arriving == null && unanswered.isEmpty() && !isFinished && !isStreaming) {
      finish();
    }
    isWriting = false;
    decoder.resumeIfWanted();
    report();
  }

  private void write(HttpExchange exchange) {
    if (exchange.response().streamer() != null) {
      isStreaming = true;
      takesRequests = false;
      responseBytes -= memoryOf(exchange);
      ChunkedBody.begin(exchange, channel, limits.timeout(), this::close);
      closeIfStreamIsUnwanted();
      return;
    }
    int length = exchange.response().length();
    boolean isHead = HttpMethod.HEAD.equals(exchange.head.method());
    FullHttpResponse response = exchange.response().toNetty(!isHead);
    boolean keepsAlive = takesRequests || !unanswered.isEmpty();
    HttpUtil.setKeepAlive(response.headers(), exchange.head.protocolVersion(), keepsAlive);
    if (unsentResponses++ == 0) {
      writeDeadlineNanos = System.nanoTime() + limits.timeout().toNanos();
    }
    writeDeadlineNanos += NANOS_PER_BYTE * length;
    long memoryBytes = memoryOf(exchange);
    context
        .write(response)
        .addListener(
            _ -> {
              unsentResponses--;
              responseBytes -= memoryBytes;
              progressed();
              if (!isWriting) {
                report();
              }
            });
  }

  /** A quiet stream has no write that would fail, so the end of the client's input must end it. */
  private void closeIfStreamIsUnwanted() {
    if (isStreaming && isClientDone) {
      close();
    }
  }

  /** Closing with input unread would reset the connection, and might lose the last response. */
  private void finish() {
    isFinished = true;
    awaitRestOfRequest();
    context
        .writeAndFlush(Unpooled.EMPTY_BUFFER)
        .addListener(
            _ -> {
              if (!isClientDone && context.channel() instanceof DuplexChannel socket) {
                socket.shutdownOutput();
              } else {
                context.close();
              }
            });
  }

  private void progressed() {
    hasProgressed = true;
    progressNanos = System.nanoTime();
  }

  private long heldBytes() {
    return decoder.heldBytes()
        + (arriving == null ? 0 : arriving.body().length)
        + responseBytes
        + (tls == null ? 0 : tls.heldBytes());
  }

  /** A small call that arrives in one read, and is answered in one write, never takes the lock. */
  private void report() {
    awaitsWorker = isStreaming || (!unanswered.isEmpty() && unanswered.peek() != arriving);
    long bytes = heldBytes();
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
    if (!channel.eventLoop().inEventLoop()) {
      channel.eventLoop().execute(this::shed);
    } else if (arriving != null && arriving.body().length > 0 && responseBytes == 0) {
      reportedBytes = 0;
      arriving.refuse(Refusal.unavailable("this worker is overloaded"));
    } else if (heldBytes() > 0) {
      close();
    }
  }

  /** Passes over TLS, which would wait for the client to read its last message. */
  @Override
  public void close() {
    ChannelHandlerContext first = channel.pipeline().firstContext();
    var _ = first == null ? channel.close() : first.close();
  }

  private long watchPeriodNanos() {
    return limits.timeout().toNanos() / 10;
  }

  private void watch() {
    long now = System.nanoTime();
    for (HttpExchange exchange : List.copyOf(unanswered)) {
      if (now - exchange.arrivedNanos() > limits.answerTimeout().toNanos()) {
        exchange.onTimeout.run();
      }
    }
    if (decoder.isPaused()) {
      readDeadlineNanos += watchPeriodNanos(); // The wait is of our own making.
    }
    boolean isReadLate = now - readDeadlineNanos > 0 && !decoder.isPaused() && !isStreaming;
    if (unsentResponses > 0 && now - writeDeadlineNanos > 0) {
      close();
    } else if (isReadLate && arriving != null) {
      abandonArriving(new Refusal(Refusal.Kind.TOO_SLOW, "the request came too slowly"));
    } else if (isReadLate && unanswered.isEmpty() && unsentResponses == 0) {
      context.close();
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext ignored) {
    decoder.resumeIfWanted();
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext ignored, Object event) {
    if (event instanceof ChannelInputShutdownEvent) {
      isClientDone = true;
      isFinished = false;
      abandonArriving(Refusal.malformed("the request was cut short"));
      closeIfStreamIsUnwanted();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext ignored) {
    watch.cancel(false);
    List<HttpExchange> orphans = List.copyOf(unanswered);
    unanswered.clear();
    orphans.forEach(exchange -> exchange.refuse(Refusal.unavailable("the connection closed")));
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext ignored, Throwable cause) {
    if (cause instanceof Error) {
      LOG.error("Dropped an HTTP connection.", cause);
    } else {
      // Only the class, since the message of a failed handshake quotes what the client sent.
      LOG.debug("Dropped an HTTP connection after a {}.", cause.getClass().getName());
    }
    context.close();
  }
}
