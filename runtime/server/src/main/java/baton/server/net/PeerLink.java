package baton.server.net;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/**
 * The connection to one other worker, and the peer messages that wait for it to be made. Both
 * directions share it, so that TCP's acknowledgments ride on the answers. The worker with the lower
 * address makes it. The other connects only to send a {@link Hello} and close, which asks the first
 * to connect.
 */
final class PeerLink {
  private static final byte[] PROBE = {};
  private static final long WANTED_NANOS = TimeUnit.SECONDS.toNanos(3);
  private static final int FIRST_RETRY_MILLIS = 20;
  private static final int LAST_RETRY_MILLIS = 500;

  /** One attempt may time out just because this thread was busy. */
  private static final int FAILURES_UNTIL_UNREACHABLE = 2;

  private record Waiting(byte[] peerMessage, long sinceNanos) {
    long sizeBytes() {
      return (long) PeerMessageDecoder.HEADER_BYTES + peerMessage.length;
    }
  }

  private final PeerTransport transport;
  private final String peer;
  private final boolean makesConnection;
  private final Queue<Waiting> waiting = new ArrayDeque<>();
  private long waitingBytes;
  private Channel channel;
  private boolean heardOnChannel;
  private boolean calling;
  private int retryMillis;
  private int failureCount;
  private long wantedUntilNanos = System.nanoTime();
  private int idleSweeps;

  PeerLink(PeerTransport transport, String peer, boolean makesConnection) {
    this.transport = transport;
    this.peer = peer;
    this.makesConnection = makesConnection;
  }

  void send(byte[] peerMessage) {
    idleSweeps = 0;
    if (channel != null) {
      write(peerMessage);
      return;
    }
    Waiting next = new Waiting(peerMessage, System.nanoTime());
    while (!waiting.isEmpty()
        && next.sinceNanos - waiting.element().sinceNanos
            > Math.max(WANTED_NANOS, transport.maxWaitNanos())) {
      waitingBytes -= waiting.remove().sizeBytes();
    }
    if (waitingBytes < Sockets.MAX_UNSENT_BYTES) {
      waiting.add(next);
      waitingBytes += next.sizeBytes();
    }
    want();
  }

  long unsentBytes() {
    return channel != null && channel.isActive()
        ? Math.max(0, Sockets.MAX_UNSENT_BYTES - channel.bytesBeforeUnwritable())
        : waitingBytes;
  }

  /** The peer sees the loss as it would that of a broken connection. */
  void dropUnsent() {
    waiting.clear();
    waitingBytes = 0;
    if (channel != null) {
      channel.close();
    }
  }

  void received(Channel from, byte[] peerMessage) {
    idleSweeps = 0;
    if (from == channel) {
      heardOnChannel = true;
      if (peerMessage.length > 0) {
        transport.listener().received(peer, peerMessage);
      }
    }
  }

  void calledOn(Channel incoming) {
    idleSweeps = 0;
    if (!makesConnection) {
      adopt(incoming);
      return;
    }
    incoming.close();
    if (channel == null) {
      want();
    } else {
      write(PROBE); // If the other end is gone, this brings it to light.
    }
  }

  /**
   * Connects again at once, because a refused connection is the quickest sign of a dead process.
   */
  void closed(Channel closed) {
    if (closed == channel) {
      channel = null;
      if (heardOnChannel && idleSweeps <= 1) {
        want();
      }
    }
  }

  /** Closes the link, and returns true, if it has been unused for that many sweeps. */
  boolean sweep(int maxIdleSweeps) {
    if (++idleSweeps <= maxIdleSweeps) {
      return false;
    }
    giveUp();
    if (channel != null) {
      channel.close();
    }
    return true;
  }

  private void write(byte[] peerMessage) {
    if (channel.isWritable()) {
      channel.writeAndFlush(
          PeerMessageDecoder.encode(channel.alloc(), peerMessage), channel.voidPromise());
    } else {
      channel.close();
    }
  }

  private void want() {
    wantedUntilNanos = System.nanoTime() + WANTED_NANOS;
    if (!calling) {
      retryMillis = FIRST_RETRY_MILLIS;
      call();
    }
  }

  private void call() {
    calling = channel == null && System.nanoTime() - wantedUntilNanos < 0;
    if (calling) {
      transport.connect(peer, this, this::connected);
    } else {
      giveUp();
    }
  }

  private void connected(ChannelFuture attempt) {
    if (attempt.isSuccess() && !transport.trustsCallee(attempt.channel())) {
      attempt.channel().close();
      refused(); // The peer cannot be running, since its port is not its own.
    } else if (attempt.isSuccess()) {
      forgetFailures();
      Channel made = attempt.channel();
      ChannelFuture hello =
          made.writeAndFlush(PeerMessageDecoder.encode(made.alloc(), transport.hello(peer)));
      if (makesConnection) {
        adopt(made);
      } else {
        // The peer hangs up once it has the hello. Doing so first would lose a hello that waits
        // there behind other handshakes.
        hello.addListener(
            _ -> transport.loop().schedule(() -> made.close(), WANTED_NANOS, TimeUnit.NANOSECONDS));
      }
    } else if (Sockets.isRefusal(attempt.cause())) {
      refused();
    } else if (channel == null && ++failureCount >= FAILURES_UNTIL_UNREACHABLE) {
      transport.setUnreachable(peer, true);
    }
    transport.loop().schedule(this::call, retryMillis, TimeUnit.MILLISECONDS);
    retryMillis = Math.min(2 * retryMillis, LAST_RETRY_MILLIS);
  }

  private void refused() {
    if (channel == null) {
      giveUp();
      transport.listener().refused(peer);
    }
  }

  private void adopt(Channel next) {
    Channel previous = channel;
    channel = next;
    heardOnChannel = !makesConnection;
    if (previous != null) {
      previous.close();
    }
    waiting.forEach(
        each ->
            next.write(
                PeerMessageDecoder.encode(next.alloc(), each.peerMessage), next.voidPromise()));
    next.flush();
    giveUp();
  }

  private void forgetFailures() {
    failureCount = 0;
    transport.setUnreachable(peer, false);
  }

  private void giveUp() {
    forgetFailures();
    waiting.clear();
    waitingBytes = 0;
    wantedUntilNanos = System.nanoTime();
  }
}
