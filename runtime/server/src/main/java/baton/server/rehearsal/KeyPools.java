package baton.server.rehearsal;

import baton.server.rehearsal.CallPattern.Slot;
import baton.server.worker.StateSampler;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** For each entity class, some keys that exist, and a guess at how many do. */
final class KeyPools {
  private static final int MAX_KEYS_OF_A_TYPE = 2_048;

  private final Random random;
  private final Map<String, List<String>> keysByType = new HashMap<>();
  private final Map<String, Long> countsByType = new HashMap<>();

  KeyPools(Random random) {
    this.random = random;
  }

  void add(StateSampler.Keys keys) {
    countsByType.merge(keys.typeName(), keys.count(), Long::sum);
    for (String key : keys.some()) {
      List<String> pool = keysByType.computeIfAbsent(keys.typeName(), _ -> new ArrayList<>());
      if (pool.size() < MAX_KEYS_OF_A_TYPE) {
        pool.add(key);
      }
    }
  }

  List<String> typeNames() {
    return List.copyOf(keysByType.keySet());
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
      case CallPattern.Fresh _ -> freshText();
      case CallPattern.KeyOf(String typeName) ->
          keysOf(typeName).get(random.nextInt(keysOf(typeName).size()));
    };
  }

  String freshText() {
    return Long.toHexString(random.nextLong() | Long.MIN_VALUE);
  }
}
