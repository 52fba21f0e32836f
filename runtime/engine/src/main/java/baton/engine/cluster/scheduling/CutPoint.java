package baton.engine.cluster.scheduling;

import baton.engine.cluster.control.Snapshot;

/**
 * The state that a snapshot holds, which is that of all requests before the position.
 *
 * @param digest the sum of the hashes of those requests' outcomes
 */
public record CutPoint(long position, long timeMillis, long horizonMillis, long digest) {
  public static CutPoint of(Snapshot snapshot) {
    return new CutPoint(
        snapshot.position(), snapshot.timeMillis(), snapshot.horizonMillis(), snapshot.digest());
  }
}
