package baton.engine.cluster.port;

import baton.steps.bytes.Tag;

/**
 * The identity of one worker process, from its start to its end.
 *
 * @param name stays the same across restarts, and stands for the disk in placement
 * @param address where other workers reach it
 * @param zone names the machines that may fail together with this one; empty if none was given
 * @param incarnation differs for each start of the process. See {@link #incarnationOn}
 * @param newestVersion the latest {@link ClusterVersion} that it supports. Zero in format 14.
 */
public record ClusterMember(
    @Tag(1) String name,
    @Tag(2) String address,
    @Tag(3) String zone,
    @Tag(4) long incarnation,
    @Tag(5) int newestVersion) {
  private static final int RANDOM_BITS = 44;

  /** A process of this build. */
  public ClusterMember(String name, String address, String zone, long incarnation) {
    this(name, address, zone, incarnation, ClusterVersion.NEWEST);
  }

  /**
   * An incarnation whose first 20 bits stand for the machine, much as a UUID may hold its node. A
   * field of its own would be dropped from each roster that a leader of 0.3.1 writes. Two machines
   * with the same bits only look like one to placement.
   */
  public static long incarnationOn(int machine, long random) {
    return (long) machine << RANDOM_BITS | random >>> (Long.SIZE - RANDOM_BITS);
  }

  /** Equal for the workers of one machine. Random if it lacks {@link ClusterVersion#V0_4_0}. */
  public int machine() {
    return (int) (incarnation >>> RANDOM_BITS);
  }

  /** Its address without the port. */
  public String host() {
    int colon = address.lastIndexOf(':');
    return colon < 0 ? address : address.substring(0, colon);
  }
}
