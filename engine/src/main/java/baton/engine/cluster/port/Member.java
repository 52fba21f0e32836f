package baton.engine.cluster.port;

/**
 * One run of one worker process.
 *
 * @param name stays the same across restarts, and stands for the disk in placement
 * @param address where other workers reach it
 * @param incarnation random for each start of the process
 */
public record Member(String name, String address, long incarnation) {}
