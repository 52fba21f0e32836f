package baton.server.kafka.status;

import java.io.IOException;

/** What only a peer may ask of a {@link StatusServer}. */
public sealed interface PeerRequest
    permits BatchRequest, SpoolRequest, AddressChange, CloseClients {
  /** Its first byte names the kind, and begins no TLS handshake. */
  byte[] encode() throws IOException;
}
