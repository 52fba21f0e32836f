/**
 * One node of the replicated log: an Apache Kafka broker and controller in this process.
 *
 * <p>Kafka trusts whatever it finds on its disk. So before it starts, the node asks the others how
 * far they have come ({@link baton.server.kafka.status.StatusServer}), and {@link
 * baton.lognode.RejoinCheck} decides whether an old or empty disk could do harm yet as a voter.
 * {@link baton.lognode.ReplicaCheck} decides which streams it must not lead, and the active
 * controller's {@link baton.lognode.LeaderElector} has Kafka go by that. While one node is down,
 * the other two exchange a {@link baton.lognode.Pledge}, so that either can restart without it.
 *
 * <p>This protocol takes part in consensus, and the simulator does not run it. Its other rules are
 * these. {@code DiskCheck} keeps an old or empty disk from voting twice. If no candidate is left,
 * the longest copy is elected, but only on an operator's word if two are lost. {@code
 * ControllerHistory} compares the controllers' epochs, trimmed ones too, so that a later folder
 * does not overwrite old copies that have run since. {@code Scrubber} checks the node's own files,
 * and {@code Mender} fills a gap from a peer, so that the records behind damage are kept. Nothing
 * mends a spool of 0.4.0. {@code OwnSpool} notes in it what it may have lost, and the workers
 * decide.
 *
 * <p>A node that has pledged has its controller ignore the missing one ({@code RaftFilter}), and
 * its peer can then <em>vouch</em> for it. In the first minute of a silence it only notes, in the
 * host's memory, that it has not heard that one ({@code PledgeMarker}).
 *
 * <p>{@code AddressChanges} and {@code VoterAddresses} let a node move. A node gives up its streams
 * while its disk is slow ({@code SlowDiskPolicy}), or its followers cannot reach it ({@code
 * Handovers}). As the controller, it returns streams only to a node that it can call ({@code
 * PreferredLeaders}), and resigns if they wait for one that cannot call it ({@code
 * ResignationPolicy}), so that one-way cuts do not keep stalling them.
 */
package baton.lognode;
