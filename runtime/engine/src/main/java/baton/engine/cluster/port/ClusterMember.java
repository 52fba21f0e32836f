package baton.engine.cluster.port;

/**
 * The identity of one worker process, from its start to its end.
 *
 * @param name stays the same across restarts, and stands for the disk in placement
 * @param address where other workers reach it
 * @param zone names the machines that may fail together with this one; empty if none was given
 * @param incarnation random for each start of the process
 */
public record ClusterMember(String name, String address, String zone, long incarnation) {}
