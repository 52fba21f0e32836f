package baton.server.tls;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;

/** Sends one recorded greeting on more connections than may wait, from an address of its own. */
public final class HandshakeFlood implements AutoCloseable {
  private final List<Socket> sockets = new ArrayList<>();

  /** It connects first, so that the greetings arrive far sooner than they can be answered. */
  public HandshakeFlood(int port) throws IOException, GeneralSecurityException {
    SSLEngine client = SSLContext.getDefault().createSSLEngine();
    client.setUseClientMode(true);
    ByteBuffer greeting = ByteBuffer.allocate(client.getSession().getPacketBufferSize());
    client.wrap(ByteBuffer.allocate(0), greeting);
    for (int i = 0; i < HandshakeQueue.MAX_WAITING * 3 / 2; i++) {
      sockets.add(new Socket());
      sockets.getLast().bind(new InetSocketAddress("127.0.0.2", 0));
      sockets.getLast().connect(new InetSocketAddress("127.0.0.1", port));
    }
    for (Socket socket : sockets) {
      socket.getOutputStream().write(greeting.array(), 0, greeting.position());
    }
  }

  /** Whether the server has closed any connection without having answered its greeting. */
  public boolean isPartlyRefused() throws IOException {
    for (Socket socket : sockets.reversed()) {
      if (socket.getInputStream().read() < 0) {
        return true;
      }
    }
    return false;
  }

  @Override
  public void close() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
  }
}
