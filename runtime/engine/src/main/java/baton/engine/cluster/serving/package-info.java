/**
 * Connects the scheduler's actors to a generation, through {@code Scheduler}. Each worker has one
 * shard, on its own thread, and a host and a slow host, each on a {@code HostDriver}. The leader
 * also has the {@code Ordering}.
 *
 * <p>{@code Intake} hands the shard what it can run in good time and has memory for: 200 ms of
 * work, or more while it runs few requests or the cluster is huge. {@code BatchAppender} reports
 * each closed batch's calls and keys to the leader.
 *
 * <p>The shard runs in <em>turns</em> ({@code TurnPacer}), and its packets leave in bundles ({@code
 * PacketRelay}). Under load, each turn and each bundle takes a least time ({@code Prices}). What is
 * to or from the leader waits for no turn. The word of a manifest crosses each link once, and
 * barriers are added up on their way ({@code PacketRoutes}).
 *
 * <p>Above 24 workers, bundles go along a row of a grid and then down a column, so a worker's
 * neighbours number about twice the square root of the members. In a far larger cluster they go
 * through one hub in each row. Only a few hosts are then used, while they have room ({@code
 * HostSpread}). If one path stands still, its messages also go through a third worker ({@code
 * RelayRouting}).
 */
package baton.engine.cluster.serving;
