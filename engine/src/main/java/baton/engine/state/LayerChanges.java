package baton.engine.state;

import java.util.AbstractList;
import java.util.Map;
import java.util.RandomAccess;

/**
 * A closed layer as a list of changes. It is built on first use, so that the work falls to whoever
 * writes the snapshot, and the next batch need not wait for it.
 */
final class LayerChanges extends AbstractList<Change> implements RandomAccess {
  private final Map<StateKey, byte[]> layer;
  private volatile Change[] changes;

  LayerChanges(Map<StateKey, byte[]> layer) {
    this.layer = layer;
  }

  @Override
  public Change get(int index) {
    if (changes == null) {
      changes =
          layer.entrySet().stream()
              .map(entry -> new Change(entry.getKey().encode(), entry.getValue()))
              .toArray(Change[]::new);
    }
    return changes[index];
  }

  @Override
  public int size() {
    return layer.size();
  }
}
