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
 * <p>A leader of 0.4.0 commits each manifest at two of three <em>spools</em>, which are streams
 * with one copy each, and copies it to the control stream later. No later release opens any, but it
 * may have to follow such a leader (journal pages 489 and 680):
 *
 * <ol>
 *   <li>The control stream lists every spool that may have an uncopied commit ({@code OpenSpools}).
 *   <li>The winner of a claim seals and reads those. It adopts the unbroken run of manifests that
 *       follows the control stream's, and copies it before its roster ({@code SpoolTakeover}).
 *   <li>A reader that cannot show that it has every commit waits ({@code SpoolReadings}).
 *   <li>Whoever needs all that was acknowledged reads the spools likewise, and then the control
 *       stream ({@code AcknowledgedState}).
 * </ol>
 */
package baton.engine.cluster.control;
