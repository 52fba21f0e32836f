package baton.server.net;

import java.util.Optional;

/**
 * How a worker is known to the others.
 *
 * @param clusterKey what every worker of the cluster knows, and no stranger
 */
public record PeerIdentity(Address address, String clusterKey, Optional<PeerTls> tls) {
  /** A worker listens on its address for peer messages, and on the next port for pings. */
  public static final int PORT_COUNT = 2;

  @Override
  public String toString() {
    return address.toString();
  }
}
