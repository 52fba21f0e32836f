package baton.server.http;

import baton.server.http.exchange.Exchange;
import baton.server.http.exchange.MemoryBudget;
import baton.server.http.exchange.Refusal;
import io.netty.buffer.Unpooled;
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
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One client's connection. Pipelined requests run side by side, and are answered in order. It stops
 * reading from a client that is far ahead, and hangs up on one that is too slow.
 */
final class Connection extends SimpleChannelInboundHandler<HttpObject> {
  private static final Logger LOG = LoggerFactory.getLogger(Connection.class);
  private static final int MAX_PIPELINED = 128;
  private static final long IDLE_NANOS = TimeUnit.MINUTES.toNanos(10);

  /** Beyond the patience, a client must keep up 250 KB a second. */
  private static final long NANOS_PER_BYTE = 4_000;

  private final Router router;
  private final MemoryBudget budget;
  private final HttpLimits limits;
  private final ArrayDeque<Exchange> unanswered = new ArrayDeque<>();
  private ChannelHandlerContext context;
  private Future<?> watch;

  /** The request whose body is arriving, or null. */
  private Exchange arriving;

  private boolean isBetweenRequests = true;
  private boolean hasJustDecoded;
  private boolean takesRequests = true;
  private boolean isClientDone;
  private boolean isFinished;
  private int unsentResponses;

  /** When to give up on the client, if we are waiting for it to send or to read. */
  private long readDeadlineNanos;

  private long writeDeadlineNanos;

  Connection(Router router, MemoryBudget budget, HttpLimits limits) {
    this.router = router;
    this.budget = budget;
    this.limits = limits;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext added) {
    context = added;
    readDeadlineNanos = System.nanoTime() + IDLE_NANOS;
    long period = limits.patience().toNanos() / 10;
    watch =
        added.executor().scheduleWithFixedDelay(this::watch, period, period, TimeUnit.NANOSECONDS);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext ignored, HttpObject part) {
    hasJustDecoded = true;
    if (part instanceof HttpRequest head && takesRequests) {
      arriving = new Exchange(head, context.executor(), budget, _ -> writeResponses());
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
    takesRequests = HttpUtil.isKeepAlive(arriving.head);
    arriving.begin(router::admit);
    if (!HttpUtil.is100ContinueExpected(arriving.head)) {
      return;
    }
    if (arriving.response() != null) {
      abandonArriving(null); // Nobody can tell whether its body will follow.
    } else if (unanswered.size() == 1) {
      var goOn = new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE);
      context.writeAndFlush(goOn);
    }
  }

  private void receive(HttpContent content) {
    Exchange exchange = arriving;
    if (exchange.response() == null) {
      readDeadlineNanos += NANOS_PER_BYTE * content.content().readableBytes();
    }
    exchange.append(content.content());
    if (content instanceof LastHttpContent) {
      arriving = null;
      isBetweenRequests = true;
      readDeadlineNanos = System.nanoTime() + IDLE_NANOS;
      exchange.run();
      writeResponses();
    }
  }

  /** After a broken request, there is no telling where the next one starts. */
  private void abandonArriving(Refusal refusal) {
    Exchange exchange = arriving;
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
  }

  private void awaitRestOfRequest() {
    isBetweenRequests = false;
    readDeadlineNanos = System.nanoTime() + limits.patience().toNanos();
  }

  private void writeResponses() {
    boolean wrote = false;
    while (!unanswered.isEmpty() && unanswered.peek().response() != null) {
      write(unanswered.remove());
      wrote = true;
    }
    if (wrote) {
      context.flush();
    }
    if (!takesRequests && arriving == null && unanswered.isEmpty() && !isFinished) {
      finish();
    }
    throttle();
  }

  private void write(Exchange exchange) {
    int length = exchange.response().length();
    boolean isHead = HttpMethod.HEAD.equals(exchange.head.method());
    FullHttpResponse response = exchange.response().toNetty(!isHead);
    boolean keepsAlive = takesRequests || !unanswered.isEmpty();
    HttpUtil.setKeepAlive(response.headers(), exchange.head.protocolVersion(), keepsAlive);
    if (unsentResponses++ == 0) {
      writeDeadlineNanos = System.nanoTime() + limits.patience().toNanos();
    }
    writeDeadlineNanos += NANOS_PER_BYTE * length;
    budget.take(length);
    context
        .write(response)
        .addListener(
            _ -> {
              unsentResponses--;
              budget.giveBack(length);
            });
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

  private void throttle() {
    // A finished connection is never writable, but must read on to see its client close.
    boolean wantsMore =
        isFinished || (unanswered.size() < MAX_PIPELINED && context.channel().isWritable());
    if (wantsMore && !context.channel().config().isAutoRead() && !isBetweenRequests) {
      awaitRestOfRequest(); // The wait was of our own making.
    }
    context.channel().config().setAutoRead(wantsMore);
  }

  private void watch() {
    long now = System.nanoTime();
    for (Exchange exchange : List.copyOf(unanswered)) {
      if (now - exchange.arrivedNanos() > limits.answerTimeout().toNanos()) {
        exchange.onTimeout.run();
      }
    }
    boolean isReadLate = now - readDeadlineNanos > 0 && context.channel().config().isAutoRead();
    if (unsentResponses > 0 && now - writeDeadlineNanos > 0) {
      context.close();
    } else if (isReadLate && arriving != null) {
      abandonArriving(new Refusal(Refusal.Kind.TOO_SLOW, "the request came too slowly"));
    } else if (isReadLate && unanswered.isEmpty() && unsentResponses == 0) {
      context.close();
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext ignored) {
    throttle();
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext ignored, Object event) {
    if (event instanceof ChannelInputShutdownEvent) {
      isClientDone = true;
      isFinished = false;
      abandonArriving(Refusal.malformed("the request was cut short"));
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext ignored) {
    watch.cancel(false);
    List<Exchange> orphans = List.copyOf(unanswered);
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
