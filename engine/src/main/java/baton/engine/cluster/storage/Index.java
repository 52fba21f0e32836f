package baton.engine.cluster.storage;

import baton.engine.cluster.control.Manifest;
import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.format.Codec;
import baton.engine.cluster.format.Receipt;
import java.util.List;

/**
 * Every part of one delta or base.
 *
 * @param previous the snapshot that a delta follows, or at which a base was begun. The control
 *     stream soon forgets it, and it names the indexes before this, so a reader goes back many at a
 *     step.
 * @param manifests a delta's {@link Manifests} if the log keeps its input, and else {@link
 *     Receipt#NONE}
 */
public record Index(long number, Snapshot previous, List<Part> parts, Receipt manifests) {
  public static final Codec<Index> CODEC = Codec.of(Index.class);
  public static final int REACH = 32;

  /** The batches whose changes a delta holds, in order. */
  public record Manifests(List<Manifest> all) {
    public static final Codec<Manifests> CODEC = Codec.of(Manifests.class);
  }

  public Index(long number, Snapshot previous, List<Part> parts) {
    this(number, previous, parts, Receipt.NONE);
  }

  /** The indexes of the deltas just before, newest first. */
  public List<Receipt> earlier() {
    return previous.recentIndexes();
  }
}
