package baton.server.spans;

import baton.engine.waits.HostWait;
import baton.engine.waits.RequestTimes;

/**
 * Where the time of one call went. The four stages follow one another, from its arrival to its
 * reply.
 *
 * @param queueMillis includes parsing, and any generations that ended before it had run
 * @param replyMillis mostly the wait for the other calls of its batch
 * @param host null unless it was heavy, or waited long at a host
 */
public record CallStages(
    double queueMillis, double runMillis, double commitMillis, double replyMillis, HostWait host) {

  public static CallStages of(long arrivedNanos, RequestTimes times, long repliedNanos) {
    return new CallStages(
        millisBetween(arrivedNanos, times.admittedNanos()),
        millisBetween(times.admittedNanos(), times.ranNanos()),
        millisBetween(times.ranNanos(), times.committedNanos()),
        millisBetween(times.committedNanos(), repliedNanos),
        times.host());
  }

  private static double millisBetween(long fromNanos, long toNanos) {
    return Math.round((toNanos - fromNanos) / 1e3) / 1e3;
  }
}
