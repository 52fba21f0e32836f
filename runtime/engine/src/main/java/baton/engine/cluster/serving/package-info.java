/**
 * Connects the scheduler's actors to a generation, through {@code Scheduler}. Each worker has one
 * shard, on its own thread, and a host and a slow host, each on a {@code HostDriver}. The leader
 * also has the {@code Ordering}.
 */
package baton.engine.cluster.serving;
