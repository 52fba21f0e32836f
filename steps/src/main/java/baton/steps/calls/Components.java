package baton.steps.calls;

/** A compiled record, whose components can be read without reflection. */
public interface Components {
  /** Boxed. They are numbered from 0, as declared. */
  Object batonComponent(int index);
}
