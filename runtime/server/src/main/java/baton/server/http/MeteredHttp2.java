package baton.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.MaxMessagesRecvByteBufAllocator;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.http2.AbstractHttp2ConnectionHandlerBuilder;
import io.netty.handler.codec.http2.DefaultHttp2Connection;
import io.netty.handler.codec.http2.DefaultHttp2RemoteFlowController;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Connection;
import io.netty.handler.codec.http2.Http2ConnectionDecoder;
import io.netty.handler.codec.http2.Http2ConnectionEncoder;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2FrameListener;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.codec.http2.UniformStreamByteDistributor;
import java.util.List;

/**
 * Netty's handler of HTTP/2 with our limits. It also tells how much it holds of unfinished frames.
 */
final class MeteredHttp2 extends Http2ConnectionHandler {
  /**
   * Java's HTTP client fails a request that finds no free stream, where in HTTP/1.1 it would open
   * another connection. So there are as many streams as a worker takes connections, and it is their
   * memory that bounds them.
   */
  static final int MAX_STREAMS = 16_384;

  /** A body is charged to the memory budget as it arrives, so a wide window holds no memory. */
  static final int WINDOW_BYTES = 1 << 20;

  /** It is above our own limits on a path and its headers, which give a refusal in JSON. */
  private static final int MAX_HEAD_BYTES = 64 << 10;

  /** Frames that only manage the connection are small, so up to this nothing is counted. */
  private static final int USUAL_FRAMING_BYTES = 1 << 10;

  private final Runnable afterRead;
  private ByteBuf input;
  private int countedIndex;

  /** What Netty has taken since the last whole frame, and may hold as a block of headers. */
  private long framingBytes;

  private MeteredHttp2(
      Http2ConnectionDecoder decoder,
      Http2ConnectionEncoder encoder,
      Http2Settings settings,
      Runnable afterRead) {
    super(decoder, encoder, settings);
    this.afterRead = afterRead;
  }

  static MeteredHttp2 of(Http2FrameListener listener, Runnable afterRead) {
    return new Builder(afterRead).buildFor(listener);
  }

  long heldBytes() {
    return internalBuffer().capacity()
        + (framingBytes > USUAL_FRAMING_BYTES ? Math.min(framingBytes, 2 * MAX_HEAD_BYTES) : 0);
  }

  /** The listener calls this for each frame, or block of headers, that it is given. */
  void frameEnded() {
    framingBytes = 0;
    countedIndex = input.readerIndex();
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) throws Exception {
    // All that one read brings is decoded at once, so other connections get a turn after each.
    if (context.channel().config().getRecvByteBufAllocator()
        instanceof MaxMessagesRecvByteBufAllocator reads) {
      reads.maxMessagesPerRead(1);
    }
    super.handlerAdded(context);
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf bytes, List<Object> output)
      throws Exception {
    input = bytes;
    countedIndex = bytes.readerIndex();
    super.decode(context, bytes, output);
    framingBytes += bytes.readerIndex() - countedIndex;
    input = null;
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) throws Exception {
    super.channelReadComplete(context);
    afterRead.run();
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent) {
      context.close(); // Such a client can no longer widen a window, so it has left.
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) throws Exception {
    if (Http2CodecUtil.getEmbeddedHttp2Exception(cause) != null) {
      super.exceptionCaught(context, cause);
    } else {
      ClientConnection.logDrop(cause);
      context.close();
    }
  }

  private static final class Builder
      extends AbstractHttp2ConnectionHandlerBuilder<MeteredHttp2, Builder> {
    private static final int MAX_UNSENT_CONTROL_FRAMES = 128;

    private final Runnable afterRead;

    Builder(Runnable afterRead) {
      this.afterRead = afterRead;
    }

    MeteredHttp2 buildFor(Http2FrameListener listener) {
      Http2Connection connection = new DefaultHttp2Connection(true);
      // The default keeps a tree of priorities, which costs time and which RFC 9113 has dropped.
      connection
          .remote()
          .flowController(
              new DefaultHttp2RemoteFlowController(
                  connection, new UniformStreamByteDistributor(connection)));
      return connection(connection)
          .frameListener(listener)
          .encoderEnforceMaxQueuedControlFrames(MAX_UNSENT_CONTROL_FRAMES)
          .initialSettings(
              new Http2Settings()
                  .maxConcurrentStreams(MAX_STREAMS)
                  .initialWindowSize(WINDOW_BYTES)
                  .maxHeaderListSize(MAX_HEAD_BYTES))
          .build();
    }

    @Override
    protected MeteredHttp2 build(
        Http2ConnectionDecoder decoder, Http2ConnectionEncoder encoder, Http2Settings settings) {
      return new MeteredHttp2(decoder, encoder, settings, afterRead);
    }
  }
}
