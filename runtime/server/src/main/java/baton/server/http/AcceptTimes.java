package baton.server.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.AttributeKey;

/**
 * Notes on the accepting thread when each connection came. The threads that serve them take them up
 * in any order. One that has fallen behind would otherwise make old, silent connections look newer
 * than a client that has just come, and so have that client evicted.
 */
final class AcceptTimes extends ChannelInboundHandlerAdapter {
  private static final AttributeKey<Long> NANOS = AttributeKey.valueOf(AcceptTimes.class, "nanos");

  static long nanosOf(Channel channel) {
    return channel.attr(NANOS).get() instanceof Long nanos ? nanos : System.nanoTime();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object accepted) {
    ((Channel) accepted).attr(NANOS).set(System.nanoTime());
    context.fireChannelRead(accepted);
  }
}
