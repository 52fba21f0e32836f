package baton.engine.cluster.port;

/** Everything that a worker is plugged into. */
public record Ports(Effects effects, Log log, Disk disk, Programs programs) {}
