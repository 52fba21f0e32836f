package baton.description;

/** What a part of a value is. The names are sent, logged and stored, so never rename one. */
public enum PartKind {
  NULL,
  /** A number, a text, a time, an enum constant or an entity. */
  SCALAR,
  /** A lock or a formatter, which holds no data and arrives as null. */
  OMITTED,
  /** What the walker does not know, and so no receiver accepts. */
  UNKNOWN,
  /** An inherited field that holds the same object as the field that hides it. */
  OVERRIDDEN,
  OPTIONAL,
  ENTRY,
  ARRAY,
  OBJECT,
  // A declared type gets the first of these that fits it, unless a description names another.
  LIST("ArrayList"),
  LINKED_SET("LinkedHashSet"),
  DEQUE("ArrayDeque"),
  SORTED_SET("TreeSet"),
  LINKED_LIST("LinkedList"),
  PRIORITY_QUEUE("PriorityQueue"),
  VECTOR("Vector"),
  STACK("Stack"),
  ENUM_SET("EnumSet"),
  /** Java leaves its order open, so it is rebuilt in the sender's. So are the other hash tables. */
  HASH_SET("LinkedHashSet"),
  /** A bare collection with no order, such as the values of a hash map. */
  BAG("ArrayList"),
  LINKED_MAP("LinkedHashMap"),
  SORTED_MAP("TreeMap"),
  ENUM_MAP("EnumMap"),
  HASH_MAP("LinkedHashMap"),
  ACCESS_ORDER_MAP("LinkedHashMap");

  /** The class in {@code java.util} that it is rebuilt as, or null if it is no container. */
  final String container;

  PartKind() {
    this(null);
  }

  PartKind(String container) {
    this.container = container;
  }

  public boolean isLeaf() {
    return compareTo(OVERRIDDEN) <= 0;
  }

  public boolean isCollection() {
    return container != null && !isMap();
  }

  public boolean isMap() {
    return compareTo(LINKED_MAP) >= 0;
  }

  public boolean isSorted() {
    return this == SORTED_SET || this == SORTED_MAP || this == PRIORITY_QUEUE;
  }

  public boolean isUnordered() {
    return this == HASH_SET || this == HASH_MAP || this == BAG;
  }

  /** Kinds of one family behave alike while they hold the same elements in the same order. */
  public PartKind family() {
    return switch (this) {
      case BAG -> LIST;
      case HASH_SET -> LINKED_SET;
      case HASH_MAP -> LINKED_MAP;
      default -> this;
    };
  }
}
