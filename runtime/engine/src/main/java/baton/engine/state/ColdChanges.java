package baton.engine.state;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/**
 * Picks out the changes in a snapshot that are unlikely to be read again, so that they can be
 * compressed: the records of requests, and the entities whose key is the ID of one of those
 * requests, such as orders. They make up nearly all of a store's growth. Where the guess is wrong,
 * a read costs some microseconds more, until the entity next changes.
 */
public final class ColdChanges {
  private static final int NONE = -1;

  private ColdChanges() {}

  /**
   * Hands each change to one of the two. A request's entities follow its record, so that their
   * common key is compressed.
   *
   * @param seed {@link Store#hashSeed}
   */
  public static void separate(
      List<Change> changes, long seed, Consumer<Change> hot, Consumer<Change> cold) {
    separateByIndex(
        changes, seed, i -> hot.accept(changes.get(i)), i -> cold.accept(changes.get(i)));
  }

  /** Likewise, but hands over each change's index in the list. */
  public static void separateByIndex(
      List<Change> changes, long seed, IntConsumer hot, IntConsumer cold) {
    long[] names = new long[changes.size()];
    BitSet records = new BitSet(names.length);
    BitSet entities = new BitSet(names.length);
    for (int i = 0; i < names.length; i++) {
      Change change = changes.get(i);
      if (change.isDeletion()) {
        hot.accept(i);
      } else {
        names[i] = change.nameHash(seed);
        (change.isRequest() ? records : entities).set(i);
      }
    }
    Long2IntOpenHashMap recordsByName = new Long2IntOpenHashMap(records.cardinality(), 0.5f);
    recordsByName.defaultReturnValue(NONE);
    records.stream().forEach(i -> recordsByName.put(names[i], i));

    int[] nextWithName = new int[names.length];
    Arrays.fill(nextWithName, NONE);
    for (int i = entities.nextSetBit(0); i >= 0; i = entities.nextSetBit(i + 1)) {
      int record = recordsByName.get(names[i]);
      if (record == NONE) {
        hot.accept(i);
      } else {
        nextWithName[i] = nextWithName[record];
        nextWithName[record] = i;
      }
    }
    for (int record = records.nextSetBit(0); record >= 0; record = records.nextSetBit(record + 1)) {
      for (int i = record; i != NONE; i = nextWithName[i]) {
        cold.accept(i);
      }
    }
  }
}
