package baton.engine.cluster.pending;

import baton.engine.cluster.layout.BroadcastTree;
import baton.engine.cluster.port.ClusterVersion;
import baton.engine.cluster.support.WorkerClock;
import baton.engine.cluster.wire.MemberChannel;
import baton.engine.cluster.wire.Message.EffectWait;
import baton.engine.cluster.wire.Message.EffectWaits;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The waits that receivers have asked for, as with {@code Retry-After}. Every member is told of
 * each, and keeps it across generations, so it holds whoever owns the effect's sender next.
 */
public final class AskedWaits {
  /** Further ones last only as long as their generation. */
  private static final int MAX_COUNT = 1 << 15;

  private static final long MILLIS_BETWEEN_CLEARINGS = 1_000;

  private final WorkerClock clock;
  private final Map<String, Long> endsByEffect = new LinkedHashMap<>();
  private final Set<String> untold = new LinkedHashSet<>();
  private long clearedMillis;

  public AskedWaits(WorkerClock clock) {
    this.clock = clock;
    clearedMillis = clock.realMillis();
  }

  /** This worker's own call has been asked to wait. */
  void asked(String effectId, long millis) {
    if (note(effectId, millis)) {
      untold.add(effectId);
    }
  }

  public void heard(EffectWaits told) {
    told.waits().forEach(wait -> note(wait.effectId(), wait.millis()));
  }

  long millisLeft(String effectId) {
    return endsByEffect.get(effectId) instanceof Long end
        ? Math.max(0, end - clock.realMillis())
        : 0;
  }

  /**
   * Tells the newcomers of a generation all that has been asked so far. Two members do, since the
   * leader may be a newcomer itself.
   */
  public void tellAll(MemberChannel channel) {
    if (channel.self() <= BroadcastTree.LEADER + 1) {
      untold.addAll(endsByEffect.keySet());
    }
    tell(channel);
  }

  public void tell(MemberChannel channel) {
    if (untold.isEmpty()) {
      return;
    }
    List<EffectWait> waits =
        untold.stream()
            .map(id -> new EffectWait(id, millisLeft(id)))
            .filter(wait -> wait.millis() > 0)
            .toList();
    untold.clear();
    if (!waits.isEmpty() && channel.roster().version() >= ClusterVersion.V0_3_1) {
      channel.send(BroadcastTree.LEADER, new EffectWaits(waits));
    }
  }

  /** Returns false if there is no room for it. */
  private boolean note(String effectId, long millis) {
    long now = clock.realMillis();
    if (now - clearedMillis >= MILLIS_BETWEEN_CLEARINGS) {
      clearedMillis = now;
      endsByEffect.values().removeIf(end -> end <= now);
      untold.retainAll(endsByEffect.keySet());
    }
    boolean fits = endsByEffect.size() < MAX_COUNT || endsByEffect.containsKey(effectId);
    if (fits) {
      endsByEffect.merge(effectId, now + millis, Math::max);
    }
    return fits;
  }
}
