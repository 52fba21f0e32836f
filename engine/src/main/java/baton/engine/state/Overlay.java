package baton.engine.state;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Settled values that the store does not have yet, in one layer for each snapshot under way. */
public final class Overlay {
  private final Store store;
  private final Deque<Map<StateKey, byte[]>> cutLayersNewestFirst = new ArrayDeque<>();
  private Map<StateKey, byte[]> openLayer = new HashMap<>();
  private long openBytes;

  public Overlay(Store store) {
    this.store = store;
  }

  public void write(StateKey key, byte[] value) {
    openLayer.put(key, value);
    openBytes += key.key().length() + value.length;
  }

  /** Roughly how much has been written since the last cut. */
  public long uncutBytes() {
    return openBytes;
  }

  /** Returns null if there is no such key. */
  public byte[] read(StateKey key) {
    byte[] value = readLayers(key);
    return value != null ? value : store.read(key.encode());
  }

  public byte[][] readAll(List<StateKey> keys) {
    byte[][] values = new byte[keys.size()][];
    List<byte[]> missingKeys = new ArrayList<>(values.length);
    for (int i = 0; i < values.length; i++) {
      values[i] = readLayers(keys.get(i));
      if (values[i] == null) {
        missingKeys.add(keys.get(i).encode());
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
    return values;
  }

  /** Closes the open layer, and returns it in a form that another thread may read. */
  public List<Change> cut() {
    Map<StateKey, byte[]> layer = openLayer;
    cutLayersNewestFirst.addFirst(layer);
    openLayer = HashMap.newHashMap(layer.size());
    openBytes = 0;
    return new LayerChanges(layer);
  }

  public void dropOldestCut() {
    cutLayersNewestFirst.removeLast();
  }

  private byte[] readLayers(StateKey key) {
    byte[] value = openLayer.get(key);
    if (value == null) {
      for (Map<StateKey, byte[]> layer : cutLayersNewestFirst) {
        value = layer.get(key);
        if (value != null) {
          break;
        }
      }
    }
    return value;
  }
}
