package baton.lognode;

import baton.server.kafka.status.StreamId;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Decides when a leader that nobody copies from gives way, as when a cut lets it call its peers but
 * keeps them from calling it. It can acknowledge nothing, yet Kafka keeps it for as long as the
 * controller hears from it.
 */
final class Handovers {
  static final long FIRST_WAIT_MILLIS = 3_000;
  private static final long LONGEST_WAIT_MILLIS = 16 * FIRST_WAIT_MILLIS;

  private record Wait(long sinceMillis, long millis) {}

  private Map<StreamId, Wait> waits = Map.of();

  /**
   * The streams that are to have another leader now. Call it often.
   *
   * @param active the brokers that are not fenced
   */
  Map<StreamId, Leadership> due(
      Map<StreamId, Leadership> streams, Set<Integer> active, long nowMillis) {
    Map<StreamId, Leadership> due = new HashMap<>();
    Map<StreamId, Wait> next = new HashMap<>();
    streams.forEach(
        (id, stream) -> {
          Optional<Leadership> handedOver = stream.handedOver(active);
          if (handedOver.isEmpty()) {
            return;
          }
          Wait wait = waits.getOrDefault(id, new Wait(nowMillis, FIRST_WAIT_MILLIS));
          if (nowMillis - wait.sinceMillis() >= wait.millis()) {
            due.put(id, handedOver.get());
            // The followers may only be slow, and each new leader has them begin again.
            wait = new Wait(nowMillis, Math.min(2 * wait.millis(), LONGEST_WAIT_MILLIS));
          }
          next.put(id, wait);
        });
    waits = next;
    return due;
  }

  /** For a controller that is not the active one, and so does not watch. */
  void forget() {
    waits = Map.of();
  }
}
