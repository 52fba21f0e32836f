package baton.steps;

/** The journal of changes to entities, as the engine sees it. */
public interface Undo {
  /** The number of entries so far. It only grows, until {@link #clear}. */
  int savepoint();

  /**
   * Undoes the entries between two marks, newest first, and journals nothing. The host undoes the
   * ranges of one entity newest first, but those of different entities in any order, and never
   * those that were made with no current cell. So undoing a change to an object that is in no
   * entity's state must never throw, whatever state it finds.
   */
  void revert(int fromMark, int toMark);

  /** Makes every change so far permanent. */
  void clear();
}
