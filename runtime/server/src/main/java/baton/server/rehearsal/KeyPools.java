package baton.server.rehearsal;

import baton.server.rehearsal.CallPattern.Slot;
import baton.server.worker.StateSampler;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;

/** For each entity class, some keys that exist, and a guess at how many do. */
final class KeyPools {
  private static final int MAX_KEYS_OF_A_TYPE = 2_048;

  private final Random random;
  private final Map<String, List<String>> keysByType = new HashMap<>();
  private final Map<String, Long> countsByType = new HashMap<>();
  private Set<String> closedTypes = Set.of();

  /** Only this many of each pool's first keys are drawn, since each new one must be fetched. */
  private int reach = 16;

  KeyPools(Random random) {
    this.random = random;
  }

  /**
   * From now on, only the classes that have no keys yet get any. A made-up entity often lacks its
   * companions, such as an event its sections, so a real one is better.
   */
  void closeKnownTypes() {
    closedTypes = Set.copyOf(keysByType.keySet());
  }

  void add(StateSampler.Keys keys) {
    if (closedTypes.contains(keys.typeName())) {
      return;
    }
    countsByType.merge(keys.typeName(), keys.count(), Long::sum);
    for (String key : keys.some()) {
      List<String> pool = keysByType.computeIfAbsent(keys.typeName(), _ -> new ArrayList<>());
      if (pool.size() < MAX_KEYS_OF_A_TYPE) {
        pool.add(key);
      }
    }
  }

  /** A slot for the keys of any class, or that one if no key is known. */
  Slot anyKeyOr(Slot otherwise) {
    List<String> typeNames = List.copyOf(keysByType.keySet());
    return typeNames.isEmpty()
        ? otherwise
        : new CallPattern.KeyOf(typeNames.get(random.nextInt(typeNames.size())));
  }

  /** Empty if none is known. */
  List<String> keysOf(String typeName) {
    return keysByType.getOrDefault(typeName, List.of());
  }

  long countOf(String typeName) {
    return countsByType.getOrDefault(typeName, 0L);
  }

  /** Any that the slot allows. */
  String textFor(Slot slot) {
    return switch (slot) {
      case CallPattern.Fixed(String text) -> text;
      case CallPattern.Integers(int first, int count) ->
          Long.toString((long) first + random.nextInt(count));
      case CallPattern.Fresh _ -> freshText();
      case CallPattern.KeyOf(String typeName) ->
          keysOf(typeName).get(random.nextInt(Math.min(reach, keysOf(typeName).size())));
    };
  }

  void reachAll() {
    reach = MAX_KEYS_OF_A_TYPE;
  }

  String freshText() {
    return Long.toHexString(random.nextLong() | Long.MIN_VALUE);
  }
}
