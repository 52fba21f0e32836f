package baton.abi.codec;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;

/**
 * Notes which value of one stored form holds which, as a {@link ValueReader} meets them. The order
 * of reading would not do for migrations, since a reader puts off what is deeply nested.
 */
public final class OldObjects {
  static final class Node {
    private final List<Node> parts = new ArrayList<>(0);
    private OldObject old;
    private boolean isVisited;
    private int visitedParts;
  }

  private final Node entity = new Node();
  private final Map<Object, Node> byValue = new IdentityHashMap<>();

  /** Of the value that is being read. */
  Node current = entity;

  long sizeBytes;

  /** The size that the state had when it was written. */
  public long sizeBytes() {
    return sizeBytes;
  }

  /** Whether the stored form holds that very object. */
  public boolean includes(Object value) {
    return byValue.containsKey(value);
  }

  /** Begins a part of the current value. */
  void enter() {
    Node part = new Node();
    current.parts.add(part);
    current = part;
  }

  /** Begins the value of a dropped field, which is migrated only if something else holds it. */
  void enterDropped() {
    current = new Node();
  }

  void made(Object value) {
    byValue.put(value, current);
  }

  void metAgain(Object value) {
    if (byValue.get(value) instanceof Node part) {
      current.parts.add(part);
    }
  }

  void add(OldObject old) {
    current.old = old;
  }

  /** Each comes after those that it holds, unless they hold it too. The entity is the last. */
  public List<OldObject> partsFirst() {
    List<OldObject> order = new ArrayList<>();
    Deque<Node> path = new ArrayDeque<>(List.of(entity));
    while (path.peek() instanceof Node node) {
      node.isVisited = true;
      if (node.visitedParts < node.parts.size()) {
        Node part = node.parts.get(node.visitedParts++);
        if (!part.isVisited) {
          path.push(part);
        }
      } else if (path.pop().old != null) {
        order.add(node.old);
      }
    }
    return order;
  }
}
