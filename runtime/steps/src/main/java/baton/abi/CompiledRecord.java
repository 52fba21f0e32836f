package baton.abi;

/**
 * The compiler makes every record implement this, so that a result can be written as JSON without
 * reflection or boxing.
 */
public interface CompiledRecord {
  /** Takes a record's components. Generated code calls these by name. */
  interface Sink<M> {
    void putLong(M member, long value);

    void putObject(M member, Object value);
  }

  /**
   * Passes each component to the sink in the order of declaration, along with the element of {@code
   * members} that has its index.
   */
  <M> void batonComponents(Sink<M> sink, M[] members);
}
