package baton.steps.calls;

/** A compiled record, whose components can be written without reflection or boxing. */
public interface Components {
  /** Takes a record's components. Generated code calls these by name. */
  interface Sink {
    void putLong(Member member, long value);

    void putObject(Member member, Object value);
  }

  /** Hands over each component as declared, with the member at its index. */
  void batonComponents(Sink sink, Member[] members);
}
