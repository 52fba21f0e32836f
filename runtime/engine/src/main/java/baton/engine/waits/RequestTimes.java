package baton.engine.waits;

/**
 * When one request reached each stage, by the monotonic clock of its origin.
 *
 * @param admittedNanos when it left the admission queue for the last time
 * @param ranNanos when its origin had its result
 * @param host null unless it was heavy, or waited long at a host
 */
public record RequestTimes(long admittedNanos, long ranNanos, long committedNanos, HostWait host) {}
