/**
 * Feeds the records of a Kafka topic to a workflow, for {@code baton consume}. It is a client like
 * any other, and keeps no state. {@link baton.Records} stores each partition's offset in the
 * transaction that runs its records, and runs nothing that does not begin there. So a call may be
 * repeated, late or from a second process, and each record still runs once and in order.
 */
package baton.cli.consume;
