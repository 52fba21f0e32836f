package baton.engine.cluster.port;

/**
 * The interfaces through which a worker reaches the world. The server and the simulator each
 * implement them.
 */
public record WorkerPorts(Platform platform, Log log, Disk disk, ProgramLoader programLoader) {}
