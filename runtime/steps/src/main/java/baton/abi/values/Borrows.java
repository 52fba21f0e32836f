package baton.abi.values;

import baton.abi.Cell;
import baton.abi.codec.HasEntries;
import baton.abi.codec.MapEntry;
import baton.abi.journal.MarkWord;
import baton.abi.journal.ObjectPart;
import baton.abi.journal.Tracked;
import baton.steps.Host;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Tracks the objects that one transaction has borrowed from entities. An object is
 * <em>borrowed</em> when an entity passes it to another while it still holds it, as a getter does.
 * Plain Java would share it, but the receiver gets a copy, so both are frozen to keep them equal.
 * The original is frozen only during this transaction's visits to its owner, and other transactions
 * never see that, so a getter changes no state. Three things may follow:
 *
 * <ul>
 *   <li>An entity stores a copy. If the sharing then outlasts the transaction, the original is
 *       frozen for good, just before the commit. See {@link PermanentFreezes}.
 *   <li>The owner changes a borrowed collection or plain object, which <em>revokes</em> the borrow.
 *       The copies are then <em>outdated</em>, and reading one aborts. So does a commit while an
 *       entity holds one.
 *   <li>A copy fills a cache, or passes on one of its entries. See {@link BorrowNotes}.
 * </ul>
 *
 * Borrowed objects are numbered from zero. The frozen mark of each is the transaction's name plus
 * that number, so the number can be recovered from any copy.
 */
public final class Borrows {
  public static final int NOBODY = -1;

  /**
   * The set of outdated objects goes in every message, so it may have only this many ranges. Beyond
   * that, an owner's further changes to borrowed objects abort.
   */
  private static final int MOST_RUNS = 2_048;

  public final PermanentFreezes freezes;
  public final BorrowNotes notes;

  private final Context context;
  private final RangeSet outdated = new RangeSet();
  private long count;

  /**
   * A 64-bit Bloom filter of the entities that something was borrowed from. It spares the look-up
   * of originals on entering nearly every other entity.
   */
  private long ownerBits;

  private int newestWorker = NOBODY;

  private Host host;
  private BorrowedOriginals originals;

  /**
   * The originals that this visit has frozen and must thaw at its end, and the cells that they
   * belong to.
   */
  private Set<Object> frozenNow = newIdentitySet();

  private Set<Cell> frozenCells = newIdentitySet();
  private boolean allowsOutdatedReads;

  Borrows(Context context) {
    this.context = context;
    freezes = new PermanentFreezes(context, this);
    notes = new BorrowNotes(context, this);
  }

  /**
   * @param originals what {@link #endVisit} returned at the end of the transaction's last visit to
   *     this worker, or null
   */
  public void beginVisit(Host host, BorrowedOriginals originals) {
    this.host = host;
    this.originals = originals;
  }

  /** Thaws what this visit froze, and returns what the next one here needs. */
  public BorrowedOriginals endVisit() {
    BorrowedOriginals left = originals;
    if (count != 0 || left != null) {
      thawAll();
      originals = null;
      count = 0;
      ownerBits = 0;
      newestWorker = NOBODY;
      freezes.clear();
      outdated.clear();
      notes.clear();
    }
    return left;
  }

  void save(ByteWriter out) {
    out.writeUnsigned(count);
    if (count != 0) {
      out.writeLong(ownerBits).writeSigned(newestWorker);
      freezes.save(out);
      outdated.write(out);
      if (freezes.isInDoubt()) {
        notes.save(out); // Every note raises the doubt.
      }
    }
  }

  void restore(ByteReader in) {
    count = in.readUnsigned();
    if (count != 0) {
      ownerBits = in.readLong();
      newestWorker = (int) in.readSigned();
      freezes.restore(in);
      outdated.read(in);
      if (freezes.isInDoubt()) {
        notes.restore(in);
      }
    }
  }

  /**
   * Called whenever control enters an entity. What was borrowed from it in an earlier visit was
   * thawed when that visit ended, and is frozen again here. It then learns what has happened to its
   * copies. The cell is null for code outside any entity.
   */
  public void entered(Cell cell) {
    if (count == 0) {
      return;
    }
    if (cell != null && (ownerBits & bitOf(cell)) != 0) {
      freezeAgain(cell);
    }
    if (!notes.isEmpty()) {
      notes.applyToOriginals(cell);
    }
  }

  private void freezeAgain(Cell cell) {
    Map<Long, Object> borrowed = originals == null ? null : originals.byCell.get(cell);
    if (borrowed != null && frozenCells.add(cell)) {
      borrowed.forEach(this::freeze);
    }
  }

  /**
   * Freezes an original until the end of this visit. It is frozen already only in a speculative
   * run, where a later transaction may have frozen it for good meanwhile.
   */
  private void freeze(long number, Object value) {
    if (!MarkWord.isFrozen(MarkWord.of(value))) {
      frozenNow.add(value);
      context.journal.freeze(value, nameOf(number));
    }
  }

  /**
   * Gives a number to an object that is about to be copied while its sender still holds it, and
   * freezes it. If the sender is not in an entity, only this transaction's frames hold the object,
   * so it is never thawed. It is still numbered and recorded like any other, because a frame loses
   * its cell when it travels, and the outcome must not depend on whether it did.
   */
  public void borrow(Object value) {
    if (!SizeAccounting.canStore(value)) {
      MapEntry entry = (MapEntry) value;
      HasEntries map = mapOf(entry);
      freezes.borrowedEntry(entry, count);
      if (isBorrowed(MarkWord.of(map)) && !context.isLegacy() && notes.lendEntry(map, entry)) {
        return;
      }
    }
    keepOriginal(count++, value);
  }

  static HasEntries mapOf(MapEntry entry) {
    return (HasEntries)
        (entry.owner() instanceof ObjectPart part ? part.batonWhole() : entry.owner());
  }

  /** Sets that many consecutive numbers aside, and returns the first. */
  long reserve(int numberCount) {
    count += numberCount;
    return count - numberCount;
  }

  /** Freezes the value, and records it as the current entity's original with that number. */
  void keepOriginal(long number, Object value) {
    Cell cell = context.cell();
    here().add(cell, number, value);
    if (cell != null) {
      noteWhetherHeld(number, value);
    }
    if (!MarkWord.isInState(MarkWord.of(value)) && !value.getClass().isArray()) {
      context.journal.uncertainMarks().add(value, false); // See thawedMarkOf.
    }
    if (cell == null) {
      context.journal.freeze(value, nameOf(number));
      return;
    } else if (originals.earlierWorker == null) {
      originals.earlierWorker = newestWorker;
      newestWorker = host.worker();
    }
    ownerBits |= bitOf(cell);
    frozenCells.add(cell);
    freeze(number, value);
  }

  /** The mark that says so is about to be replaced by a name. */
  private void noteWhetherHeld(long number, Object value) {
    if (value.getClass().isArray()) {
      originals.mayBeHeld.put(number, !context.journal.arrays().isNewborn(value));
    } else if (!(value instanceof Tracked) || context.journal.uncertainMarks().contains(value)) {
      originals.mayBeHeld.put(number, true);
    } else if (!MarkWord.isInState(MarkWord.of(value))) {
      originals.mayBeHeld.put(number, false);
    }
  }

  /** Notes that a hash table may go by that name, and so must be built again if the key thaws. */
  public void noteFiledBy(long name) {
    if (isBorrowed(name)) {
      freezes.doubt();
    }
  }

  /** Notes that something new, which may hold copies, has been frozen permanently. */
  void noteFrozenForGood() {
    if (count != 0) {
      freezes.doubt();
    }
  }

  /**
   * Ends a borrow, because the owner is about to change the original: thaws it, and makes its
   * copies outdated. It does nothing if the mark is not that of one of the current entity's
   * originals, and the write then aborts. The caller must be sure that every read of what is about
   * to change calls {@link #requireCurrent}.
   */
  public void revoke(long mark) {
    long number = numberOf(mark);
    Object original = originalOf(mark);
    if (original != null
        && outdated.runCount() < MOST_RUNS
        && (context.cell() == null || frozenNow.remove(original))) {
      originals.of(context.cell()).remove(number);
      originals.revoked(original);
      outdated.add(number);
      thaw(original);
    }
  }

  public boolean hasOutdatedCopies() {
    return outdated.runCount() > 0;
  }

  /** Aborts if the mark is that of an outdated copy. */
  public void requireCurrent(long mark) {
    if (isOutdated(mark) && !allowsOutdatedReads) {
      throw context.meter.unsupported(
          "a use of a collection or an object that its entity has changed since passing it."
              + " Ask for it again, or make a copy before the change");
    }
  }

  /**
   * Runs Baton's own bookkeeping, which may walk over outdated copies without aborting the
   * transaction.
   */
  void allowingOutdatedReads(Runnable action) {
    boolean allowedBefore = allowsOutdatedReads;
    allowsOutdatedReads = true;
    try {
      action.run();
    } finally {
      allowsOutdatedReads = allowedBefore;
    }
  }

  /**
   * Whether the value is an original that was borrowed from the current entity, and not a copy of
   * one.
   */
  public boolean isOriginal(Object value) {
    return count != 0 && originalOf(MarkWord.of(value)) == value;
  }

  boolean isCopy(Object value) {
    return isBorrowed(MarkWord.of(value)) && !isOriginal(value);
  }

  /** Whether the value was borrowed on this worker, and its owner has since changed it. */
  boolean wasRevoked(Object value) {
    return originals != null && originals.isRevoked(value);
  }

  /** The originals that were borrowed from that entity, by their numbers. */
  Map<Long, Object> lentBy(Cell cell) {
    return originals == null ? Map.of() : originals.byCell.getOrDefault(cell, Map.of());
  }

  public boolean isBorrowed(long mark) {
    return count != 0 && MarkWord.isFrozen(mark) && numberOf(mark) < count;
  }

  boolean isOutdated(long mark) {
    return isBorrowed(mark) && outdated.contains(numberOf(mark));
  }

  /** What the transaction keeps on this worker. */
  BorrowedOriginals here() {
    if (originals == null) {
      originals = new BorrowedOriginals();
    }
    return originals;
  }

  boolean mayHoldCopies(Cell cell) {
    return originals != null && originals.copiesByHolder.containsKey(cell);
  }

  int worker() {
    return host.worker();
  }

  /** The next worker that has originals and has yet to freeze them for good, or {@link #NOBODY}. */
  int nextOwner() {
    return newestWorker;
  }

  /**
   * Enters each entity on this worker that has lent an object with one of those numbers, shows the
   * visitor its originals, and moves {@link #nextOwner} on. It also enters those that have notes to
   * apply. Returns false if they are gone.
   */
  boolean visitOwners(
      RangeSet numbers, Consumer<Cell> enter, BiConsumer<Cell, Map<Long, Object>> visitor) {
    if (originals == null || originals.earlierWorker == null) {
      return false;
    }
    originals.byCell.forEach(
        (cell, borrowed) -> {
          if (cell != null && owesNotes() && notes.hasAnyFor(cell)) {
            enter.accept(cell);
            context.values.leave(cell.entity);
          }
          if (cell != null && borrowed.keySet().stream().anyMatch(numbers::contains)) {
            enter.accept(cell);
            visitor.accept(cell, borrowed);
          }
        });
    newestWorker = originals.earlierWorker;
    originals.earlierWorker = null;
    return true;
  }

  /** Whether the owners must get the notes before the commit. Nothing would stay of a read's. */
  boolean owesNotes() {
    return !notes.isEmpty() && !context.isRead();
  }

  /** Keeps one of the current entity's originals frozen after this transaction. */
  void freezeForGood(Object original) {
    if (frozenNow.remove(original)) {
      context.journal.keepFrozen(original, thawedMarkOf(original));
    }
  }

  /** The current entity's original that has this mark, or null. */
  Object originalOf(long mark) {
    Map<Long, Object> borrowed = originals == null ? null : originals.byCell.get(context.cell());
    return borrowed == null || !isBorrowed(mark) ? null : borrowed.get(numberOf(mark));
  }

  static <T> Set<T> newIdentitySet() {
    return Collections.newSetFromMap(new IdentityHashMap<>(2));
  }

  private void thawAll() {
    if (!frozenCells.isEmpty()) {
      frozenNow.forEach(Borrows::thaw);
      frozenNow = newIdentitySet();
      frozenCells = newIdentitySet();
    }
  }

  private static void thaw(Object value) {
    MarkWord.thaw(value, thawedMarkOf(value));
  }

  /**
   * The mark that an original gets when it thaws. Its owner may have stored it while it was frozen,
   * when its mark had no room to say so, and so it may be in the state. Unless it had that mark
   * when it was borrowed, the mark is an uncertain one.
   */
  private static long thawedMarkOf(Object value) {
    return SizeAccounting.canStore(value) ? MarkWord.IN_STATE : 0;
  }

  long nameOf(long number) {
    return (context.transactionName() + number) | Long.MIN_VALUE;
  }

  long numberOf(long mark) {
    return (mark - context.transactionName()) & Long.MAX_VALUE;
  }

  private static long bitOf(Cell cell) {
    return 1L << MarkWord.name(cell.key.hashCode(), cell.type.number());
  }
}
