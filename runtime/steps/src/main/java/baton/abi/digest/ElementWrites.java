package baton.abi.digest;

/** A target of journal entries that can say what they did to the elements of a container. */
public interface ElementWrites {
  /** In place of the value of an element that does not exist, or a key beyond a map's ends. */
  Object NONE = new Object();

  /** Is told of a transaction's writes, oldest first, once it has ended. */
  interface Listener {
    /** {@code old} is the value before this write, and {@code present} that after all of them. */
    void element(int index, Object old, Object present);

    /** Likewise. {@code node} tells the entry from an earlier or later one with an equal key. */
    void entry(Object node, Object key, Object old, Object present);

    /** An entry has been put between those with two other keys, or taken from between them. */
    void linked(Object earlierKey, Object key, Object laterKey, boolean isAdded);
  }

  /** Takes a journal entry's three values. Returns false if the listener has no words for it. */
  boolean batonDescribe(int slot, long number, Object reference, Listener listener);
}
