package baton.review.differential;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import baton.review.differential.ScratchHost.EntityName;
import baton.steps.calls.Endpoint;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;

/** Makes up calls from the signatures of workflows. */
final class CallGenerator extends ArgumentGenerator {
  private final ArgumentPool pool;
  private final Duration longestPause;
  private long timeMillis = Instant.parse("2025-01-01T12:00:00Z").toEpochMilli();

  /** The keys of the entities that the call in hand may find, oldest first. */
  private Map<String, List<String>> keysByType = Map.of();

  /** Whether all numbers of the call in hand are small, as counts and indexes often must be. */
  private boolean hasSmallNumbers;

  /** The pause before each call is of any magnitude up to the longest. */
  CallGenerator(long seed, Duration longestPause, ArgumentPool pool) {
    super(new Random(seed));
    this.longestPause = longestPause;
    this.pool = pool;
  }

  /** It prefers the entities that exist, so that most calls get somewhere. */
  GeneratedCall callOfAny(List<Endpoint> workflows, Set<EntityName> existing) {
    keysByType =
        existing.stream()
            .collect(
                groupingBy(EntityName::type, TreeMap::new, mapping(EntityName::key, toList())));
    timeMillis += longestPause.toMillis() >> random.nextInt(16);
    hasSmallNumbers = random.nextInt(3) == 0;
    Endpoint workflow = anyOf(workflows);
    return new GeneratedCall(
        workflow,
        workflow.isStatic() ? null : keyOf(workflow.owner().getSimpleName()),
        argumentsFor(workflow),
        Long.toHexString(random.nextLong()),
        timeMillis);
  }

  @Override
  protected String word() {
    return anyOf(pool.words());
  }

  @Override
  protected int number() {
    return hasSmallNumbers || random.nextInt(5) == 0 ? random.nextInt(4) : anyOf(pool.numbers());
  }

  @Override
  protected String text(boolean isLikelyAKey) {
    return !keysByType.isEmpty() && random.nextInt(4) < (isLikelyAKey ? 3 : 1)
        ? keyOf(anyOf(List.copyOf(keysByType.keySet())))
        : anyOf(pool.words());
  }

  /** Most calls name the oldest entity, so that it comes to hold several keys. */
  @Override
  protected String keyOf(String typeName) {
    List<String> keys = keysByType.getOrDefault(typeName, pool.words());
    return random.nextInt(3) > 0 ? keys.getFirst() : anyOf(keys);
  }
}
