package baton.server.kafka;

import baton.engine.cluster.port.Log;
import baton.engine.cluster.port.LogUnavailable;
import baton.engine.cluster.port.Streams;
import java.util.Arrays;
import java.util.List;

/**
 * Kafka's {@linkplain Log#epochs epochs}. A stream goes back only under a new leader epoch. But
 * controllers on old disks can give the same number out again, so a broker's restart begins an
 * epoch of every stream too. Safe for several threads.
 */
final class StreamEpochs implements AutoCloseable {
  /** A snapshot waits for the answer, and can do without it by reading its delta back. */
  private static final int TIMEOUT_MILLIS = 500;

  /** Its own, so that no question to a silent leader holds it up. */
  private final ReplicaClient replicas;

  private final long[] epochs = new long[Streams.COUNT];
  private List<Integer> leaderEpochs = List.of();

  StreamEpochs(KafkaSettings settings) {
    replicas = new ReplicaClient(settings);
  }

  synchronized List<Long> read() {
    List<Integer> before = leaderEpochs;
    long connectionCount = replicas.connectionCount();
    try {
      leaderEpochs = replicas.leaderEpochs(TIMEOUT_MILLIS);
    } catch (LogUnavailable _) {
      leaderEpochs = List.of();
    }
    boolean areComparable =
        !before.isEmpty()
            && !leaderEpochs.isEmpty()
            && connectionCount == replicas.connectionCount();
    for (int stream = 0; stream < Streams.COUNT; stream++) {
      if (!areComparable || !before.get(stream).equals(leaderEpochs.get(stream))) {
        epochs[stream]++;
      }
    }
    return Arrays.stream(epochs).boxed().toList();
  }

  @Override
  public void close() {
    replicas.close();
  }
}
