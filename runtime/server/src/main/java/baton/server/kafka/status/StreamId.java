package baton.server.kafka.status;

/** A partition, by its topic's random ID, since a topic's name may be used again. */
public record StreamId(String topicId, int partition) {}
