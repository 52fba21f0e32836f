package baton.engine.state;

import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.List;

/** Settled values that the store does not have yet, in one layer for each snapshot under way. */
public final class Overlay {
  private final Store store;
  private final List<Layer> layersNewestFirst = new ArrayList<>(List.of(new Layer(0)));
  private final ByteWriter scratch = new ByteWriter();

  /** Clients choose keys, and must not know which collide. No result or order depends on it. */
  private final long seed = HashCommon.murmurHash3((long) System.identityHashCode(scratch));

  private long openBytes;

  public Overlay(Store store) {
    this.store = store;
  }

  public void write(StateKey key, byte[] value) {
    byte[] storedKey = key.encode(scratch);
    layersNewestFirst.getFirst().put(storedKey, hashOf(storedKey), value);
    openBytes += storedKey.length + value.length;
  }

  /** Roughly how much has been written since the last cut. */
  public long uncutBytes() {
    return openBytes;
  }

  /** Returns null if there is no such key. */
  public byte[] read(StateKey key) {
    return readAll(List.of(key))[0];
  }

  /** Works in short passes, so that the processor can wait for several cache misses at once. */
  public byte[][] readAll(List<StateKey> keys) {
    byte[][] storedKeys = new byte[keys.size()][];
    int[] hashes = new int[storedKeys.length];
    for (int i = 0; i < storedKeys.length; i++) {
      storedKeys[i] = keys.get(i).encode(scratch);
      hashes[i] = hashOf(storedKeys[i]);
    }
    byte[][] values = new byte[storedKeys.length][];
    for (Layer layer : layersNewestFirst) {
      for (int i = 0; i < values.length; i++) {
        if (values[i] == null) {
          values[i] = layer.valueOf(storedKeys[i], hashes[i]);
        }
      }
    }
    readMissing(storedKeys, values);
    return values;
  }

  /** Closes the open layer, and returns it in a form that another thread may read. */
  public List<Change> cut() {
    Layer layer = layersNewestFirst.getFirst();
    layersNewestFirst.addFirst(new Layer(layer.size()));
    openBytes = 0;
    return layer;
  }

  public void dropOldestCut() {
    if (layersNewestFirst.size() == 1) {
      throw new IllegalStateException("there is no cut to drop");
    }
    layersNewestFirst.removeLast();
  }

  private void readMissing(byte[][] storedKeys, byte[][] values) {
    List<byte[]> missingKeys = new ArrayList<>(values.length);
    for (int i = 0; i < values.length; i++) {
      if (values[i] == null) {
        missingKeys.add(storedKeys[i]);
      }
    }
    if (!missingKeys.isEmpty()) {
      List<byte[]> storedValues = store.readAll(missingKeys);
      for (int i = 0, next = 0; i < values.length; i++) {
        if (values[i] == null) {
          values[i] = storedValues.get(next++);
        }
      }
    }
  }

  private int hashOf(byte[] storedKey) {
    long hash = seed;
    for (ByteReader in = new ByteReader(storedKey); in.hasMore(); ) {
      long word = in.remaining() >= Long.BYTES ? in.readLong() : in.readByte();
      hash = HashCommon.murmurHash3(hash ^ word);
    }
    return (int) hash;
  }
}
