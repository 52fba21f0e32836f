/**
 * Feeds the records of a Kafka topic to a workflow, for {@code baton consume}. It is a client like
 * any other, and keeps no state. {@link baton.Records} stores each partition's offset in the
 * transaction that runs its records, and runs nothing that does not begin there. So a call may be
 * repeated, late or from a second process, and each record still runs once and in order.
 *
 * <p>An offset counts only with the history that it belongs to. {@link
 * baton.cli.consume.InputTopic} confirms the topic's ID after each fetch, and Kafka checks a {@link
 * baton.cli.consume.Place}'s leader epoch at each seek.
 */
package baton.cli.consume;
