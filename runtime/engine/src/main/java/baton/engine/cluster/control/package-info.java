/**
 * The control log, whose order alone decides who leads and what is committed. A worker starts a
 * generation by appending a claim, and the generation's number is that record's offset. As leader
 * it then appends a chain of records, each naming the one before. A record that lands after the
 * next claim is ignored by every reader, which fences old leaders without any clock.
 *
 * <p>A <em>roster</em> is the record that lists a generation's members, their partitions and the
 * code. Manifests and snapshot records share its stream. The {@code Timeline} says which generation
 * gave out each position, and which positions a restore has skipped, so that readers can tell two
 * histories apart.
 *
 * <p>The <em>tail</em> is all that follows the last snapshot's cut. Only the winner of a claim
 * reads it. The others read an <em>outline</em> ({@code ControlReader}), from the last records and
 * the {@code Landmarks} that those name.
 *
 * <p>An append to the control stream waits for every replica that is in sync. So a manifest first
 * goes to the <em>spools</em>, of which each of three log nodes has one, and is copied to the
 * control stream behind the reply. All other entries go there alone. With no spool open, the
 * protocol is the one above. It outlasts one old, empty or damaged disk at a time, by these rules
 * (journal page 489):
 *
 * <ol>
 *   <li>A spool counts only once the control stream lists it, with its epoch ({@code OpenSpools}).
 *   <li>Manifests commit in order, at two spools or in the control stream ({@code SpoolWriter}).
 *   <li>A spool is used over one connection, and an answer counts only at the very next offset.
 *   <li>A spool stays listed until all that it was sent is in the control stream.
 *   <li>The winner of a claim seals a spool before it reads it ({@code SpoolTakeover}), unless it
 *       wrote that spool itself ({@code SpoolTail}). A node that Kafka has fenced seals its own.
 *   <li>Of each pair of listed spools it needs one whose node has not restarted, or else both
 *       ({@code SpoolReadings}). If both say that they may have lost records, it waits for an
 *       operator (journal page 600).
 *   <li>It adopts the unbroken run of the last leader's manifests that follows the control
 *       stream's, and copies those before its roster.
 *   <li>A trim drops only what has been copied, and goes over the connection that gave the offset.
 *   <li>Whoever needs all that was acknowledged reads the spools by rule 6, and then the control
 *       stream ({@code AcknowledgedState}).
 *   <li>A log node that starts adds its peers' records to its spool before it serves, so it can be
 *       followed by the next (journal page 513). A reader looks for those at any offset. Each peer
 *       seals its spool first, so no manifest commits that the copy has missed.
 *   <li>A leader that steps down appends all that it has not seen copied to the spools, with a mark
 *       of its end. A reader that reaches that mark needs no other spool ({@code SpoolHandover}).
 * </ol>
 */
package baton.engine.cluster.control;
