package baton.engine.scheduler.common;

import baton.abi.EntityType;
import baton.engine.batch.Batch;
import baton.engine.scheduler.wire.ActorMessage;
import baton.engine.scheduler.wire.KeyTypes;
import baton.engine.scheduler.wire.Topology;
import baton.engine.settings.Tuning;
import baton.steps.Facts;
import baton.steps.Limits;
import baton.steps.program.Program;
import java.util.Set;

/**
 * What every actor of a generation is built from. It is immutable.
 *
 * @param budgets this worker's budgets, and the size of its cache
 * @param first the position, the earliest time, the seed and the limits of the generation
 * @param fingerprintKey the secret key of the hash in request records
 * @param queuesHeavyAtOrigins false while the cluster version lacks the messages for that
 * @param forwardsLuggage likewise
 * @param suspectTypes the classes of which an entity has passed every check and yet failed to
 *     encode. Only hosts write those, and encode each after each request, in time to abort that
 */
public record ActorContext(
    Program program,
    KeyTypes types,
    Topology topology,
    SchedulerTuning tuning,
    Tuning budgets,
    Batch first,
    long fingerprintKey,
    PeerMemory peers,
    boolean queuesHeavyAtOrigins,
    boolean forwardsLuggage,
    Set<String> suspectTypes) {
  /** In place of a time to wake, for an actor that only waits for messages. */
  public static final long NEVER = Long.MAX_VALUE;

  /** Luggage is bounded by its stored size, so it stays decoded only if that adds this at most. */
  public static final int MAX_UNCOUNTED_BYTES = 1 << 10;

  /** Smaller replies and continuations are bounded by the number of open requests. */
  public static final int MIN_COUNTED_MESSAGE_BYTES = 4 << 10;

  /** So are this many keys of each request. One with more is <em>wide</em>, and its keys count. */
  public static final int MAX_UNCOUNTED_KEYS = 32;

  /** About what an actor spends on keeping track of one object, however small that is. */
  public static final int BYTES_FOR_A_KEY = 512;

  private static final int SHARDS_FOR_A_HINTS_LIFE = 16;
  private static final int MAX_HINT_LIVES = 16;

  public ActorContext(
      Program program,
      Topology topology,
      SchedulerTuning tuning,
      Tuning budgets,
      Batch first,
      long fingerprintKey) {
    this(
        program,
        new KeyTypes(program.entityTypes()),
        topology,
        tuning,
        budgets,
        first,
        fingerprintKey,
        PeerMemory.EQUAL,
        /* queuesHeavyAtOrigins= */ true,
        /* forwardsLuggage= */ true,
        Set.of());
  }

  public ActorContext withPeers(PeerMemory others) {
    return new ActorContext(
        program,
        types,
        topology,
        tuning,
        budgets,
        first,
        fingerprintKey,
        others,
        queuesHeavyAtOrigins,
        forwardsLuggage,
        suspectTypes);
  }

  public ActorContext withMessages(boolean queues, boolean forwards) {
    return new ActorContext(
        program,
        types,
        topology,
        tuning,
        budgets,
        first,
        fingerprintKey,
        peers,
        queues,
        forwards,
        suspectTypes);
  }

  public ActorContext withSuspectTypes(Set<String> names) {
    return new ActorContext(
        program,
        types,
        topology,
        tuning,
        budgets,
        first,
        fingerprintKey,
        peers,
        queuesHeavyAtOrigins,
        forwardsLuggage,
        names);
  }

  /** Whether hosts keep their work for a failover. That came with the same cluster version. */
  public boolean keepsWork() {
    return forwardsLuggage && topology.shardCount() > 1;
  }

  public boolean isSuspect(EntityType type) {
    return !suspectTypes.isEmpty() && suspectTypes.contains(type.name());
  }

  /** What a request may use anywhere but on a slow host. */
  public Limits budget() {
    return budgets.budgetWithin(first.limits());
  }

  /** The unit in which each actor bounds the bytes of the objects that it has or lends. */
  public long roomBytes() {
    return Math.min(
        Math.max(budgets.cacheBytes(), tuning.minRoomBytes()), budgets.budgetBytes() / 2);
  }

  /**
   * Each origin of a large cluster meets an object less often, so its hints last longer. An owner
   * is then asked as often as in a small one. The gain is in journal page 259.
   */
  public int hintMillis() {
    return tuning.hintMillis()
        * Math.clamp(topology.shardCount() / SHARDS_FOR_A_HINTS_LIFE, 1, MAX_HINT_LIVES);
  }

  public Batch batchOf(ActorMessage.Placed placed) {
    return first.movedTo(placed.firstPosition(), placed.timeMillis(), placed.idRules());
  }

  /** For a run that only finds keys. Its position merely differs from those of all other runs. */
  public Facts provisionalFacts(long age, long timeMillis, Limits limits) {
    return new Facts(-1 - age, timeMillis, first.seedHigh(), first.seedLow(), limits);
  }
}
