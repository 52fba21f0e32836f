package baton.server.http;

import baton.server.http.exchange.Refusal;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http2.Http2CodecUtil;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Netty's decoder, with backpressure. By itself that decodes all that one read brought, which can
 * be thousands of requests. This one pauses, and stops reading the socket, while its connection
 * wants no further request, and whenever it has had the thread for a time slice.
 */
final class RequestDecoder extends HttpRequestDecoder {
  enum Demand {
    MORE,
    WAIT,
    DISCARD
  }

  static final int MAX_LINE_BYTES = 32 << 10;
  static final int MAX_HEADER_BYTES = 16 << 10;
  static final Refusal HEAD_TOO_LONG =
      new Refusal(Refusal.Kind.TOO_LARGE, "the path or the headers are too long");

  private static final ByteBuf HTTP2_PREFACE = Http2CodecUtil.connectionPrefaceBuf();
  private static final HttpDecoderConfig CONFIG =
      new HttpDecoderConfig()
          .setMaxInitialLineLength(MAX_LINE_BYTES)
          .setMaxHeaderSize(MAX_HEADER_BYTES)
          .setHeadersFactory(new BoundedHeaders())
          .setTrailersFactory(new BoundedHeaders())
          .setMaxChunkSize(1 << 20);
  private static final long TIME_SLICE_NANOS = 200_000;
  private static final int HEADER_OBJECT_BYTES = 128;

  /** Netty keeps a buffer as long as the longest line so far. Up to this, it is not counted. */
  private static final int USUAL_LINE_BYTES = 1 << 10;

  private final Supplier<Demand> demand;
  private final Runnable onPreface;
  private ChannelHandlerContext context;
  private boolean mayBePreface = true;
  private boolean isInTimeSlice;
  private long timeSliceEndNanos;
  private boolean isPaused;
  private boolean isResuming;

  /** The request whose headers are arriving, or null. */
  private HttpMessage partialHead;

  /** All that is not body, in the present request and in the largest so far. */
  private long framingBytes;

  private long maxFramingBytes;

  /** {@code onPreface} runs if the connection begins as HTTP/2, and must remove this decoder. */
  RequestDecoder(Supplier<Demand> demand, Runnable onPreface) {
    super(CONFIG);
    this.onPreface = onPreface;
    this.demand = demand;
  }

  boolean isPaused() {
    return isPaused;
  }

  /** About the memory that it holds for input that is not yet a request. */
  long heldBytes() {
    long lineBytes =
        maxFramingBytes > USUAL_LINE_BYTES ? Math.min(maxFramingBytes, MAX_LINE_BYTES) : 0;
    long headBytes =
        partialHead == null
            ? 0
            : framingBytes + (long) HEADER_OBJECT_BYTES * partialHead.headers().size();
    return internalBuffer().capacity() + lineBytes + headBytes;
  }

  /** Call it whenever the demand may have changed. */
  void resumeIfWanted() {
    if (isPaused && !isResuming && demand.get() != Demand.WAIT) {
      isResuming = true;
      // Unlike a plain task, a scheduled one runs only after the thread has served other sockets.
      var _ = context.executor().schedule(this::resume, 0, TimeUnit.NANOSECONDS);
    }
  }

  private void resume() {
    isResuming = false;
    if (!context.channel().isActive()) {
      return;
    }
    isPaused = false;
    try {
      channelRead(context, Unpooled.EMPTY_BUFFER);
    } catch (Exception e) {
      context.fireExceptionCaught(e);
    }
    channelReadComplete(context);
    context.channel().config().setAutoRead(!isPaused);
  }

  @Override
  public void handlerAdded(ChannelHandlerContext added) throws Exception {
    super.handlerAdded(added);
    context = added;
  }

  @Override
  protected void decode(ChannelHandlerContext ignored, ByteBuf input, List<Object> parts)
      throws Exception {
    if (mayBePreface) {
      int length = Math.min(input.readableBytes(), HTTP2_PREFACE.readableBytes());
      mayBePreface = ByteBufUtil.equals(input, input.readerIndex(), HTTP2_PREFACE, 0, length);
      if (mayBePreface) {
        if (length == HTTP2_PREFACE.readableBytes()) {
          onPreface.run();
        }
        return;
      }
    }
    Demand wanted = demand.get();
    if (wanted == Demand.DISCARD) {
      input.skipBytes(input.readableBytes());
    } else if (isPaused || wanted == Demand.WAIT || isTimeSliceOver()) {
      isPaused = true;
      context.channel().config().setAutoRead(false);
    } else {
      int before = input.readableBytes();
      super.decode(context, input, parts);
      count(before - input.readableBytes(), parts);
    }
  }

  private boolean isTimeSliceOver() {
    long now = System.nanoTime();
    if (!isInTimeSlice) {
      isInTimeSlice = true;
      timeSliceEndNanos = now + TIME_SLICE_NANOS;
    }
    return now - timeSliceEndNanos > 0;
  }

  private void count(int decodedBytes, List<Object> parts) {
    framingBytes += decodedBytes;
    for (Object part : parts) {
      partialHead = null;
      framingBytes -= part instanceof HttpContent body ? body.content().readableBytes() : 0;
    }
    maxFramingBytes = Math.max(maxFramingBytes, framingBytes);
    if (!parts.isEmpty() && parts.getLast() instanceof LastHttpContent) {
      framingBytes = 0;
    }
  }

  @Override
  protected HttpMessage createMessage(String[] initialLine) throws Exception {
    partialHead = super.createMessage(initialLine);
    return partialHead;
  }

  /** The inherited method asks for another read if the last gave no message, even in a pause. */
  @Override
  public void channelReadComplete(ChannelHandlerContext ignored) {
    isInTimeSlice = false;
    if (!isPaused) {
      discardSomeReadBytes();
    }
    context.fireChannelReadComplete();
    resumeIfWanted();
  }
}
