/**
 * Taking snapshots. The leader orders a cut between two batches, each worker writes its changes to
 * the log in the background, and the snapshot counts when the control stream names them all.
 */
package baton.engine.cluster.snapshot;
