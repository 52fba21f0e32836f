package baton.engine.cluster.scheduling;

/**
 * How far one member has got. Each figure is zero until it is known in this generation.
 *
 * @param ranPosition and {@code ranTimeMillis} are those of the latest requests that have run,
 *     whether or not they are committed
 * @param committedPosition every position before it is committed or void
 * @param earliestTimeMillis no further request gets an earlier time
 * @param replayStuckAt by the worker's clock, when a replay counts as stuck unless it takes a step
 */
public record SchedulerProgress(
    long ranPosition,
    long ranTimeMillis,
    long committedPosition,
    long earliestTimeMillis,
    long replayStuckAt) {}
