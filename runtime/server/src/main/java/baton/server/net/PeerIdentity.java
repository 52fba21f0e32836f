package baton.server.net;

import java.util.Optional;
import java.util.OptionalInt;

/**
 * How a worker is known to the others.
 *
 * @param clusterKey what every worker of the cluster knows, and no stranger
 * @param logUser who runs the log on this host. That user's workers are admitted without a
 *     certificate, since whoever writes to the log can run code on this worker anyway.
 */
public record PeerIdentity(
    Address address, String clusterKey, Optional<PeerTls> tls, OptionalInt logUser) {
  /** A worker listens on its address for peer messages, and on the next port for pings. */
  public static final int PORT_COUNT = 2;

  public PeerIdentity(Address address, String clusterKey, Optional<PeerTls> tls) {
    this(address, clusterKey, tls, OptionalInt.empty());
  }

  @Override
  public String toString() {
    return address.toString();
  }
}
