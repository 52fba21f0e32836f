package baton.engine.settings;

import baton.steps.Help;
import baton.steps.Limits;
import baton.steps.Range;
import java.util.Map;

/**
 * The scheduler's settings. They affect speed, and never a result, except that a request aborts if
 * its objects do not fit {@code budgetBytes}.
 *
 * @param maxWorkersWithoutHubs with more workers than this, rounds go through one hub in each row
 *     of the grid.
 * @param minHops continuations hop at least this often, unless all end sooner.
 * @param maxHops no batch hops more often than this.
 * @param hoppingPercent hopping goes on while this share of the batch is under way and has met no
 *     conflict.
 * @param usualHops after this many hops, a worker that has also waited {@code hopWaitMillis} for
 *     the others asks for no more, except along chains. Where rounds are slow, a long loop is
 *     quicker in a huddle.
 * @param hopWaitMillis see {@code usualHops}.
 * @param budgetMillis how long a worker may spend on one batch's huddle, or on all its hops. One
 *     hop gets half. Hopping for only a few requests also ends after twice this, waits included.
 * @param budgetTurns a request that needs more loop turns than this is rehearsed outside the
 *     batches.
 * @param budgetCalls likewise for calls between entities.
 * @param budgetAllocatedBytes likewise for the bytes that it allocates, and for those that one
 *     visit decodes or searches.
 * @param maxRepeatedTurns the loop turns that a host may spend in one batch on requests whose
 *     rehearsal went stale. A worker also keeps its reservations for no further request after this
 *     many.
 * @param rehearsedSubBatchBytes a sub-batch takes no further rehearsed results after this many
 *     bytes of them. The time budget does not cover checking and logging those.
 * @param missesBeforeRehearsal after this many misses along a chain, or one more otherwise, a
 *     request is rehearsed to find its keys.
 * @param strikesBeforeOverdue after this many strikes a request is overdue, and has its objects
 *     reserved.
 * @param offersToHost whether this worker takes over the largest huddle when it is clearly faster
 *     or has much more memory.
 * @param firstSubBatchSize a worker's first sub-batch in a generation. Cold code is slow, so it
 *     starts small.
 * @param loanCacheBytes like {@code cacheBytes}, for the copies that a worker keeps of other
 *     workers' entities. Zero keeps none.
 */
public record Tuning(
    @Agreed @Range(min = 1) int maxWorkersWithoutHubs,
    @Agreed @Range(min = 1, max = 10_000) int minHops,
    @Agreed @Range(min = 1, max = 10_000) int maxHops,
    @Agreed @Range(min = 0, max = 100) int hoppingPercent,
    @Range(min = 1, max = 10_000) int usualHops,
    @Range(min = 0, max = 600_000) int hopWaitMillis,
    @Range(min = 1, max = 600_000) int budgetMillis,
    @Help(
            "The memory for the entities of one batch, or of one slice of a replay, on a "
                + "worker. A request whose entities do not fit it aborts.")
        @Range(min = 1 << 10, max = Range.HEAP)
        long budgetBytes,
    @Range(min = 1) long budgetTurns,
    @Range(min = 1) int budgetCalls,
    @Range(min = 1) long budgetAllocatedBytes,
    @Range(min = 1) long maxRepeatedTurns,
    @Range(min = 0) long rehearsedSubBatchBytes,
    @Range(min = 1, max = 1_000) int missesBeforeRehearsal,
    @Range(min = 1, max = 1_000) int strikesBeforeOverdue,
    boolean offersToHost,
    @Range(min = 1) int firstSubBatchSize,
    @Help(
            "Half the encoded size of its own entities that a worker keeps decoded between "
                + "batches. Here and in budgetBytes, an entity counts as at least a quarter of its "
                + "decoded size.")
        @Range(min = 0, max = Range.HEAP)
        long cacheBytes,
    @Range(min = 0, max = Range.HEAP) long loanCacheBytes) {
  public static final Tuning DEFAULT =
      new Tuning(
          /* maxWorkersWithoutHubs= */ GridShape.MAX_WORKERS_WITHOUT_HUBS,
          /* minHops= */ 3,
          /* maxHops= */ 128,
          /* hoppingPercent= */ 25,
          /* usualHops= */ 10,
          /* hopWaitMillis= */ 40,
          /* budgetMillis= */ 150,
          /* budgetBytes= */ 128 << 20,
          /* budgetTurns= */ 200_000,
          /* budgetCalls= */ 4_096,
          /* budgetAllocatedBytes= */ 2 << 20,
          /* maxRepeatedTurns= */ 50_000_000,
          /* rehearsedSubBatchBytes= */ 2 << 20,
          /* missesBeforeRehearsal= */ 2,
          /* strikesBeforeOverdue= */ 6,
          /* offersToHost= */ true,
          /* firstSubBatchSize= */ 256,
          /* cacheBytes= */ 32 << 20,
          /* loanCacheBytes= */ 32 << 20);

  public Tuning {
    RangeCheck.require(
        Tuning.class,
        maxWorkersWithoutHubs,
        minHops,
        maxHops,
        hoppingPercent,
        usualHops,
        hopWaitMillis,
        budgetMillis,
        budgetBytes,
        budgetTurns,
        budgetCalls,
        budgetAllocatedBytes,
        maxRepeatedTurns,
        rehearsedSubBatchBytes,
        missesBeforeRehearsal,
        strikesBeforeOverdue,
        offersToHost,
        firstSubBatchSize,
        cacheBytes,
        loanCacheBytes);
  }

  /** A copy with another value for the setting of that name. */
  public Tuning with(String name, Object value) {
    return SettingsTable.with(this, Map.of(name, value.toString()), Long.MAX_VALUE);
  }

  /** What a request may use when it has not been rehearsed. */
  public Limits budgetWithin(Limits limits) {
    return new Limits(
        Math.min(limits.calls(), budgetCalls),
        limits.depth(),
        Math.min(limits.loopTurns(), budgetTurns),
        Math.min(limits.allocatedBytes(), budgetAllocatedBytes),
        limits.valueBytes());
  }
}
