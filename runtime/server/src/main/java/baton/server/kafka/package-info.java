/**
 * The log as one Kafka topic, with a partition for each stream.
 *
 * <p>Kafka replaces a leader only if its own controller cannot reach it. When this worker alone
 * cannot, {@link baton.server.kafka.BrokerProber} asks the others to lead, as {@link
 * baton.server.kafka.LeaderReassignment} decides.
 *
 * <p>Each process keeps one current list of the log nodes ({@code LogAddresses}), from which it
 * makes a Kafka client anew after a move or lasting failures ({@code RenewableClient}). After an
 * outage of a stream it checks that what it knew of that is still there ({@code OutageAudit}). No
 * reader believes a gap, and one that needs the log's true end has it confirmed by the replicas
 * ({@code ReplicaClient}).
 */
package baton.server.kafka;
