package baton.abi.util;

import baton.abi.journal.AddedValues;
import baton.abi.journal.ObjectPart;
import baton.abi.values.Barriers;

/** The entries of a sorted map, in order. It holds the mark of the map that owns it. */
final class SortedNodes<K, V> extends Sequence<Node<K, V>> implements Cloneable, ObjectPart {
  TrackedMap<K, V> map;

  SortedNodes(TrackedMap<K, V> map) {
    this.map = map;
  }

  @Override
  public Object batonWhole() {
    return map;
  }

  void add(int index, K key, V value) {
    insert(index, new Node<>(this, key, value, Barriers.newMark()));
  }

  void adopt(Node<K, V>[] nodes) {
    for (Node<K, V> node : nodes) {
      node.owner = this;
    }
    initialise(nodes);
  }

  @Override
  void noteAdded(AddedValues additions, Object element) {
    additions.add(map, ((Node<?, ?>) element).key);
    additions.add(map, ((Node<?, ?>) element).value);
  }
}
