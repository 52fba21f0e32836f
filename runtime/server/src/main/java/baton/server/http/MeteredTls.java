package baton.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.ssl.SslHandler;
import java.util.List;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;

/** Netty's TLS handler, which also tells how much it holds of unfinished records and handshakes. */
final class MeteredTls extends SslHandler {
  private long handshakeBytes;

  MeteredTls(SSLEngine engine) {
    super(engine);
  }

  long heldBytes() {
    return internalBuffer().capacity() + (handshakeFuture().isDone() ? 0 : handshakeBytes);
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output)
      throws SSLException {
    int before = input.readerIndex();
    super.decode(context, input, output);
    handshakeBytes += input.readerIndex() - before;
  }
}
