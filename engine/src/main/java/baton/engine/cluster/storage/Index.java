package baton.engine.cluster.storage;

import baton.engine.cluster.format.Codec;
import baton.engine.cluster.format.Receipt;
import java.util.List;

/**
 * Every part of one delta or base.
 *
 * @param earlier the indexes of the deltas just before, newest first, so a restore reads many a
 *     step
 */
public record Index(long number, List<Receipt> earlier, List<Part> parts) {
  public static final Codec<Index> CODEC = Codec.of(Index.class);
  public static final int REACH = 32;
}
