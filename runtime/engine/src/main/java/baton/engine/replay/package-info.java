/**
 * Runs logged batches again, in bounded memory, and checks them against the log. It knows no
 * scheduler.
 *
 * <p>A replay starts at the last snapshot. After a failover it starts at the next snapshot's cut
 * instead, if that is a {@code SettledCut} and every member has its partitions' deltas in memory.
 *
 * <p>A replay strikes nothing, and runs side by side, on threads of its own. The log says who ran
 * each batch, and which keys it read and wrote. One runner's batches go to one worker, as a
 * <em>lane</em> ({@code LaneAssignment}). Each owner plans how the versions of its objects pass
 * from lane to lane ({@code VersionRouter}), so a batch waits only for those that wrote what it
 * reads.
 *
 * <p>A host that has survived need not run its batches again. It has <em>kept its work</em>: every
 * version that it let out, and its residents' last ones. If all its batches are committed ({@code
 * KeptBatches}), it sends those versions to the owners, whose plans then take them in place of a
 * lane's. If that first try is given up, the replay begins again with every batch.
 *
 * <p>A crowded lane keeps some objects only as stored. If even that does not fit, nothing of that
 * stretch is kept, and one worker runs it in order, in <em>slices</em> of as many calls as fit its
 * memory. So it does with a log that names no runners, as those of 0.2 do. If the owners fill up
 * with changes, the replay stops for a snapshot, even within a batch. So one worker can replay what
 * many ran. A request that ran on a larger worker, and would fill this one's heap, stops the replay
 * ({@code CallFootprint}, {@code AllocationCap}). The leader then takes in each worker that
 * applies, and tries again.
 *
 * <p>A batch's <em>digest</em> covers its replies, and each entity that it changed, with its timers
 * and effects ({@code EntityChange}). If it is not the first run's, the batch's notes tell in what
 * it differs ({@code BatchComparison}), and {@code DigestCheck} whether the replay may go on. Only
 * the coordinator decides that, so a lane gives up at such a batch. The owners hash the writes of a
 * request that stands, and tell its origin. A host hashes its own, but leaves out large, busy
 * entities that it has no time for ({@code DigestBudget}), and names those in the log.
 */
package baton.engine.replay;
