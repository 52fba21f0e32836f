package baton.server.names;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.net.UnknownHostException;
import java.net.spi.InetAddressResolver;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Puts first an address of a host that accepts connections, for the JDK's HTTP clients, which try
 * no other.
 *
 * @param portsByHost the hosts to do that for
 */
record ListeningFirst(InetAddressResolver system, Map<String, Integer> portsByHost)
    implements InetAddressResolver {
  private static final int CONNECT_MILLIS = 1_000;

  @Override
  public Stream<InetAddress> lookupByName(String host, LookupPolicy policy)
      throws UnknownHostException {
    List<InetAddress> addresses = new ArrayList<>(system.lookupByName(host, policy).toList());
    if (addresses.size() > 1 && portsByHost.get(host) instanceof Integer port) {
      addresses.stream()
          .filter(address -> accepts(new InetSocketAddress(address, port)))
          .findFirst()
          .ifPresent(listening -> Collections.swap(addresses, 0, addresses.indexOf(listening)));
    }
    return addresses.stream();
  }

  @Override
  public String lookupByAddress(byte[] address) throws UnknownHostException {
    return system.lookupByAddress(address);
  }

  private static boolean accepts(InetSocketAddress address) {
    try (Socket probe = new Socket(Proxy.NO_PROXY)) {
      probe.connect(address, CONNECT_MILLIS);
      return true;
    } catch (IOException unreachable) {
      return false;
    }
  }
}
