package baton.review.upgrade;

import baton.abi.journal.MarkWord;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The contents of the stored copies that a search has met, to tell if two entities share one. */
final class SeenCopies {
  /** Bounds what it keeps. */
  private static final int MOST_PARTS = 1_000_000;

  /** By the contents of each copy, the entity that holds it. */
  private final Map<List<Object>, String> holders = new HashMap<>();

  private int partCount;

  /**
   * Whether another entity may hold the same record. That cannot be so if a part belongs to this
   * entity alone. A copy that there is no room to remember may lie anywhere.
   */
  boolean mayLieElsewhere(List<Object> content, String entity) {
    if (content.stream().anyMatch(MarkWord.Key.class::isInstance)) {
      return false;
    } else if (holders.putIfAbsent(content, entity) instanceof String first) {
      return !first.equals(entity);
    }
    partCount += content.size();
    return partCount > MOST_PARTS;
  }
}
