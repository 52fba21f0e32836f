package baton.server.kafka;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Decides when a worker that cannot reach a broker asks Kafka to have other brokers lead its
 * streams, and when to move them back. Kafka would not do so itself while its controller can reach
 * that broker. It only reorders a stream's replicas, so every record keeps all its copies.
 *
 * <p>Time is counted in rounds of probes (roll calls) that some broker answered, so that no broker
 * is blamed for a pause of this worker, or for its being cut off from the whole log.
 */
final class LeaderReassignment {
  static final int PROBE_MILLIS = 250;

  /** By then Kafka has replaced a leader that is dead. */
  static final int SILENT_CALLS = 4;

  /** A worker that waits much longer loses its place in the cluster, which costs more. */
  private static final int MAX_SILENT_CALLS = 8;

  private static final int MAX_WORKERS_AT_LEAST_PATIENCE = 16;

  static final int CALM_PROBES = 30_000 / PROBE_MILLIS;
  private static final int MAX_CALM_PROBES = 32 * CALM_PROBES;

  /** Workers with different cuts could otherwise pass the streams around for ever. */
  private static final int MOVES_IN_A_ROW = 2;

  private final Map<Integer, Integer> missedCalls = new HashMap<>();
  private int credit = MOVES_IN_A_ROW * CALM_PROBES;
  private int calmCalls;
  private int neededCalmCalls = CALM_PROBES;
  private boolean diverted;
  private boolean leadersAnswer = true;

  /** New orders of the replicas, by stream. */
  record Move(Map<Integer, List<Integer>> orders, Set<Integer> avoided) {}

  /** Returns a move with no orders if nothing is to be done. */
  Move after(Set<Integer> answered, List<Replicas> streams, int workerCount) {
    credit = Math.min(credit + 1, MOVES_IN_A_ROW * CALM_PROBES);
    Set<Integer> brokers = brokersIn(streams, Replicas::order);
    brokers.forEach(broker -> missedCalls.merge(broker, 1, Integer::sum));
    missedCalls.keySet().removeIf(broker -> answered.contains(broker) || !brokers.contains(broker));
    if (!reachesHalf(answered, streams)) {
      // When this worker's cut heals, the broker that it reaches last must not be blamed for it.
      missedCalls.replaceAll((_, _) -> 1);
    }
    leadersAnswer = streams.stream().noneMatch(stream -> missedCalls.containsKey(stream.leader()));
    boolean calm =
        missedCalls.isEmpty()
            && streams.stream().allMatch(stream -> stream.inSync().containsAll(stream.order()));
    calmCalls = calm ? calmCalls + 1 : 0;
    if (diverted && calmCalls >= neededCalmCalls) {
      return new Move(ordersOf(streams, LeaderReassignment::evenlySpread), Set.of());
    }
    Set<Integer> silent = new TreeSet<>(missedCalls.keySet());
    silent.removeIf(broker -> missedCalls.get(broker) < silentCallsAmong(workerCount));
    boolean silentLeads = streams.stream().anyMatch(stream -> silent.contains(stream.leader()));
    return silentLeads && credit >= CALM_PROBES
        ? new Move(ordersOf(streams, stream -> avoiding(silent, stream)), silent)
        : new Move(Map.of(), Set.of());
  }

  /** Kafka has answered the move, if only to refuse it. */
  void made(Move move) {
    diverted = !move.avoided().isEmpty();
    missedCalls.clear(); // The brokers need a moment to hear of it.
    if (diverted) {
      credit -= CALM_PROBES;
    } else {
      // Other workers may still be cut off, or the cut may come and go.
      neededCalmCalls = Math.min(2 * neededCalmCalls, MAX_CALM_PROBES);
    }
  }

  /** Whether that broker missed the last roll call. */
  boolean isSilent(int broker) {
    return missedCalls.containsKey(broker);
  }

  /** False once more roll calls would change nothing, until an append is late again. */
  boolean isWatching() {
    return diverted || !leadersAnswer;
  }

  /**
   * One more for each doubling of a large cluster. Any one worker may ask for a move, and then all
   * reconnect at once, which can make the next broker miss its roll calls.
   */
  private static int silentCallsAmong(int workerCount) {
    int calls = SILENT_CALLS;
    for (long size = MAX_WORKERS_AT_LEAST_PATIENCE; size < workerCount; size *= 2) {
      calls++;
    }
    return Math.min(calls, MAX_SILENT_CALLS);
  }

  /**
   * A worker that misses most of the working brokers is the one at fault, and blames none of them.
   */
  private static boolean reachesHalf(Set<Integer> answered, List<Replicas> streams) {
    Set<Integer> working = brokersIn(streams, Replicas::inSync);
    return 2 * working.stream().filter(answered::contains).count() >= working.size();
  }

  private static Set<Integer> brokersIn(
      List<Replicas> streams, Function<Replicas, List<Integer>> part) {
    return streams.stream().map(part).flatMap(List::stream).collect(Collectors.toSet());
  }

  private static Map<Integer, List<Integer>> ordersOf(
      List<Replicas> streams, Function<Replicas, List<Integer>> order) {
    return streams.stream().collect(Collectors.toMap(Replicas::stream, order));
  }

  /** Last in every stream, so that the silent do not inherit one when another broker fails. */
  private static List<Integer> avoiding(Set<Integer> silent, Replicas stream) {
    return stream.order().stream()
        .sorted(
            Comparator.comparing((Integer broker) -> silent.contains(broker))
                .thenComparing(broker -> !stream.inSync().contains(broker)))
        .toList();
  }

  private static List<Integer> evenlySpread(Replicas stream) {
    List<Integer> order = new ArrayList<>(new TreeSet<>(stream.order()));
    Collections.rotate(order, -stream.stream());
    return order;
  }
}
