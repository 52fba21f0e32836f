/**
 * How the leader commits batches that finish in any order.
 *
 * <p>A {@code CommitQueue} lists a batch once its <em>sources</em>, the batches that wrote what it
 * read, are listed. {@code ManifestWriter} keeps one manifest in flight. Each manifest names the
 * settled position, and the last position and time given out. The next leader voids the gaps above
 * the settled position, with its roster. Readers take settled batches, in order, and only a backup
 * of a cluster that has stopped takes the rest too.
 *
 * <p>Small batches go inside the manifest. The leader appends those that would overflow it, and a
 * host its own large ones ({@code InputAppends}). The batches that no snapshot holds may take an
 * eighth of the smallest heap ({@code TailBudget}). At half of that a snapshot is due, and at all
 * of it no batch gets positions.
 *
 * <p>To <em>hedge</em> an append is to send the same bytes to a second stream when the first is
 * slow, and to use whichever finishes first.
 */
package baton.engine.cluster.commit;
