/**
 * The log as one Kafka topic, with a partition for each stream.
 *
 * <p>Kafka replaces a leader only if its own controller cannot reach it. When this worker alone
 * cannot, {@link baton.server.kafka.BrokerProber} asks the others to lead, as {@link
 * baton.server.kafka.LeaderReassignment} decides.
 */
package baton.server.kafka;
