package baton.server.tls;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import io.netty.util.concurrent.FastThreadLocal;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * Stands before a server's TLS handler until the handshake ends, and passes on what the client
 * sends only when the thread's {@link HandshakeQueue} allows. Meanwhile it reads no more.
 */
public final class HandshakeGate extends ChannelInboundHandlerAdapter
    implements HandshakeQueue.Step {
  private static final FastThreadLocal<HandshakeQueue> QUEUES = new FastThreadLocal<>();

  static {
    // Under TLS 1.2 a client could otherwise repeat the handshake once it is past this gate.
    System.setProperty("jdk.tls.rejectClientInitiatedRenegotiation", "true");
  }

  private final SslHandler tls;
  private final HandshakeQueue queue;
  private final Object address;
  private final ArrayDeque<Object> held = new ArrayDeque<>(2);
  private ChannelHandlerContext context;
  private boolean hasBegun;

  private HandshakeGate(Channel channel, SslHandler tls) {
    this.tls = tls;
    queue = queueOf(channel.eventLoop());
    address =
        channel.remoteAddress() instanceof InetSocketAddress remote ? remote.getAddress() : "";
  }

  /** Adds the handler to an accepted channel, behind a gate. Call it on the channel's thread. */
  public static void addWith(SslHandler tls, Channel channel) {
    channel.pipeline().addLast(new HandshakeGate(channel, tls), tls);
  }

  private static HandshakeQueue queueOf(EventLoop loop) {
    if (!QUEUES.isSet()) {
      QUEUES.set(
          new HandshakeQueue(
              System::nanoTime, (task, nanos) -> loop.schedule(task, nanos, TimeUnit.NANOSECONDS)));
    }
    return QUEUES.get();
  }

  @Override
  public void handlerAdded(ChannelHandlerContext added) {
    context = added;
  }

  @Override
  public void channelRead(ChannelHandlerContext ignored, Object bytes) {
    if (!held.isEmpty()) {
      held.add(bytes);
    } else if (tls.handshakeFuture().isDone()) {
      context.fireChannelRead(bytes);
      context.pipeline().remove(this);
    } else if (queue.mayRunNow()) {
      hasBegun = true;
      queue.runTimed(() -> context.fireChannelRead(bytes));
    } else {
      held.add(bytes);
      context.channel().config().setAutoRead(false);
      queue.add(address, this, hasBegun);
    }
  }

  /** The TLS handler would answer this by asking for more bytes. */
  @Override
  public void channelReadComplete(ChannelHandlerContext ignored) {
    if (held.isEmpty()) {
      context.fireChannelReadComplete();
    }
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext ignored) {
    if (!held.isEmpty()) {
      queue.remove(address, this);
      held.forEach(ReferenceCountUtil::release);
      held.clear();
    }
  }

  @Override
  public void run() {
    hasBegun = true;
    context.channel().config().setAutoRead(true);
    while (!held.isEmpty() && context.channel().isActive()) {
      context.fireChannelRead(held.remove());
    }
    context.fireChannelReadComplete();
  }

  @Override
  public void refuse() {
    context.close();
  }
}
