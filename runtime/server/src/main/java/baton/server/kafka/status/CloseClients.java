package baton.server.kafka.status;

/**
 * A purge's request that a log node close every connection to its broker. The answer is empty, and
 * comes once nothing that was sent over them can be read any more.
 */
public record CloseClients() implements PeerRequest {
  static final int FIRST_BYTE = 'C';

  @Override
  public byte[] encode() {
    return new byte[] {FIRST_BYTE};
  }
}
