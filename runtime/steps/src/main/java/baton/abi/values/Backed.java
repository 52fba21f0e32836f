package baton.abi.values;

/** A view of a collection or a map, which gives its user no reference to that. */
public interface Backed {
  Object batonBacking();
}
