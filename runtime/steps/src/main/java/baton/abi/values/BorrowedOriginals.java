package baton.abi.values;

import baton.abi.Cell;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/**
 * The originals of the objects that were borrowed from this worker's entities in one transaction.
 * Only copies leave the worker, so these stay with the transaction's parked frames. They are needed
 * to freeze them again when it comes back, and to freeze them for good before it commits. See
 * {@link Borrows}.
 */
public final class BorrowedOriginals {
  /**
   * The previous worker in the transaction's list of those that hold originals, or {@link
   * Borrows#NOBODY}. Before the commit, the transaction follows this list to freeze them for good.
   * Null until something is borrowed from an entity on this worker.
   */
  Integer earlierWorker;

  final Map<Cell, Map<Long, Object>> byCell = new LinkedHashMap<>();

  /**
   * By number, the originals that were not surely in their owner's state when they were borrowed.
   * False means that it surely was not, and has not been added since.
   */
  final Map<Long, Boolean> mayBeHeld = new HashMap<>();

  /** The entities on this worker that may have stored copies, and those by their numbers. */
  final Map<Cell, Map<Long, Object>> copiesByHolder = new LinkedHashMap<>();

  /** Like {@link #earlierWorker}, in the list of the workers that have {@link #copiesByHolder}. */
  Integer earlierHolder;

  /** When that list last led here. A message of another run may have made it a circle. */
  PermanentFreezes.Phase lastPhase;

  /** These are null until they are needed, which in most transactions is never. */
  private NoteQueues noteQueues;

  private Map<Object, BorrowNotes.EntryOrder> entryOrders;
  private Set<Object> revoked;

  BorrowedOriginals() {}

  void add(Cell cell, long number, Object original) {
    of(cell).put(number, original);
    if (noteQueues != null) {
      noteQueues.lent(cell, number);
    }
  }

  NoteQueues noteQueues() {
    if (noteQueues == null) {
      noteQueues = new NoteQueues(byCell);
    }
    return noteQueues;
  }

  /** For the borrowed maps on this worker whose entries have notes, originals and copies alike. */
  Map<Object, BorrowNotes.EntryOrder> entryOrders() {
    if (entryOrders == null) {
      entryOrders = new IdentityHashMap<>();
    }
    return entryOrders;
  }

  void revoked(Object original) {
    if (revoked == null) {
      revoked = Borrows.newIdentitySet();
    }
    revoked.add(original);
    if (entryOrders != null) {
      entryOrders.remove(original);
    }
  }

  boolean isRevoked(Object value) {
    return revoked != null && revoked.contains(value);
  }

  /**
   * The objects that were borrowed from that entity, by their numbers. The cell is null for those
   * that code outside any entity passed.
   */
  Map<Long, Object> of(Cell cell) {
    return byCell.computeIfAbsent(cell, _ -> new HashMap<>());
  }

  Map<Long, Object> copiesIn(Cell holder) {
    return copiesByHolder.computeIfAbsent(holder, _ -> new HashMap<>());
  }
}
