package baton.server.net;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelOption;
import io.netty.channel.ConnectTimeoutException;
import io.netty.channel.EventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.channel.unix.Errors;
import io.netty.channel.unix.IntegerUnixChannelOption;
import io.netty.channel.unix.RawUnixChannelOption;
import java.net.ConnectException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/** Netty's epoll transport where it loads, and the JDK's elsewhere. */
public final class Sockets {
  /** What may wait to be sent to one worker. */
  static final int MAX_UNSENT_BYTES = Math.clamp(Runtime.getRuntime().maxMemory() / 4, 0, 1 << 30);

  /** Each is up to 64 KiB, and all that is read from all sockets is in the heap at once. */
  private static final int READS_IN_A_TURN =
      Math.clamp(Runtime.getRuntime().maxMemory() >> 26, 2, 16);

  private static final int CONNECT_MILLIS = 2_000;

  /**
   * After a cut, TCP would back off for minutes, where a new connection works at once. Linux also
   * applies this to a peer that is too busy to read, so it is never less than a peer may be silent.
   */
  private static final int UNACKNOWLEDGED_MILLIS = 5_000;

  /** Turns send short bursts, which BBR paces by a stale guess at the bandwidth. */
  private static final String CONGESTION_CONTROL = "cubic";

  /** Every worker waits for one lost packet, and Linux's own least wait is 200 ms. */
  private static final int MIN_RETRANSMIT_MICROS = 30_000;

  private static final int IPPROTO_TCP = 6;
  private static final ChannelOption<ByteBuffer> TCP_CONGESTION =
      new RawUnixChannelOption("TCP_CONGESTION", IPPROTO_TCP, 13, CONGESTION_CONTROL.length());
  private static final ChannelOption<Integer> TCP_RTO_MIN_US =
      new IntegerUnixChannelOption("TCP_RTO_MIN_US", IPPROTO_TCP, 45);

  private Sockets() {}

  public static IoHandlerFactory ioHandler() {
    return Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
  }

  public static Bootstrap client(EventLoop loop) {
    return new Bootstrap()
        .group(loop)
        .channel(Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class)
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_MILLIS);
  }

  static ServerBootstrap server(EventLoop loop) {
    return new ServerBootstrap()
        .group(loop)
        .channel(
            Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
        .option(ChannelOption.SO_REUSEADDR, true);
  }

  /**
   * Whether nothing listens there. The system's message is translated, so it goes by the number
   * that epoll adds. The JDK adds none, but has other classes for the other errors.
   */
  static boolean isRefusal(Throwable failure) {
    return failure instanceof ConnectException
        && !(failure instanceof ConnectTimeoutException)
        && (!Epoll.isAvailable()
            || String.valueOf(failure.getMessage())
                .contains("error(" + Errors.ERROR_ECONNREFUSED_NEGATIVE + ")"));
  }

  static void tune(Channel channel, int silenceMillis) {
    channel.setOption(ChannelOption.TCP_NODELAY, true);
    channel.setOption(
        ChannelOption.RECVBUF_ALLOCATOR,
        new AdaptiveRecvByteBufAllocator().maxMessagesPerRead(READS_IN_A_TURN));
    channel.setOption(
        ChannelOption.WRITE_BUFFER_WATER_MARK,
        new WriteBufferWaterMark(MAX_UNSENT_BYTES, MAX_UNSENT_BYTES));
    if (Epoll.isAvailable()) {
      channel.setOption(
          EpollChannelOption.TCP_USER_TIMEOUT, Math.max(UNACKNOWLEDGED_MILLIS, silenceMillis));
      byte[] name = CONGESTION_CONTROL.getBytes(StandardCharsets.US_ASCII);
      setIfKnown(channel, TCP_CONGESTION, ByteBuffer.wrap(name));
      setIfKnown(channel, TCP_RTO_MIN_US, MIN_RETRANSMIT_MICROS);
    }
  }

  private static <T> void setIfKnown(Channel channel, ChannelOption<T> option, T value) {
    try {
      channel.setOption(option, value);
    } catch (ChannelException olderKernel) {
      // Its default costs only time.
    }
  }
}
