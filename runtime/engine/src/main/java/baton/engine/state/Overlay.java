package baton.engine.state;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.ObjIntConsumer;

/**
 * The changes that batches have made and that are not yet in the worker's store, like the memtables
 * of an LSM tree. Reads look here first. There is one open layer for new writes, and one closed
 * layer for each snapshot that has been cut but not yet stored.
 */
public final class Overlay {
  /** More would push the first ones' slots out of the processor's cache again. */
  private static final int KEYS_IN_A_GROUP = 64;

  private final Store store;
  private final Partitioner partitioner;
  private final long seed;
  private OverlayLayer[] layersNewestFirst = {new OverlayLayer(0)};
  private long openBytes;
  private long cutBytes;

  /** Written only so that the JIT compiler cannot remove the reads that prefetch. */
  @SuppressWarnings("unused")
  private long prefetched;

  public Overlay(Store store, Partitioner partitioner) {
    this.store = store;
    this.partitioner = partitioner;
    seed = store.hashSeed();
  }

  public int partitionOf(StateKey key) {
    return key.partition(partitioner);
  }

  /** For a caller that reads a key and then writes it, so that it is encoded only once. */
  public HashedKey hash(StateKey key) {
    return HashedKey.of(key.encode(partitioner), seed);
  }

  public void write(StateKey key, byte[] value) {
    write(hash(key), value);
  }

  public void write(HashedKey key, byte[] value) {
    put(key, Objects.requireNonNull(value));
    openBytes += value.length;
  }

  /** The key reads as absent from now on, here and on every disk that applies the next cut. */
  public void delete(StateKey key) {
    put(hash(key), null);
  }

  /** Writes or deletes that key. */
  public void apply(Change change) {
    byte[] value = change.value();
    put(HashedKey.of(change.key(), seed), value);
    openBytes += value == null ? 0 : value.length;
  }

  /** Takes the changes of another on the same store. This must be empty, and that one uncut. */
  public void takeOver(Overlay other) {
    if (unstoredBytes() > 0 || other.layersNewestFirst.length > 1 || other.store != store) {
      throw new IllegalStateException("only an empty overlay takes over another's open layer");
    }
    layersNewestFirst = other.layersNewestFirst;
    openBytes = other.openBytes;
  }

  /** Roughly how much has been written since the last cut. */
  public long uncutBytes() {
    return openBytes;
  }

  /** Likewise with the cuts that have not been dropped. */
  public long unstoredBytes() {
    return openBytes + cutBytes;
  }

  /** Returns null if there is no such key. */
  public byte[] read(StateKey key) {
    return read(hash(key));
  }

  public byte[] read(HashedKey hashed) {
    Change change = latestChangeTo(hashed);
    return change == null ? store.read(hashed) : change.value();
  }

  /** As {@link Store#isInMemory}. */
  public boolean isInMemory(HashedKey key) {
    return store.isInMemory(key) || latestChangeTo(key) != null;
  }

  /**
   * As {@link Store#readAll}, in any order. It is much quicker for each key than {@link #read},
   * since the cache misses of a group overlap.
   */
  public void readAll(List<HashedKey> keys, ObjIntConsumer<byte[]> receiver) {
    for (int from = 0; from < keys.size(); from += KEYS_IN_A_GROUP) {
      List<HashedKey> group = keys.subList(from, Math.min(keys.size(), from + KEYS_IN_A_GROUP));
      readGroup(group.toArray(new HashedKey[0]), receiver, from);
    }
  }

  /** Closes the open layer, and returns it in a form that another thread may read. */
  public List<Change> cut() {
    OverlayLayer closed = layersNewestFirst[0];
    closed.index();
    closed.cutBytes = openBytes;
    OverlayLayer[] layers = new OverlayLayer[layersNewestFirst.length + 1];
    layers[0] = new OverlayLayer(closed.size());
    System.arraycopy(layersNewestFirst, 0, layers, 1, layersNewestFirst.length);
    layersNewestFirst = layers;
    cutBytes += openBytes;
    openBytes = 0;
    return closed;
  }

  /** An upper bound on the size of a cut. */
  public static long bytesOf(List<Change> cut) {
    return cut instanceof OverlayLayer layer
        ? layer.cutBytes
        : cut.stream().mapToLong(Change::sizeBytes).sum();
  }

  /** Picks some changes of a cut, with their cache misses overlapped. Any thread may call it. */
  public static List<Change> changesAt(List<Change> cut, IntList indexes) {
    if (cut instanceof OverlayLayer layer) {
      layer.prefetch(indexes);
    }
    List<Change> picked = new ArrayList<>(indexes.size());
    indexes.forEach(index -> picked.add(cut.get(index)));
    return picked;
  }

  public void dropOldestCut() {
    if (layersNewestFirst.length == 1) {
      throw new IllegalStateException("there is no cut to drop");
    }
    cutBytes -= layersNewestFirst[layersNewestFirst.length - 1].cutBytes;
    layersNewestFirst = Arrays.copyOf(layersNewestFirst, layersNewestFirst.length - 1);
  }

  private void put(HashedKey key, byte[] value) {
    layersNewestFirst[0].put(key, value);
    openBytes += key.bytes().length;
  }

  private void readGroup(HashedKey[] keys, ObjIntConsumer<byte[]> receiver, int firstValue) {
    long sum = 0;
    for (OverlayLayer layer : layersNewestFirst) {
      for (HashedKey key : keys) {
        sum += layer.prefetch(key);
      }
    }
    prefetched = sum;
    int[] places = new int[keys.length];
    int unchangedCount = 0;
    for (int i = 0; i < keys.length; i++) {
      Change change = latestChangeTo(keys[i]);
      if (change == null) {
        keys[unchangedCount] = keys[i];
        places[unchangedCount++] = firstValue + i;
      } else {
        receiver.accept(change.value(), firstValue + i);
      }
    }
    store.readAll(
        Arrays.copyOf(keys, unchangedCount), (value, i) -> receiver.accept(value, places[i]));
  }

  private Change latestChangeTo(HashedKey key) {
    for (OverlayLayer layer : layersNewestFirst) {
      Change change = layer.changeTo(key);
      if (change != null) {
        return change;
      }
    }
    return null;
  }
}
