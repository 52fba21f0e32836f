package baton.server.http;

import static baton.server.http.ClientConnection.NANOS_PER_BYTE;

import baton.server.http.exchange.AccessLevel;
import baton.server.http.exchange.HttpExchange;
import baton.server.http.exchange.HttpRoute;
import baton.server.http.exchange.Refusal;
import baton.server.http.exchange.Response;
import baton.server.http.exchange.ResponseWriter;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Connection;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2EventAdapter;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.codec.http2.Http2Stream;
import java.nio.channels.ClosedChannelException;
import java.security.SecureRandom;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.RejectedExecutionException;
import java.util.stream.Stream;

/**
 * HTTP/2 on one connection. Each stream is one {@link HttpExchange}, under the limits and deadlines
 * that it has in HTTP/1.1. Responses that are ready together leave in one write, which is what
 * makes single calls cheap.
 */
final class MultiplexedConnection extends Http2EventAdapter implements ClientConnection.Protocol {
  /** About what the objects of a stream and of its exchange take. */
  private static final int STREAM_OVERHEAD_BYTES = 1 << 10;

  private static final int REQUESTS_FOR_A_PING = 4;
  private static final SecureRandom RANDOM = new SecureRandom();

  private final ClientConnection client;
  private final long timeoutNanos;
  private final MeteredHttp2 http2 = MeteredHttp2.of(this, this::readEnded);
  private final Map<Integer, RequestStream> streams = new HashMap<>();
  private ChannelHandlerContext context;
  private boolean hasWidenedWindow;
  private boolean isFlushDue;
  private boolean hasJustDecoded;

  /**
   * Whether the client should send no more. It is told so only when it does, or has no stream left,
   * since Java 17's client gives up every open request at a GOAWAY.
   */
  private boolean isEnding;

  /** How many anonymous requests came before the ping that is unanswered, or zero. */
  private int pingedRequests;

  private long pingPayload;

  /** The last time at which no frame was unfinished, or one was finished. */
  private long wholeFramesNanos = System.nanoTime();

  /** The sum of what the streams hold for the client, and how many hold nothing and await us. */
  private long streamBytes;

  private int runningCount;
  private int unsentResponses;
  private long writeDeadlineNanos;

  /** All bodies share one wire, so the bytes of each give more time to the others too. */
  private long earnedNanos;

  MultiplexedConnection(ClientConnection client) {
    this.client = client;
    timeoutNanos = client.limits.timeout().toNanos();
    http2.connection().addListener(this);
  }

  MeteredHttp2 handler() {
    return http2;
  }

  /** Call it once the handler is in the pipeline. */
  void takeOver() {
    context = client.channel.pipeline().context(http2);
    client.speak(this);
  }

  /**
   * Makes a stream of the request that asked for the upgrade, and returns what writes its response.
   */
  ResponseWriter adopt(HttpExchange exchange) {
    RequestStream stream = new RequestStream(Http2CodecUtil.HTTP_UPGRADE_STREAM_ID);
    stream.exchange = exchange;
    stream.isArriving = false;
    streams.put(stream.id, stream);
    stream.recount();
    return stream;
  }

  @Override
  public void onSettingsRead(ChannelHandlerContext ignored, Http2Settings settings)
      throws Http2Exception {
    frameEnded();
    if (!hasWidenedWindow) {
      hasWidenedWindow = true;
      Http2Connection connection = http2.connection();
      connection
          .local()
          .flowController()
          .incrementWindowSize(connection.connectionStream(), MeteredHttp2.WINDOW_BYTES);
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
    frameEnded();
    RequestStream stream = streams.get(id);
    if (stream == null) {
      stream = new RequestStream(id);
      streams.put(id, stream);
      if (isEnding) {
        goAway();
      }
      askForProofOfReading();
      isEnding |= !client.countRequest();
      stream.begin(headers);
    }
    stream.receive(Unpooled.EMPTY_BUFFER, isLast);
  }

  @Override
  public int onDataRead(
      ChannelHandlerContext ignored, int id, ByteBuf data, int padding, boolean isLast) {
    frameEnded();
    int consumedBytes = data.readableBytes() + padding;
    if (streams.get(id) instanceof RequestStream stream) {
      stream.receive(data, isLast);
    }
    return consumedBytes;
  }

  @Override
  public void onPingRead(ChannelHandlerContext ignored, long data) {
    frameEnded();
  }

  @Override
  public void onWindowUpdateRead(ChannelHandlerContext ignored, int id, int increment) {
    frameEnded();
  }

  @Override
  public void onRstStreamRead(ChannelHandlerContext ignored, int id, long errorCode) {
    frameEnded();
  }

  /** Netty also calls this for each stream of a connection that has closed. */
  @Override
  public void onStreamClosed(Http2Stream closed) {
    if (streams.remove(closed.id()) instanceof RequestStream stream) {
      stream.isOpen = false;
      stream.recount();
      if (stream.exchange.response() == null) {
        stream.exchange.refuse(Refusal.unavailable("the stream closed"));
      }
      if (isEnding && streams.isEmpty()) {
        runLater(this::goAway);
      }
    }
  }

  /**
   * A client that echoes a random ping has read all that came before it, and so may go on without a
   * token. To end its connection instead would fail some requests of Java 17's client.
   */
  private void askForProofOfReading() {
    if (pingedRequests == 0
        && unsentResponses == 0
        && client.anonymousRequests() >= REQUESTS_FOR_A_PING) {
      pingedRequests = client.anonymousRequests();
      pingPayload = RANDOM.nextLong();
      http2.encoder().writePing(context, false, pingPayload, context.newPromise());
    }
  }

  @Override
  public void onPingAckRead(ChannelHandlerContext ignored, long payload) {
    frameEnded();
    if (payload == pingPayload) {
      client.discountRequests(pingedRequests);
      pingedRequests = 0;
    }
  }

  private void goAway() {
    int lastId = http2.connection().remote().lastStreamCreated();
    http2.goAway(
        context, lastId, Http2Error.NO_ERROR.code(), Unpooled.EMPTY_BUFFER, context.newPromise());
    flushSoon();
  }

  private void frameEnded() {
    http2.frameEnded();
    hasJustDecoded = true;
  }

  private void readEnded() {
    if (hasJustDecoded) {
      hasJustDecoded = false;
      wholeFramesNanos = System.nanoTime();
    }
    report();
  }

  private void report() {
    client.report(http2.heldBytes() + streamBytes, runningCount > 0);
  }

  /** The task waits behind those that the thread already has, and so behind other replies. */
  private void flushSoon() {
    if (!isFlushDue) {
      isFlushDue = true;
      runLater(this::flush);
    }
  }

  /** Returns false if the server has closed, and this connection with it. */
  private boolean runLater(Runnable task) {
    try {
      context.executor().execute(task);
      return true;
    } catch (RejectedExecutionException e) {
      return false;
    }
  }

  private void flush() {
    isFlushDue = false;
    http2.flush(context);
    report();
  }

  /**
   * Gives up the uploads and all but the oldest response, if that frees most of what it holds. To
   * close would lose every call, and their retries could then fail in the same way for ever.
   */
  @Override
  public void shed() {
    Stream<RequestStream> uploads =
        streams.values().stream()
            .filter(each -> each.isArriving && each.exchange.body().length > 0);
    Stream<RequestStream> laterResponses =
        streams.values().stream()
            .filter(each -> each.responseBytes > 0)
            .sorted(Comparator.comparingInt(each -> each.id))
            .skip(1);
    List<RequestStream> victims = Stream.concat(uploads, laterResponses).toList();
    long freedBytes = victims.stream().mapToLong(each -> each.countedBytes).sum();
    if (2 * freedBytes >= client.heldBytes(http2.heldBytes() + streamBytes)) {
      victims.forEach(RequestStream::shed);
    } else {
      client.close();
    }
  }

  @Override
  public void watch(long now) {
    List.copyOf(streams.values()).forEach(stream -> stream.watch(now));
    if (http2.heldBytes() == 0) {
      wholeFramesNanos = now;
    }
    long maxIdleNanos =
        http2.connection().goAwaySent() ? timeoutNanos : ClientConnection.IDLE_NANOS;
    if ((unsentResponses > 0 && now - writeDeadlineNanos > 0)
        || now - wholeFramesNanos > timeoutNanos) {
      client.close();
    } else if (streams.isEmpty() && now - client.progressNanos() > maxIdleNanos) {
      client.channel.close();
    }
  }

  /** One request and its response. */
  private final class RequestStream implements ResponseWriter {
    final int id;
    HttpExchange exchange;
    boolean isArriving = true;
    volatile boolean isOpen = true;

    /** When the request must have arrived, less the time that the connection has earned. */
    private long readDeadlineNanos = System.nanoTime() + timeoutNanos - earnedNanos;

    private long responseBytes;
    private long countedBytes;
    private boolean isCountedAsRunning;

    RequestStream(int id) {
      this.id = id;
    }

    void begin(Http2Headers headers) {
      exchange = client.newExchange(Http2Heads.blankRequest(), this);
      exchange.begin(_ -> admit(headers));
      if (exchange.response() == null
          && headers.contains(HttpHeaderNames.EXPECT, HttpHeaderValues.CONTINUE, true)) {
        writeHeaders(new DefaultHttp2Headers().status(HttpResponseStatus.CONTINUE.codeAsText()));
      }
    }

    private HttpRoute admit(Http2Headers headers) {
      Http2Heads.copy(headers, exchange.head);
      HttpRoute route = client.admit(exchange);
      if (route.accessLevel() != AccessLevel.ANYONE) {
        exchange.hold(STREAM_OVERHEAD_BYTES);
      }
      return route;
    }

    void receive(ByteBuf data, boolean isLast) {
      if (exchange.response() == null) {
        earnedNanos += NANOS_PER_BYTE * data.readableBytes();
      }
      exchange.append(data, isLast);
      isArriving = !isLast;
      recount();
      if (isLast) {
        client.progressed();
        exchange.run();
      }
    }

    /** Brings the connection's sums up to date. */
    void recount() {
      long requestBytes =
          isArriving && isOpen
              ? STREAM_OVERHEAD_BYTES + exchange.head.uri().length() + (long) exchange.body().length
              : 0;
      streamBytes += requestBytes + responseBytes - countedBytes;
      countedBytes = requestBytes + responseBytes;
      runningCount -= isCountedAsRunning ? 1 : 0;
      isCountedAsRunning = isOpen && countedBytes == 0;
      runningCount += isCountedAsRunning ? 1 : 0;
    }

    void watch(long now) {
      client.timeOutIfLate(exchange, now);
      if (!isArriving || now - (readDeadlineNanos + earnedNanos) <= 0) {
        return;
      }
      if (exchange.response() == null) {
        exchange.refuse(ClientConnection.TOO_SLOW);
      } else {
        reset(Http2Error.NO_ERROR);
      }
    }

    void shed() {
      if (exchange.response() == null && !exchange.hasSentPart()) {
        exchange.refuse(Refusal.unavailable("this worker is overloaded"));
      } else {
        reset(Http2Error.CANCEL);
      }
    }

    @Override
    public void responded(HttpExchange answered) {
      Response response = exchange.response();
      if (response.streamer() != null) {
        writeHeaders(Http2Heads.of(response));
        Runnable hangUp = () -> runLater(() -> reset(Http2Error.CANCEL));
        response
            .streamer()
            .accept(
                new ChunkedBody(
                    this::sendChunk,
                    () -> isOpen && exchange.isStillAdmitted.getAsBoolean(),
                    hangUp,
                    client.limits.timeout()));
      } else if (isOpen) {
        writeWhole(response);
      }
    }

    @Override
    public boolean takesPart(HttpExchange asker) {
      return isOpen && responseBytes == 0;
    }

    @Override
    public void writePart(HttpExchange sender, Response part) {
      if (!exchange.hasSentPart()) {
        writeHeaders(Http2Heads.ofParts(part));
      }
      writeBody(part, ClientConnection.memoryOf(part), /* isLast= */ false);
    }

    private void writeWhole(Response response) {
      if (!exchange.hasSentPart()) {
        writeHeaders(Http2Heads.of(response));
      }
      writeBody(response, ClientConnection.memoryOf(exchange), /* isLast= */ true);
    }

    private void writeBody(Response response, long memoryBytes, boolean isLast) {
      int length = HttpMethod.HEAD.equals(exchange.head.method()) ? 0 : response.length();
      if (unsentResponses++ == 0) {
        writeDeadlineNanos = System.nanoTime() + timeoutNanos;
      }
      writeDeadlineNanos += NANOS_PER_BYTE * length;
      responseBytes += memoryBytes;
      recount();
      ByteBuf body = Unpooled.wrappedBuffer(response.body(), 0, length);
      http2
          .encoder()
          .writeData(context, id, body, 0, isLast, context.newPromise())
          .addListener(_ -> written(memoryBytes));
      flushSoon();
    }

    private void written(long memoryBytes) {
      unsentResponses--;
      responseBytes -= memoryBytes;
      recount();
      client.progressed();
      // A busy connection always has some response unsent, so each that leaves renews the time.
      writeDeadlineNanos = Math.max(writeDeadlineNanos, client.progressNanos() + timeoutNanos);
      flushSoon(); // The table must hear of it even if nothing more is read or written.
    }

    private void writeHeaders(Http2Headers headers) {
      http2.encoder().writeHeaders(context, id, headers, 0, false, context.newPromise());
      flushSoon();
    }

    /** Any thread may call this. */
    private ChannelFuture sendChunk(ByteBuf chunk) {
      ChannelPromise written = context.newPromise();
      boolean isTaken =
          runLater(
              () -> {
                http2.encoder().writeData(context, id, chunk, 0, false, written);
                flushSoon();
              });
      return isTaken ? written : written.setFailure(new ClosedChannelException());
    }

    private void reset(Http2Error reason) {
      if (isOpen) {
        http2.resetStream(context, id, reason.code(), context.newPromise());
        flushSoon();
      }
    }
  }
}
