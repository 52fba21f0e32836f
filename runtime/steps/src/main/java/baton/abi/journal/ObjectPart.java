package baton.abi.journal;

/**
 * A target of journal entries that is only a part of what the application sees as changed, such as
 * a map's entry or a range of an array.
 */
public interface ObjectPart extends Restorable {
  /** The array or the collection that it belongs to. */
  Object batonWhole();
}
