/**
 * Connects the async scheduler's actors to a generation, behind {@code AsyncScheduler}. Each worker
 * has one shard, on its own thread, and a host and a slow host, each on a {@code HostLane}. The
 * leader also has the {@code AsyncOrdering}.
 */
package baton.engine.cluster.async;
