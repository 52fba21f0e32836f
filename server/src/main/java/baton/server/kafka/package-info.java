/** The log as one Kafka topic, with a partition for each stream. */
package baton.server.kafka;
