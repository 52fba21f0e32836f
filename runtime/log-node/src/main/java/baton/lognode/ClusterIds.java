package baton.lognode;

import java.util.OptionalLong;
import org.apache.kafka.common.Uuid;

/**
 * The ID of a log is random, so that no disk of another can pass for one of its own. It begins with
 * the time at which the log was founded. Those that 0.2.0 made read as a time in 1970.
 */
final class ClusterIds {
  private static final int RANDOM_HIGH_BITS = 16;

  private ClusterIds() {}

  static String draw(long nowMillis) {
    Uuid random = Uuid.randomUuid();
    long highBits = random.getMostSignificantBits() >>> (Long.SIZE - RANDOM_HIGH_BITS);
    return new Uuid(nowMillis << RANDOM_HIGH_BITS | highBits, random.getLeastSignificantBits())
        .toString();
  }

  /** It rests on the founders' clocks, so it may only be a reason to refuse. */
  static boolean isLater(String id, String other) {
    return foundedMillis(id).orElse(0) > foundedMillis(other).orElse(Long.MAX_VALUE);
  }

  private static OptionalLong foundedMillis(String id) {
    try {
      return OptionalLong.of(Uuid.fromString(id).getMostSignificantBits() >>> RANDOM_HIGH_BITS);
    } catch (IllegalArgumentException damaged) {
      return OptionalLong.empty();
    }
  }
}
