/**
 * The control log, whose order alone decides who leads and what is committed. A worker starts a
 * generation by appending a claim, and the generation's number is that record's offset. As leader
 * it then appends a chain of records, each naming the one before. A record that lands after the
 * next claim is ignored by every reader, which fences old leaders without any clock.
 */
package baton.engine.cluster.control;
