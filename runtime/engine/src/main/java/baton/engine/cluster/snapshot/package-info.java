/**
 * Taking snapshots. The leader orders a cut between two batches, each worker writes its changes to
 * the log in the background, and the snapshot is committed by a control record that names them all.
 */
package baton.engine.cluster.snapshot;
