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
 */
package baton.engine.cluster.control;
