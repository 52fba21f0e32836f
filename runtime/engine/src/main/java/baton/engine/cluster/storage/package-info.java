/**
 * Snapshots as bytes in the log and on a disk. A delta only sets or deletes keys, so applying one
 * twice, or on top of part of a later one, does no harm. That is why nothing here needs to be
 * atomic.
 *
 * <p>A <em>chunk</em> is a compressed part of a base, a layer or a delta, with the changes to a few
 * partitions. A disk that lacks some is restored from the log, in steps that a failed read does not
 * undo ({@code Restore}), and on several cores if the cluster waits for it ({@code RestoreRunner}).
 * If a worker applies whose disk has what an owner is still fetching, the leader plans again at
 * once. Reads and appends get smaller and more patient on a slow link.
 *
 * <p>A new standby or a joiner is <em>filled</em> from the owners' disks instead, with the deltas
 * of that time on top ({@code FillSource}, {@code FillReceiver}). If a fill fails, a paced restore
 * takes its place.
 */
package baton.engine.cluster.storage;
