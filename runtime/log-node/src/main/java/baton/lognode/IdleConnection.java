package baton.lognode;

import baton.server.net.Address;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;

/**
 * A connection on which nothing is ever sent, to tell a dead process from a firewall that refuses
 * in its name. A host closes the connections of a process that ends. A firewall sees no packet of
 * this one, and so leaves it open. It never blocks, and belongs to one thread.
 */
final class IdleConnection {
  private SocketChannel channel;

  /** Begins to connect, unless it is connected or connecting. */
  void renew(Address address) throws IOException {
    if (!isOpen() && channel == null) {
      channel = SocketChannel.open();
      try {
        channel.configureBlocking(false);
        channel.connect(address.resolve());
      } catch (IOException refused) {
        close();
      }
    }
  }

  boolean isOpen() throws IOException {
    try {
      if (channel == null || !channel.finishConnect()) {
        return false;
      }
      if (channel.read(ByteBuffer.allocate(1)) >= 0) {
        return true;
      }
    } catch (IOException | IllegalStateException broken) {
      // It is as good as closed.
    }
    close();
    return false;
  }

  private void close() throws IOException {
    channel.close();
    channel = null;
  }
}
