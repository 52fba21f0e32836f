package baton.server.net;

import java.util.Optional;

/**
 * How a worker is known to the others.
 *
 * @param clusterKey what every worker of the cluster knows, and no stranger
 */
public record Identity(Address address, String clusterKey, Optional<PeerTls> tls) {
  @Override
  public String toString() {
    return address.toString();
  }
}
