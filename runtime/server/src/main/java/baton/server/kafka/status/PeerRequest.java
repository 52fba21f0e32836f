package baton.server.kafka.status;

import java.io.IOException;

/** What only another log node may ask of a {@link StatusServer}. */
public sealed interface PeerRequest permits BatchRequest, AddressChange {
  /** Its first byte names the kind, and begins no TLS handshake. */
  byte[] encode() throws IOException;
}
