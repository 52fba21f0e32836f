package baton.client;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;

/**
 * A proxy on loopback that answers every {@code CONNECT} with a connection to one address. It sees
 * only encrypted bytes, and has no credentials to lend.
 */
final class Tunnel {
  private static final int TIMEOUT_MILLIS = (int) ClientSettings.CONNECT_TIMEOUT.toMillis();
  private static final int END_OF_HEAD = 0x0D0A0D0A;
  private static final byte[] OPENED = "HTTP/1.1 200 OK\r\n\r\n".getBytes(US_ASCII);

  private final ServerSocket listener;
  private final InetSocketAddress target;

  private Tunnel(ServerSocket listener, InetSocketAddress target) {
    this.listener = listener;
    this.target = target;
  }

  static Tunnel to(InetSocketAddress target) throws IOException {
    Tunnel tunnel = new Tunnel(new ServerSocket(0, 0, InetAddress.getLoopbackAddress()), target);
    CallDispatcher.daemon(tunnel::acceptAll).start();
    return tunnel;
  }

  InetSocketAddress entrance() {
    return new InetSocketAddress(listener.getInetAddress(), listener.getLocalPort());
  }

  /** Takes no more connections. Those that are open last until either side ends them. */
  void close() {
    try {
      listener.close();
    } catch (IOException ignored) {
      // It has no data to lose.
    }
  }

  private void acceptAll() {
    try (listener) {
      while (true) {
        Socket near = listener.accept();
        CallDispatcher.daemon(() -> relay(near)).start();
      }
    } catch (IOException closed) {
      // A request that still comes fails, and so leads to another route.
    }
  }

  private void relay(Socket near) {
    try (near;
        Socket far = new Socket()) {
      near.setSoTimeout(TIMEOUT_MILLIS);
      if (skipsHead(near.getInputStream())) {
        near.setSoTimeout(0);
        far.connect(target, TIMEOUT_MILLIS);
        near.getOutputStream().write(OPENED);
        CallDispatcher.daemon(() -> copy(far, near)).start();
        copy(near, far);
      }
    } catch (IOException broken) {
      // The HTTP client sees its connection end.
    }
  }

  private static boolean skipsHead(InputStream in) throws IOException {
    for (int lastFour = 0, next; (next = in.read()) >= 0; ) {
      lastFour = lastFour << Byte.SIZE | next;
      if (lastFour == END_OF_HEAD) {
        return true;
      }
    }
    return false;
  }

  private static void copy(Socket from, Socket to) {
    try (from;
        to) {
      to.setTcpNoDelay(true);
      from.getInputStream().transferTo(to.getOutputStream());
    } catch (IOException broken) {
      // Both sides see their connections end.
    }
  }
}
