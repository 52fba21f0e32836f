package baton.server.net;

import baton.steps.bytes.MalformedBytes;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.DecoderException;
import java.io.IOException;
import java.util.concurrent.TimeUnit;

/**
 * Decodes the peer messages of one TCP connection between workers. An incoming one belongs to no
 * {@link PeerLink} until its {@link Hello} has been checked.
 */
final class PeerConnection extends SimpleChannelInboundHandler<ByteBuf> {
  private static final int MAX_FRAME_BYTES = 1 << 30;
  private static final int HELLO_SECONDS = 20;

  private final PeerTransport transport;
  private final PeerMessageDecoder peerMessages = new PeerMessageDecoder();
  private PeerLink link;

  /** {@code link} is null if the other side called. */
  PeerConnection(PeerTransport transport, PeerLink link) {
    this.transport = transport;
    this.link = link;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    Runnable closeIfMute =
        () -> {
          if (link == null) {
            context.close();
          }
        };
    context.executor().schedule(closeIfMute, HELLO_SECONDS, TimeUnit.SECONDS);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
    while (context.channel().isOpen()) {
      byte[] peerMessage =
          peerMessages.next(bytes, link == null ? Hello.MAX_BYTES : MAX_FRAME_BYTES);
      if (peerMessage == null) {
        return;
      } else if (link == null) {
        link = transport.linkFor(context.channel(), peerMessage);
        link.calledOn(context.channel());
      } else {
        link.received(context.channel(), peerMessage);
      }
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    if (link != null) {
      link.closed(context.channel());
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable problem) {
    if (problem instanceof MalformedBytes || problem instanceof DecoderException) {
      transport.rejected(context.channel().remoteAddress(), problem);
    } else if (!(problem instanceof IOException)) {
      transport.listener().failed(problem);
    }
    context.close();
  }
}
