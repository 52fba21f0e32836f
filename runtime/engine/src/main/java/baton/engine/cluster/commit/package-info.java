/** How the leader commits batches that finish in any order. */
package baton.engine.cluster.commit;
