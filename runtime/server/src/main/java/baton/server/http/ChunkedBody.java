package baton.server.http;

import baton.server.http.exchange.BodyStream;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/** Sends a body in chunks, one at a time, so a client that does not read holds only one. */
final class ChunkedBody implements BodyStream {
  /**
   * A client may pause for this many times the usual timeout, as while it loads what it has read.
   */
  private static final int TIMEOUT_FACTOR = 6;

  private static final int CHUNK_BYTES = 64 << 10;

  /** Thousands of streams may each hold a copy of one such chunk. */
  private static final int ASYNC_CHUNK_BYTES = 16 << 10;

  private final Function<ByteBuf, ChannelFuture> sender;
  private final BooleanSupplier isOpen;
  private final Runnable hangUp;
  private final long timeoutMillis;

  /** The streamer's thread calls all three functions. */
  ChunkedBody(
      Function<ByteBuf, ChannelFuture> sender,
      BooleanSupplier isOpen,
      Runnable hangUp,
      Duration timeout) {
    this.sender = sender;
    this.isOpen = isOpen;
    this.hangUp = hangUp;
    timeoutMillis = TIMEOUT_FACTOR * timeout.toMillis();
  }

  @Override
  public void write(byte[] bytes, int length) throws IOException {
    for (int from = 0; from < length; from += CHUNK_BYTES) {
      if (!isOpen()) {
        abort();
        throw new IOException("the client has gone, or its token was revoked");
      }
      ChannelFuture written =
          sender.apply(Unpooled.wrappedBuffer(bytes, from, Math.min(CHUNK_BYTES, length - from)));
      if (!written.awaitUninterruptibly(timeoutMillis)) {
        abort();
        throw new SocketTimeoutException("the client has stopped reading");
      } else if (!written.isSuccess()) {
        throw new IOException("the client has gone", written.cause());
      }
    }
  }

  @Override
  public void writeAsync(byte[] bytes, Runnable onEnd) {
    writeFrom(bytes, 0, onEnd);
  }

  private void writeFrom(byte[] bytes, int from, Runnable onEnd) {
    if (from == bytes.length) {
      onEnd.run();
    } else if (!isOpen()) {
      abort();
      onEnd.run();
    } else {
      int length = Math.min(ASYNC_CHUNK_BYTES, bytes.length - from);
      sender
          .apply(Unpooled.wrappedBuffer(bytes, from, length))
          .addListener(
              written -> {
                if (!written.isSuccess()) {
                  abort();
                }
                writeFrom(bytes, written.isSuccess() ? from + length : bytes.length, onEnd);
              });
    }
  }

  @Override
  public boolean isOpen() {
    return isOpen.getAsBoolean();
  }

  @Override
  public void abort() {
    hangUp.run();
  }
}
