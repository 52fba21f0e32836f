package baton.abi.util;

import baton.abi.journal.AddedValues;
import baton.abi.journal.ObjectPart;
import baton.abi.values.Barriers;

/** The entries of a sorted map, in order. It holds the mark of the map that owns it. */
final class SortedNodes<K, V> extends Sequence<Node<K, V>> implements Cloneable, ObjectPart {
  /** An entry that is inserted or deleted, and its neighbours, which are null at the ends. */
  private record Move(Node<?, ?> earlier, Node<?, ?> node, Node<?, ?> later, boolean isAdded) {}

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
  Object noteOfInsertion(int index, Node<K, V> node) {
    return new Move(atOrNull(index - 1), node, atOrNull(index), true);
  }

  @Override
  Object noteOfDeletion(int index) {
    return new Move(atOrNull(index - 1), at(index), atOrNull(index + 1), false);
  }

  @Override
  Object deletedIn(Object note) {
    return ((Move) note).node;
  }

  @Override
  public boolean batonDescribe(int operation, long number, Object note, Listener listener) {
    if (note instanceof Move move) {
      listener.linked(move.earlier, move.node, move.later, move.isAdded);
    }
    return note instanceof Move;
  }

  private Node<K, V> atOrNull(int index) {
    return index >= 0 && index < count() ? at(index) : null;
  }

  @Override
  void noteAdded(AddedValues additions, Object element) {
    additions.add(map, ((Node<?, ?>) element).key);
    additions.add(map, ((Node<?, ?>) element).value);
  }
}
