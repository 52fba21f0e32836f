package baton.server.kafka;

import baton.server.kafka.KafkaReader.FetchTimeout;

/**
 * Whether a worker's link to the log is too slow for the usual timeout of a fetch. It is taken to
 * be from when a fetch has timed out, until a large one is quick again. Safe for several threads.
 */
final class LinkSpeed {
  /** A smaller fetch is quick on any link. */
  private static final int TELLING_BYTES = 64 << 10;

  private volatile FetchTimeout timeout = FetchTimeout.USUAL;

  FetchTimeout timeout() {
    return timeout;
  }

  void timedOut() {
    timeout = FetchTimeout.SLOW_LINK;
  }

  void fetched(long bytes, long millis) {
    if (bytes >= TELLING_BYTES && millis < FetchTimeout.USUAL.requestMillis / 2) {
      timeout = FetchTimeout.USUAL;
    }
  }
}
