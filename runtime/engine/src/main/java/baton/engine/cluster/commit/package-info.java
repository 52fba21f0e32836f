/** How the leader commits batches that finish in any order, whichever scheduler ran them. */
package baton.engine.cluster.commit;
