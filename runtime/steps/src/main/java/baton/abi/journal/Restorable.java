package baton.abi.journal;

/**
 * The target of a journal entry. It chose the entry's three values when it recorded them, and only
 * it can interpret them.
 */
public interface Restorable {
  /** Takes one change back. It runs no application code, and journals nothing. */
  void batonRestore(int slot, long number, Object reference);
}
