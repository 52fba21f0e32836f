package baton.engine.cluster.scheduling;

/**
 * The state that a snapshot holds, which is that of all requests before the position.
 *
 * @param digest the sum of the hashes of those requests' outcomes
 */
public record CutPoint(long position, long timeMillis, long horizonMillis, long digest) {}
