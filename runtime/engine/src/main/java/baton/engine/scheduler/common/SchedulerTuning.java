package baton.engine.scheduler.common;

import baton.engine.settings.SettingsTable;
import baton.engine.settings.Tuning;
import baton.steps.Range;
import java.util.Map;

/**
 * The async scheduler's constants. They affect speed, and never a result. No operator sets them,
 * but the simulator does, so that a short run meets every path.
 *
 * @param sealMicros an actor seals a batch that is not full no sooner than this after its last
 * @param maxBatchSize the most requests in one batch
 * @param deadlineMicros a standing batch strikes the travellers that are not back after this, or
 *     later where journeys usually take long
 * @param shareMillis a read waits this long at most for an identical one to end
 * @param maxHops a traveller stops after this many visits, until its workflow is known
 * @param maxLuggageBytes or once it carries this much
 * @param maxTrials how often a scout runs a request to find its keys
 * @param uselessGuesses scouts stop guessing the keys of a class after half this many in vain
 * @param patternSamples where keys are predicted, at most one request in this many is scouted
 * @param hotUses an object is hot at this count of uses, which halves every second
 * @param sharedUses readers get copies of an object from this count of uses
 * @param usesForAWrite and if at most one in this many is a write. A write costs what so many save
 * @param heatSlotBits an owner counts the uses of two to this power of objects
 * @param largeBytes an object of this size is never luggage, and its requests go to it
 * @param minRoomBytes an actor has this much room for objects, however small the cache is set
 * @param saveStepBytes a host saves about this much for a snapshot between two batches
 * @param digestBytesInAMicro how fast a host may hash larger residents for its digests, on average
 * @param hintMillis how long an origin believes that an object is busy, and where
 * @param idleMillis a host gives back an object that it has not used for between this and twice
 *     this
 * @param convoyLength once this many requests in a row miss one key, those behind them wait
 * @param convoyMillis for at most this long while another has that object
 * @param sharePercent a host keeps this much of an even share of the requests
 * @param partingRequests beyond that, it hands over groups that have this many in a period
 * @param minRemoteReads a request that reads this many busy objects leaves them where they are
 * @param gatheringMillis an origin looks where hosts send its requests in windows of this length
 * @param gatheringWindows and follows suit after this many. The moves of one new hot group end
 *     sooner
 * @param maxMoves hosts send a request on to each other at most this often
 * @param strikesBeforeChasing a request is chased once this many strikes in a row found one key
 *     each
 * @param looksBeforeHurry a queue's asks are hurried after this many looks ahead in vain
 * @param futileFetches a request joins a cohort once it has fetched this many objects in vain
 * @param maxFollows or has waited this often behind others that lacked the same object
 * @param strikesBeforeOverdue a request with this many bars younger ones from its objects
 * @param strikesBeforeReserving after this many more for later stamps, it gets a position ahead of
 *     all others
 * @param firstLead how far ahead that is at first. It doubles with each further strike
 * @param leaseMillis how long an overdue request may keep a position at first, since that holds up
 *     snapshots and effects. It doubles each time that it runs out
 */
public record SchedulerTuning(
    @Range(min = 0) int sealMicros,
    @Range(min = 1) int maxBatchSize,
    @Range(min = 1) int deadlineMicros,
    @Range(min = 1) int shareMillis,
    @Range(min = 1) int maxHops,
    @Range(min = 0) int maxLuggageBytes,
    @Range(min = 0) int maxTrials,
    @Range(min = 1) int uselessGuesses,
    @Range(min = 1) int patternSamples,
    @Range(min = 1) int hotUses,
    @Range(min = 0) int sharedUses,
    @Range(min = 1) int usesForAWrite,
    @Range(min = 0, max = 24) int heatSlotBits,
    @Range(min = 1) int largeBytes,
    @Range(min = 0) int minRoomBytes,
    @Range(min = 0) int saveStepBytes,
    @Range(min = 0) int digestBytesInAMicro,
    @Range(min = 0) int hintMillis,
    @Range(min = 1) int idleMillis,
    @Range(min = 1) int convoyLength,
    @Range(min = 1) int convoyMillis,
    @Range(min = 0) int sharePercent,
    @Range(min = 1) int partingRequests,
    @Range(min = 1) int minRemoteReads,
    @Range(min = 0) int maxMoves,
    @Range(min = 1) int gatheringMillis,
    @Range(min = 0) int gatheringWindows,
    @Range(min = 1) int strikesBeforeChasing,
    @Range(min = 0) int looksBeforeHurry,
    @Range(min = 1) int futileFetches,
    @Range(min = 1) int maxFollows,
    @Range(min = 1) int strikesBeforeOverdue,
    @Range(min = 0) int strikesBeforeReserving,
    @Range(min = 1) int firstLead,
    @Range(min = 1) int leaseMillis) {

  public static final SchedulerTuning DEFAULT =
      new SchedulerTuning(
          /* sealMicros= */ 1_000,
          /* maxBatchSize= */ 500,
          /* deadlineMicros= */ 30_000,
          /* shareMillis= */ 50,
          /* maxHops= */ 64,
          /* maxLuggageBytes= */ 128 << 10,
          /* maxTrials= */ 4,
          /* uselessGuesses= */ 128,
          /* patternSamples= */ 64,
          /* hotUses= */ 12,
          /* sharedUses= */ 12,
          /* usesForAWrite= */ 16,
          /* heatSlotBits= */ 16,
          /* largeBytes= */ 32 << 10,
          /* minRoomBytes= */ 128 << 10,
          /* saveStepBytes= */ 256 << 10,
          /* digestBytesInAMicro= */ 32,
          /* hintMillis= */ 1_000,
          /* idleMillis= */ 1_500,
          /* convoyLength= */ 4,
          /* convoyMillis= */ 150,
          /* sharePercent= */ 100,
          /* partingRequests= */ 24,
          /* minRemoteReads= */ 16,
          /* maxMoves= */ 8,
          /* gatheringMillis= */ 128,
          /* gatheringWindows= */ 3,
          /* strikesBeforeChasing= */ 2,
          /* looksBeforeHurry= */ 2,
          /* futileFetches= */ 1,
          /* maxFollows= */ 18,
          /* strikesBeforeOverdue= */ 18,
          /* strikesBeforeReserving= */ 3,
          /* firstLead= */ 1 << 10,
          /* leaseMillis= */ 500);

  /** The defaults, with those that are also settings. */
  public static SchedulerTuning within(Tuning budgets) {
    return DEFAULT
        .with("strikesBeforeOverdue", budgets.strikesBeforeOverdue())
        .with("maxHops", budgets.maxHops());
  }

  /** A copy with another value for the constant of that name. */
  public SchedulerTuning with(String name, Object value) {
    return with(Map.of(name, value.toString()));
  }

  public SchedulerTuning with(Map<String, String> values) {
    return SettingsTable.with(this, values, Long.MAX_VALUE);
  }
}
