package baton.engine.cluster.control;

import baton.engine.cluster.port.Crash;
import baton.engine.cluster.port.Crash.Suspect;
import java.util.List;
import java.util.stream.Stream;

/**
 * The request IDs that no worker runs, because crashes in two generations found them running. One
 * crash proves nothing, since any kill of a busy worker finds some request running.
 *
 * @param requests oldest first
 * @param unexplained the last crashes that name no quarantined request, oldest first
 * @param releaseGeneration that of the last release. Earlier crashes are ignored, or workers that
 *     come back late would undo it.
 */
public record Quarantine(List<Suspect> requests, List<Crash> unexplained, long releaseGeneration)
    implements Entry {
  public static final Quarantine EMPTY = new Quarantine(List.of(), List.of(), 0);

  // It is logged again with each snapshot, so it must stay small. The oldest make way.
  private static final int MOST_REQUESTS = 256;
  private static final int MOST_UNEXPLAINED = 16;

  public boolean holds(String requestId) {
    return requests.stream().anyMatch(request -> request.requestId().equals(requestId));
  }

  /**
   * A crash may be reported more than once. It convicts one request at most, which clears the
   * others that were running beside it.
   */
  public Quarantine after(Crash crash) {
    if (crash.generation() < releaseGeneration
        || unexplained.contains(crash)
        || requests.stream().anyMatch(held -> crash.names(held.requestId()))) {
      return this;
    }
    for (Suspect suspect : crash.suspects()) {
      String id = suspect.requestId();
      if (unexplained.stream()
          .anyMatch(old -> old.generation() != crash.generation() && old.names(id))) {
        return new Quarantine(
            append(requests, suspect, MOST_REQUESTS),
            unexplained.stream().filter(old -> !old.names(id)).toList(),
            releaseGeneration);
      }
    }
    return new Quarantine(
        requests, append(unexplained, crash, MOST_UNEXPLAINED), releaseGeneration);
  }

  public Quarantine without(String requestId, long generation) {
    return new Quarantine(
        requests.stream().filter(request -> !request.requestId().equals(requestId)).toList(),
        unexplained,
        generation);
  }

  private static <T> List<T> append(List<T> list, T last, int mostCount) {
    return Stream.concat(list.stream(), Stream.of(last))
        .skip(Math.max(0, list.size() + 1 - mostCount))
        .toList();
  }
}
