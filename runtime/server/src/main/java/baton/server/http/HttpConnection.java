package baton.server.http;

import static baton.server.http.ClientConnection.IDLE_NANOS;
import static baton.server.http.ClientConnection.NANOS_PER_BYTE;
import static baton.server.http.ClientConnection.memoryOf;
import static io.netty.handler.codec.http2.Http2CodecUtil.HTTP_UPGRADE_PROTOCOL_NAME;
import static io.netty.handler.codec.http2.Http2CodecUtil.HTTP_UPGRADE_SETTINGS_HEADER;

import baton.server.http.exchange.HttpExchange;
import baton.server.http.exchange.Refusal;
import baton.server.http.exchange.Response;
import baton.server.http.exchange.ResponseWriter;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http2.Http2ServerUpgradeCodec;
import java.util.ArrayDeque;
import java.util.List;

/**
 * HTTP/1.1 on one connection, until its client asks for HTTP/2. Pipelined requests run side by
 * side, and are answered in order. It stops reading from a client that is far ahead, and hangs up
 * on one that is too slow.
 */
final class HttpConnection extends SimpleChannelInboundHandler<HttpObject>
    implements ClientConnection.Protocol, ResponseWriter {
  private static final int MAX_PIPELINED = 128;

  private final ClientConnection client;
  private final Channel channel;
  private final RequestDecoder decoder = new RequestDecoder(this::demand, this::switchAtPreface);
  private final HttpLimits limits;
  private final ArrayDeque<HttpExchange> unanswered = new ArrayDeque<>();
  private ChannelHandlerContext context;

  /** The arriving request's wish for HTTP/2, or null. */
  private FullHttpRequest upgradeRequest;

  /** Null before an upgrade. It then writes the last request's response in HTTP/2. */
  private ResponseWriter upgradedWriter;

  /** The request whose body is arriving, or null. */
  private HttpExchange arriving;

  private boolean isBetweenRequests = true;
  private boolean hasJustDecoded;
  private boolean takesRequests = true;
  private boolean isClientDone;
  private boolean isFinished;
  private boolean isWriting;
  private boolean isStreaming;
  private int unsentResponses;

  /** The responses that have been made and have not left, in whatever place of the pipeline. */
  private long responseBytes;

  /** When to give up on the client, if we are waiting for it to send or to read. */
  private long readDeadlineNanos;

  private long writeDeadlineNanos;

  HttpConnection(ClientConnection client) {
    this.client = client;
    channel = client.channel;
    limits = client.limits;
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
    client.speak(this);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext ignored, HttpObject part) {
    hasJustDecoded = true;
    if (part instanceof HttpRequest head && takesRequests) {
      arriving = client.newExchange(head, this);
      unanswered.add(arriving);
      awaitRestOfRequest();
    }
    if (arriving == null) {
      return;
    }
    if (part.decoderResult().isFailure()) {
      boolean isLong = part.decoderResult().cause() instanceof TooLongFrameException;
      abandonArriving(
          isLong ? RequestDecoder.HEAD_TOO_LONG : Refusal.malformed("this is not HTTP"));
    } else if (part instanceof HttpContent content) {
      receive(content);
    } else {
      begin();
    }
  }

  private void begin() {
    takesRequests = client.countRequest() && HttpUtil.isKeepAlive(arriving.head);
    upgradeRequest = client.mayBeUpgraded() ? upgradeIn(arriving.head.headers()) : null;
    boolean expectsContinue = HttpUtil.is100ContinueExpected(arriving.head);
    arriving.begin(client::admit);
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

  /**
   * Null unless the client itself asks for HTTP/2. A proxy would relay an upgraded connection
   * blindly, past all of its rules. The headers are dropped before the body has arrived.
   */
  private static FullHttpRequest upgradeIn(HttpHeaders headers) {
    if (!headers.containsValue(HttpHeaderNames.UPGRADE, HTTP_UPGRADE_PROTOCOL_NAME, true)
        || !headers.containsValue(HttpHeaderNames.CONNECTION, HttpHeaderNames.UPGRADE, true)
        || !headers.containsValue(HttpHeaderNames.CONNECTION, HTTP_UPGRADE_SETTINGS_HEADER, true)
        || ProxyHeaders.areIn(headers)) {
      return null;
    }
    var request =
        new DefaultFullHttpRequest(
            HttpVersion.HTTP_1_1, HttpMethod.GET, "/", Unpooled.EMPTY_BUFFER);
    request
        .headers()
        .set(HTTP_UPGRADE_SETTINGS_HEADER, headers.getAll(HTTP_UPGRADE_SETTINGS_HEADER));
    return request;
  }

  /** The request that has just arrived becomes the first stream, unless others are under way. */
  private void upgradeIfAsked(HttpExchange exchange) {
    if (upgradeRequest == null
        || !takesRequests
        || unanswered.peek() != exchange
        || responseBytes > 0) {
      return;
    }
    MultiplexedConnection next = new MultiplexedConnection(client);
    var codec = new Http2ServerUpgradeCodec(next.handler());
    var switching =
        new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.SWITCHING_PROTOCOLS);
    switching.headers().set(HttpHeaderNames.CONNECTION, HttpHeaderValues.UPGRADE);
    switching.headers().set(HttpHeaderNames.UPGRADE, HTTP_UPGRADE_PROTOCOL_NAME);
    if (codec.prepareUpgradeResponse(context, upgradeRequest, switching.headers())) {
      unanswered.clear();
      context.write(switching);
      channel.pipeline().remove(HttpResponseEncoder.class);
      codec.upgradeTo(context, upgradeRequest);
      next.takeOver();
      upgradedWriter = next.adopt(exchange);
      leavePipeline();
    }
  }

  private void switchAtPreface() {
    MultiplexedConnection next = new MultiplexedConnection(client);
    channel.pipeline().remove(HttpResponseEncoder.class);
    channel.pipeline().addLast(next.handler());
    next.takeOver();
    leavePipeline();
  }

  /** The decoder goes last, since it then passes on the bytes that it has not read. */
  private void leavePipeline() {
    channel.pipeline().remove(this).remove(decoder);
  }

  private void receive(HttpContent content) {
    HttpExchange exchange = arriving;
    if (exchange.response() == null) {
      readDeadlineNanos += NANOS_PER_BYTE * content.content().readableBytes();
    }
    exchange.append(content.content(), content instanceof LastHttpContent);
    if (content instanceof LastHttpContent) {
      arriving = null;
      isBetweenRequests = true;
      readDeadlineNanos = System.nanoTime() + IDLE_NANOS;
      client.progressed();
      upgradeIfAsked(exchange);
      exchange.run();
      if (upgradedWriter == null) {
        writeResponses();
      }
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

  @Override
  public void responded(HttpExchange exchange) {
    if (upgradedWriter != null) {
      upgradedWriter.responded(exchange);
      return;
    }
    responseBytes += memoryOf(exchange);
    writeResponses();
  }

  /** HTTP/1.0 has no chunks, and a pipelined request must wait for the responses before it. */
  @Override
  public boolean takesPart(HttpExchange exchange) {
    if (upgradedWriter != null) {
      return upgradedWriter.takesPart(exchange);
    }
    return unanswered.peek() == exchange
        && unsentResponses == 0
        && !isStreaming
        && exchange.head.protocolVersion().equals(HttpVersion.HTTP_1_1);
  }

  @Override
  public void writePart(HttpExchange exchange, Response part) {
    if (upgradedWriter != null) {
      upgradedWriter.writePart(exchange, part);
      return;
    }
    if (!exchange.hasSentPart()) {
      var head = new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK);
      part.forEachHeaderOfParts(head.headers()::set);
      HttpUtil.setKeepAlive(head, takesRequests || unanswered.size() > 1);
      HttpUtil.setTransferEncodingChunked(head, true);
      context.write(head);
    }
    responseBytes += memoryOf(part);
    send(new DefaultHttpContent(bodyOf(part)), part.length(), memoryOf(part));
    context.flush();
    report();
  }

  private static ByteBuf bodyOf(Response response) {
    return Unpooled.wrappedBuffer(response.body(), 0, response.length());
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
      beginStream(exchange);
      closeIfStreamIsUnwanted();
      return;
    }
    int length = exchange.response().length();
    if (exchange.hasSentPart()) {
      send(new DefaultLastHttpContent(bodyOf(exchange.response())), length, memoryOf(exchange));
      return;
    }
    boolean isHead = HttpMethod.HEAD.equals(exchange.head.method());
    FullHttpResponse response = exchange.response().toNetty(!isHead);
    boolean keepsAlive = takesRequests || !unanswered.isEmpty();
    HttpUtil.setKeepAlive(response.headers(), exchange.head.protocolVersion(), keepsAlive);
    send(response, length, memoryOf(exchange));
  }

  /** The message's memory must have been added to {@link #responseBytes}. */
  private void send(HttpObject message, int length, long memoryBytes) {
    if (unsentResponses++ == 0) {
      writeDeadlineNanos = System.nanoTime() + limits.timeout().toNanos();
    }
    writeDeadlineNanos += NANOS_PER_BYTE * length;
    context
        .write(message)
        .addListener(
            _ -> {
              unsentResponses--;
              responseBytes -= memoryBytes;
              client.progressed();
              if (!isWriting) {
                report();
              }
            });
  }

  /** Sends the headers, and hands the body to the response's streamer. */
  private void beginStream(HttpExchange exchange) {
    var head = new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK);
    exchange.response().forEachHeader(head.headers()::set);
    HttpUtil.setKeepAlive(head, false);
    HttpUtil.setTransferEncodingChunked(
        head, exchange.head.protocolVersion().equals(HttpVersion.HTTP_1_1));
    var _ = channel.writeAndFlush(head);
    exchange
        .response()
        .streamer()
        .accept(
            new ChunkedBody(
                chunk -> channel.writeAndFlush(new DefaultHttpContent(chunk)),
                () -> channel.isActive() && exchange.isStillAdmitted.getAsBoolean(),
                client::close,
                limits.timeout()));
  }

  /** A quiet stream has no write that would fail, so the end of the client's input must end it. */
  private void closeIfStreamIsUnwanted() {
    if (isStreaming && isClientDone) {
      client.close();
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

  private long heldBytes() {
    return decoder.heldBytes() + (arriving == null ? 0 : arriving.body().length) + responseBytes;
  }

  private void report() {
    client.report(
        heldBytes(), isStreaming || (!unanswered.isEmpty() && unanswered.peek() != arriving));
  }

  @Override
  public void shed() {
    if (arriving != null && arriving.body().length > 0 && responseBytes == 0) {
      arriving.refuse(Refusal.unavailable("this worker is overloaded"));
    } else if (client.heldBytes(heldBytes()) > 0) {
      client.close();
    }
  }

  @Override
  public void watch(long now) {
    List.copyOf(unanswered).forEach(exchange -> client.timeOutIfLate(exchange, now));
    if (decoder.isPaused()) {
      readDeadlineNanos += client.watchPeriodNanos(); // The wait is of our own making.
    }
    boolean isReadLate = now - readDeadlineNanos > 0 && !decoder.isPaused() && !isStreaming;
    if (unsentResponses > 0 && now - writeDeadlineNanos > 0) {
      client.close();
    } else if (isReadLate && arriving != null) {
      abandonArriving(ClientConnection.TOO_SLOW);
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
      // A client that has closed its socket looks just like one that has only finished sending.
      unanswered.forEach(HttpExchange::abandon);
      isFinished = false;
      abandonArriving(Refusal.malformed("the request was cut short"));
      closeIfStreamIsUnwanted();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext ignored) {
    List<HttpExchange> orphans = List.copyOf(unanswered);
    unanswered.clear();
    orphans.forEach(exchange -> exchange.refuse(Refusal.unavailable("the connection closed")));
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext ignored, Throwable cause) {
    ClientConnection.logDrop(cause);
    context.close();
  }
}
