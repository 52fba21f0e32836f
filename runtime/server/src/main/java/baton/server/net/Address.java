package baton.server.net;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;

/** A host and a port, written {@code host:port}. Each use looks up the name, in a brief cache. */
public record Address(String host, int port) {
  public static final int LAST_PORT = 65_535;

  public Address {
    if (host.isEmpty() || port < 1 || port > LAST_PORT) {
      throw new IllegalArgumentException(
          "'" + host + ":" + port + "' needs a host, and a port from 1 to " + LAST_PORT);
    }
  }

  public static Address loopback(int port) {
    return new Address("127.0.0.1", port);
  }

  public static Address parse(String text) {
    int colon = text.lastIndexOf(':');
    if (colon < 0 || !text.substring(colon + 1).matches("\\d{1,5}")) {
      throw new IllegalArgumentException("'" + text + "' is not of the form HOST:PORT");
    }
    return new Address(text.substring(0, colon), Integer.parseInt(text.substring(colon + 1)));
  }

  public Address plusPorts(int count) {
    return new Address(host, port + count);
  }

  public InetSocketAddress resolve() {
    return new InetSocketAddress(host, port);
  }

  /** False also for a name that cannot be looked up. */
  public boolean isLoopback() {
    try {
      return InetAddress.getByName(host).isLoopbackAddress();
    } catch (UnknownHostException unknown) {
      return false;
    }
  }

  @Override
  public String toString() {
    return host + ":" + port;
  }
}
