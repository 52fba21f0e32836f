/**
 * One node of the replicated log: an Apache Kafka broker and controller in this process.
 *
 * <p>Kafka trusts whatever it finds on its disk. So before it starts, the node asks the others how
 * far they have come ({@link baton.server.kafka.status.StatusServer}), and {@link
 * baton.lognode.RejoinCheck} decides whether an old or empty disk could do harm yet as a voter.
 * {@link baton.lognode.ReplicaCheck} decides which streams it must not lead, and the active
 * controller's {@link baton.lognode.LeaderElector} has Kafka go by that. While one node is down,
 * the other two exchange a {@link baton.lognode.Pledge}, so that either can restart without it.
 */
package baton.lognode;
