package baton.engine.settings;

import baton.steps.Help;
import baton.steps.Limits;
import baton.steps.Range;
import java.util.Map;

/**
 * The scheduler's settings. They affect speed, and never a result, except that a request aborts if
 * its objects do not fit {@code budgetBytes}.
 *
 * @param maxWorkersWithoutHubs with more workers than this, packets go through one hub in each row
 *     of the grid.
 * @param maxHops a continuation stops after this many visits, and its request goes to a host.
 * @param budgetTurns a request that needs more loop turns than this goes to a slow host.
 * @param budgetCalls likewise for calls between entities.
 * @param budgetAllocatedBytes likewise for the bytes that it allocates, and for those that one
 *     visit decodes or searches.
 * @param maxUnsettledReplyBytes a host runs no further request while it has made this many bytes of
 *     large replies whose batches are not committed.
 * @param strikesBeforeOverdue after this many strikes a request is overdue, and bars younger ones
 *     from its objects.
 */
public record Tuning(
    @Agreed @Range(min = 1) int maxWorkersWithoutHubs,
    @Agreed @Range(min = 1, max = 10_000) int maxHops,
    @Help(
            "The memory for the entities of one request, or of one slice of a replay, on a "
                + "worker. A request whose entities do not fit it aborts. By default it is a sixteenth of the heap, shown here for 2 GB.")
        @Range(min = 1 << 10, max = Range.HEAP)
        long budgetBytes,
    @Range(min = 1) long budgetTurns,
    @Range(min = 1) int budgetCalls,
    @Range(min = 1) long budgetAllocatedBytes,
    @Range(min = 0) long maxUnsettledReplyBytes,
    @Range(min = 1, max = 1_000) int strikesBeforeOverdue,
    @Help(
            "Half the encoded size of the busy entities that a host keeps decoded between "
                + "requests. Here and in budgetBytes, an entity counts as at least a quarter of its "
                + "decoded size.")
        @Range(min = 0, max = Range.HEAP)
        long cacheBytes) {
  public static final Tuning DEFAULT =
      new Tuning(
          /* maxWorkersWithoutHubs= */ 256,
          /* maxHops= */ 64,
          /* budgetBytes= */ 128 << 20,
          /* budgetTurns= */ 200_000,
          /* budgetCalls= */ 4_096,
          /* budgetAllocatedBytes= */ 2 << 20,
          /* maxUnsettledReplyBytes= */ 2 << 20,
          /* strikesBeforeOverdue= */ 18,
          /* cacheBytes= */ 32 << 20);

  public Tuning {
    RangeCheck.require(
        Tuning.class,
        maxWorkersWithoutHubs,
        maxHops,
        budgetBytes,
        budgetTurns,
        budgetCalls,
        budgetAllocatedBytes,
        maxUnsettledReplyBytes,
        strikesBeforeOverdue,
        cacheBytes);
  }

  /** A copy with another value for the setting of that name. */
  public Tuning with(String name, Object value) {
    return SettingsTable.with(this, Map.of(name, value.toString()), Long.MAX_VALUE);
  }

  /** What a request may use anywhere but on a slow host. */
  public Limits budgetWithin(Limits limits) {
    return new Limits(
        Math.min(limits.calls(), budgetCalls),
        limits.depth(),
        Math.min(limits.loopTurns(), budgetTurns),
        Math.min(limits.allocatedBytes(), budgetAllocatedBytes),
        limits.valueBytes());
  }
}
