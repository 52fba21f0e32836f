package baton.abi.digest;

import java.util.Map;

/** A target of journal entries that can say what they did to the elements of a container. */
public interface ElementWrites {
  /** In place of the value of an element that does not exist. */
  Object NONE = new Object();

  /** Is told of a transaction's writes, oldest first, once it has ended. */
  interface Listener {
    /** {@code old} is the value before this write, and {@code present} that after all of them. */
    void element(int index, Object old, Object present);

    /** The entry had that value before this write. */
    void replaced(Map.Entry<?, ?> entry, Object old);

    /** The entry has been put between two others, or taken out there. Null is the map's end. */
    void linked(
        Map.Entry<?, ?> earlier, Map.Entry<?, ?> entry, Map.Entry<?, ?> later, boolean isAdded);
  }

  /** Takes a journal entry's three values. Returns false if the listener has no words for it. */
  boolean batonDescribe(int slot, long number, Object reference, Listener listener);
}
