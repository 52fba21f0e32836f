package baton.engine.cluster.pending;

import baton.steps.bytes.Tag;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The unanswered effects of one class.
 *
 * @param count an estimate, while there are more than a worker keeps on its heap
 * @param failing those whose last delivery failed
 * @param ageMillis of the oldest
 * @param lastError empty unless some are failing
 * @param lastStatus the HTTP status that came with that error, or zero
 */
public record EffectBacklog(
    @Tag(1) String type,
    @Tag(2) long count,
    @Tag(3) long failing,
    @Tag(4) long ageMillis,
    @Tag(5) String lastError,
    @Tag(6) int lastStatus) {

  /** Adds up what several workers report, and gives one for each class that has a backlog. */
  public static List<EffectBacklog> sum(Stream<EffectBacklog> parts) {
    return List.copyOf(
        parts
            .filter(part -> part.count > 0)
            .collect(
                Collectors.toMap(
                    EffectBacklog::type, part -> part, EffectBacklog::plus, TreeMap::new))
            .values());
  }

  private EffectBacklog plus(EffectBacklog other) {
    EffectBacklog worse = other.failing > failing || lastError.isEmpty() ? other : this;
    return new EffectBacklog(
        type,
        count + other.count,
        failing + other.failing,
        Math.max(ageMillis, other.ageMillis),
        worse.lastError,
        worse.lastStatus);
  }
}
