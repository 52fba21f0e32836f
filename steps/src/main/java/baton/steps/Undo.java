package baton.steps;

/** The journal of changes to entities, as the engine sees it. */
public interface Undo {
  /** The number of entries so far. It only grows, until {@link #clear}. */
  int mark();

  /**
   * Takes back the entries between two marks, newest first, and journals nothing. One entity's
   * stretches are undone newest first, but those of different entities in any order, and stretches
   * with no current cell never. So undoing a change to a mere local object must never throw.
   */
  void revert(int fromMark, int toMark);

  /** Makes every change so far permanent. */
  void clear();
}
