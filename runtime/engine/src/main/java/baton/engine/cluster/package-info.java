/**
 * The whole worker as one state machine around the scheduler. {@link baton.engine.cluster.Worker}
 * takes the events, and {@code port} lists what it needs from its process.
 *
 * <p>A {@code Worker} holds a {@code RoleStateMachine}, in which it is an outsider ({@code
 * Joiner}), the winner of a claim ({@code LeaderElect}) or a member of a {@code Generation}. Every
 * member has a {@code MemberRole}, and the first also has a {@code LeaderRole}. All of that ends
 * with the generation. What outlives it is the {@code WorkerServices}: the queue of calls, the
 * disk's {@code LocalSnapshotStore}, and the loaded code.
 *
 * <p>Only {@code baton init} ({@code Founding}) and a restore write to an empty log. A worker waits
 * there, since nothing in an empty log says whether it is new or lost. A worker also refuses a log
 * that lacks what its disk holds or has noted as acknowledged ({@code Witness}), or that any worker
 * has seen lose records ({@code SeenLoss}). Workers that start on empty disks give the other
 * members time to object. A new leader checks that each stream reaches as far as the control stream
 * refers to, and has the right record there ({@code StreamEndsCheck}).
 *
 * <p>The leader logs each batch's time, which never goes back ({@code ClusterClock}). It takes the
 * median of the workers' clocks, the log nodes' and the last known time, and lets that gain only
 * slowly on its monotonic clock. Pings carry it to the members, so the next leader knows it.
 *
 * <p>Each batch names its <em>environment</em>, which is the JDK with its rules for time zones, and
 * a generation has one ({@code EnvironmentChoice}). A member with another is <em>foreign</em>: it
 * stores objects and admits requests, but no call runs or replays there for real. If no member has
 * the environment of the batches to replay, another replays them, but only if their digests leave
 * nothing out ({@code ReplayEnvironment}).
 */
package baton.engine.cluster;
