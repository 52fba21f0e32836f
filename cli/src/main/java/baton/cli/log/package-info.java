/**
 * One node of the replicated log: an Apache Kafka broker and controller in this process.
 *
 * <p>Kafka trusts whatever it finds on its disk. So before it starts, the node asks the others how
 * far they have come ({@link baton.cli.log.peers.Witness}), and {@link
 * baton.cli.log.peers.Admission} decides whether an old or empty disk could do harm yet.
 */
package baton.cli.log;
