package baton.abi.digest;

/** A stand-in that may have a term for each of its elements. */
public interface Container {
  /** Is told of a container's contents, in the order of iteration. */
  interface Contents {
    /** Of what it stores beside its elements, which never changes. */
    void setting(Object value);

    void element(int index, Object value);

    void entry(Object key, Object value);
  }

  /**
   * The container that holds its elements, which is itself, or the map inside a set. Null if its
   * class stores more than {@link #batonList} tells of.
   */
  Container batonElements();

  /** Only for one that {@link #batonElements} has returned. */
  default void batonList(Contents contents) {
    throw new IllegalStateException(getClass() + " holds no elements itself");
  }
}
