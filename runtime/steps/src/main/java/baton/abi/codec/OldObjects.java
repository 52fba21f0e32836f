package baton.abi.codec;

import baton.abi.journal.MarkWord;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Notes which value of one stored form holds which, as a {@link ValueReader} meets them. The order
 * of reading would not do for migrations, since a reader puts off what is deeply nested.
 */
public final class OldObjects {
  static final class Node {
    private final List<Node> parts = new ArrayList<>(0);
    private OldObject old;

    /** The node in which it was first met, and how many copies came before it there. */
    private Node holder;

    private int copiesBefore;
    private int copyCount;
    private Object value;

    /** Zero unless it is a frozen object with an identity. */
    private long frozenMark;

    private boolean isVisited;
    private int visitedParts;
  }

  private final Node entity = new Node();
  private final Map<Object, Node> byValue = new IdentityHashMap<>();

  /** Of the value that is being read. */
  Node current = entity;

  long sizeBytes;

  /** Empty until the whole form has been read. */
  private final List<Node> order = new ArrayList<>();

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
    part.holder = current;
    current.parts.add(part);
    current = part;
  }

  /** Begins the value of a dropped field, which is migrated only if something else holds it. */
  void enterDropped() {
    current = new Node();
  }

  void made(Object value, boolean hasIdentity, long mark) {
    current.value = value;
    if (hasIdentity) {
      byValue.put(value, current);
      current.frozenMark = MarkWord.isFrozen(mark) ? mark : 0;
    } else {
      current.copiesBefore = current.holder.copyCount++;
    }
  }

  void metAgain(Object value) {
    if (byValue.get(value) instanceof Node part) {
      current.parts.add(part);
    }
  }

  void add(OldObject old) {
    current.old = old;
  }

  /**
   * Names each old object that is frozen, or lies in one that is. A copy is named by the fields
   * that lead to it, and never by a layout, since those differ between the copies of one object.
   */
  void nameFrozenObjects() {
    for (Node node : nodesPartsFirst()) {
      if (node.old != null && node.old.isFrozen()) {
        node.old.name(nameOf(node));
      }
    }
  }

  private static long nameOf(Node node) {
    long path = 0;
    Node each = node;
    for (; each.frozenMark == 0 && each.holder != null; each = each.holder) {
      path = MarkWord.name(path, placeOf(each));
    }
    return MarkWord.name(each.frozenMark, path);
  }

  @SuppressWarnings("ReferenceEquality") // Each copy is read into an object of its own.
  private static long placeOf(Node part) {
    Node holder = part.holder;
    Map<String, Object> fields = new HashMap<>();
    if (holder.old != null) {
      fields = holder.old.values;
    } else if (holder.value != null) {
      for (var field : StoredClasses.fieldsOf(holder.value.getClass()).entrySet()) {
        fields.put(field.getKey(), StoredClasses.read(field.getValue(), holder.value));
      }
    }
    return fields.entrySet().stream()
        .filter(field -> field.getValue() == part.value)
        .mapToLong(field -> Constants.nameOf(field.getKey()))
        .min()
        .orElse(part.copiesBefore);
  }

  /** Each comes after those that it holds, unless they hold it too. The entity is the last. */
  public List<OldObject> partsFirst() {
    return nodesPartsFirst().stream().map(node -> node.old).filter(Objects::nonNull).toList();
  }

  private List<Node> nodesPartsFirst() {
    if (!order.isEmpty()) {
      return order;
    }
    Deque<Node> path = new ArrayDeque<>(List.of(entity));
    while (path.peek() instanceof Node node) {
      node.isVisited = true;
      if (node.visitedParts < node.parts.size()) {
        Node part = node.parts.get(node.visitedParts++);
        if (!part.isVisited) {
          path.push(part);
        }
      } else {
        order.add(path.pop());
      }
    }
    return order;
  }
}
