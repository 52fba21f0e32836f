package baton.engine.cluster.wire;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.ToLongFunction;

/**
 * The network latency between this worker and its peers. A busy host delays some pings and a slow
 * network delays them all, so the figure for each peer is the least of its last few round trips. A
 * slow peer spoils only its own figure, so the result is the median of those.
 */
public final class RoundTrips {
  /** A latency below this is never blamed. Zones of one region are a few milliseconds apart. */
  public static final long HARMLESS_MICROS = 10_000;

  private static final int SAMPLE_COUNT = 5;

  /** With fewer, two slow peers would make this worker look slow. */
  public static final int ENOUGH_PEERS = 3;

  private final int minPeerCount;
  private final Map<String, ArrayDeque<Long>> samplesByPeer = new HashMap<>();
  private final Set<String> heard = new HashSet<>();

  public RoundTrips(int peerCount) {
    minPeerCount = Math.clamp(peerCount, 1, ENOUGH_PEERS);
  }

  public void add(String peer, long micros) {
    ArrayDeque<Long> samples = samplesByPeer.computeIfAbsent(peer, _ -> new ArrayDeque<>());
    samples.add(micros);
    if (samples.size() > SAMPLE_COUNT) {
      samples.remove();
    }
    heard.add(peer);
  }

  /** Over the peers that have answered since the last call. Empty if those are too few. */
  public OptionalLong takeLatencyMicros() {
    return take(Collections::min);
  }

  /** Likewise, but by each peer's mean, which also shows what delays only some pings. */
  public OptionalLong takeMeanMicros() {
    return take(samples -> samples.stream().mapToLong(Long::longValue).sum() / SAMPLE_COUNT);
  }

  private OptionalLong take(ToLongFunction<ArrayDeque<Long>> figureOfAPeer) {
    long[] figures =
        heard.stream()
            .map(samplesByPeer::get)
            .filter(samples -> samples.size() == SAMPLE_COUNT)
            .mapToLong(figureOfAPeer)
            .sorted()
            .toArray();
    heard.clear();
    return figures.length < minPeerCount
        ? OptionalLong.empty()
        : OptionalLong.of(figures[(figures.length - 1) / 2]);
  }
}
