package baton.engine.cluster.port;

import baton.steps.bytes.Tag;

/**
 * The identity of one worker process, from its start to its end.
 *
 * @param name stays the same across restarts, and stands for the disk in placement
 * @param address where other workers reach it
 * @param zone names the machines that may fail together with this one; empty if none was given
 * @param incarnation random for each start of the process
 * @param newestVersion the latest {@link ClusterVersion} that it supports. Zero in format 14.
 */
public record ClusterMember(
    @Tag(1) String name,
    @Tag(2) String address,
    @Tag(3) String zone,
    @Tag(4) long incarnation,
    @Tag(5) int newestVersion) {
  /** A process of this build. */
  public ClusterMember(String name, String address, String zone, long incarnation) {
    this(name, address, zone, incarnation, ClusterVersion.NEWEST);
  }
}
