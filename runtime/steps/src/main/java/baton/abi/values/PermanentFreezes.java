package baton.abi.values;

import static baton.abi.values.Borrows.NOBODY;

import baton.Deletable;
import baton.abi.Cell;
import baton.abi.codec.CompiledEntity;
import baton.abi.codec.HasEntries;
import baton.abi.codec.MapEntry;
import baton.abi.journal.MarkWord;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Decides which of a transaction's {@link Borrows} outlast it. An object stays frozen if and only
 * if two entities hold it at the commit, as the original or as a copy. The original is then frozen
 * for good. A copy that only one entity holds thaws, and is that entity's own from then on.
 *
 * <p>Whoever holds a map holds its entries. The copy of an entry belongs to no map, so it also
 * stays frozen if one entity holds both it and the map.
 *
 * <p>Usually the barriers know who has stored a copy: they saw it added to what is surely a state,
 * and saw nothing removed. Otherwise the transaction is in doubt, and before it commits it goes
 * back to each entity that may have been given a copy, and searches its state. Whether there is
 * doubt may depend on where the entities live, so it must never change the outcome.
 */
public final class PermanentFreezes {
  /** The sets go in every message. Beyond this many ranges, they are left to the search to find. */
  private static final int MOST_RUNS = 256;

  /** After the workflow has ended, the transaction goes to holders, owners, and holders again. */
  enum Phase {
    RUNNING,
    SEARCHING,
    PINNING,
    THAWING
  }

  private static final Phase[] PHASES = Phase.values();

  private final Context context;
  private final Borrows borrows;

  /** The numbers of the stored copies. In doubt, only those that the search has found so far. */
  private final RangeSet stored = new RangeSet();

  /** Those of them that are known to stay frozen. */
  private final RangeSet shared = new RangeSet();

  /** The borrowed entries of maps that are frozen for good, which any entity may hold. */
  private final RangeSet ofFrozenMaps = new RangeSet();

  private final LegacyEntries legacyEntries;

  private Phase phase = Phase.RUNNING;
  private boolean isInDoubt;
  private boolean foundOutdatedCopy;
  private boolean hasBorrowedEntry;

  /** The head of the list of workers that have {@link BorrowedOriginals#copiesByHolder}. */
  private int newestHolder = NOBODY;

  /** How far this phase has come in that list. */
  private int nextHolder = NOBODY;

  PermanentFreezes(Context context, Borrows borrows) {
    this.context = context;
    this.borrows = borrows;
    legacyEntries = new LegacyEntries(context, borrows);
  }

  void clear() {
    stored.clear();
    shared.clear();
    if (hasBorrowedEntry) {
      ofFrozenMaps.clear();
      legacyEntries.clear();
    }
    phase = Phase.RUNNING;
    isInDoubt = false;
    foundOutdatedCopy = false;
    hasBorrowedEntry = false;
    newestHolder = NOBODY;
    nextHolder = NOBODY;
  }

  void save(ByteWriter out) {
    out.writeSigned(newestHolder).writeBoolean(isInDoubt);
    if (isInDoubt) {
      out.writeBoolean(hasBorrowedEntry);
    }
    if (hasBorrowedEntry) {
      ofFrozenMaps.write(out);
      legacyEntries.save(out);
    }
    if (newestHolder != NOBODY || isInDoubt) {
      out.writeUnsigned(phase.ordinal()).writeSigned(nextHolder);
      stored.write(out);
      shared.write(out);
    }
  }

  void restore(ByteReader in) {
    newestHolder = (int) in.readSigned();
    isInDoubt = in.readBoolean();
    hasBorrowedEntry = isInDoubt && in.readBoolean();
    if (hasBorrowedEntry) {
      ofFrozenMaps.read(in);
      legacyEntries.restore(in);
    }
    if (newestHolder != NOBODY || isInDoubt) {
      phase = PHASES[in.readBelow(PHASES.length)];
      nextHolder = (int) in.readSigned();
      stored.read(in);
      shared.read(in);
    }
  }

  boolean isInDoubt() {
    return isInDoubt;
  }

  /** Notes that a frozen object has been added to the current entity's state, or may have been. */
  void added(Object value, long mark, boolean isCertain) {
    Cell cell = context.cell();
    // Later, only caches are filled, from what the entity holds already.
    if (cell == null || !borrows.isBorrowed(mark) || phase != Phase.RUNNING) {
      return;
    }
    BorrowedOriginals here = borrows.here();
    long number = borrows.numberOf(mark);
    Object original = borrows.originalOf(mark);
    if (original == value) {
      here.mayBeHeld.replace(number, true);
      return;
    }
    if (here.earlierHolder == null) {
      here.earlierHolder = newestHolder;
      newestHolder = borrows.worker();
    }
    Object earlier = here.copiesIn(cell).putIfAbsent(number, value);
    // Only a search can make one object of two that have the same name.
    boolean hasTwin = original != null || (earlier != null && earlier != value);
    if (!isCertain || hasTwin || stored.runCount() + shared.runCount() >= MOST_RUNS) {
      doubt();
    } else if (!isInDoubt && earlier == null) {
      countHolder(number);
    }
  }

  /** A walk over a map does not meet its entries, and those of a map that moved may have names. */
  void addedWithEntries(Object value, boolean isCertain) {
    if (hasBorrowedEntry && value instanceof HasEntries map && !context.isLegacy()) {
      map.batonEntries().forEachRemaining(entry -> added(entry, MarkWord.of(entry), isCertain));
    }
  }

  /**
   * Precedes the borrow of a map's entry, which gets that number unless its map is borrowed. Only a
   * search finds all that must stay frozen along with it.
   */
  void borrowedEntry(MapEntry entry, long number) {
    doubt();
    hasBorrowedEntry = true;
    long markOfMap = MarkWord.of(entry.owner());
    if (context.isLegacy()) {
      legacyEntries.borrowed(entry);
    } else if (MarkWord.isFrozen(markOfMap) && !borrows.isBorrowed(markOfMap)) {
      ofFrozenMaps.add(number);
      context.meter.allocate(BorrowNotes.NOTE_BYTES);
    }
  }

  void moved(EntryMap<?, ?> map) {
    if (hasBorrowedEntry && context.isLegacy()) {
      legacyEntries.moved(map);
    }
  }

  /** Called whenever control leaves an entity, which may have let go of a copy again. */
  void leave() {
    if (newestHolder != NOBODY
        && context.cell() instanceof Cell cell
        && borrows.mayHoldCopies(cell)
        && (cell.entity == null || context.journal.uncertainMarks().hasRemovals())) {
      doubt();
    }
  }

  /** The transaction must have borrowed something, or else nothing would end the doubt. */
  void doubt() {
    if (!isInDoubt && phase == Phase.RUNNING) {
      isInDoubt = true;
      stored.clear();
      shared.clear();
    }
  }

  private void countHolder(long number) {
    (stored.contains(number) ? shared : stored).add(number);
  }

  /**
   * Does all that is due on this worker before the commit. Returns false if what the transaction
   * left here is gone, which means that the run was speculative and has been undone here.
   */
  public boolean settleHere(Consumer<Cell> enter) {
    if (newestHolder == NOBODY && !borrows.owesNotes()) {
      return true;
    }
    for (advance(); nextWorker() != NOBODY && nextWorker() == borrows.worker(); advance()) {
      boolean isIntact =
          phase == Phase.PINNING
              ? borrows.visitOwners(stored, enter, this::freezeForGood)
              : visitHolders(enter);
      if (!isIntact) {
        return false;
      }
    }
    return true;
  }

  /** Moves past the phases that have no worker left to go to. */
  private void advance() {
    if (phase == Phase.RUNNING) {
      if (borrows.hasOutdatedCopies()) {
        doubt();
      }
      phase = Phase.SEARCHING;
      nextHolder = isInDoubt ? newestHolder : NOBODY;
    }
    if (phase == Phase.SEARCHING && nextHolder == NOBODY) {
      legacyEntries.afterSearches(shared);
      phase = Phase.PINNING;
    }
    boolean needsOwners = stored.runCount() > 0 || borrows.owesNotes();
    if (phase == Phase.PINNING && (!needsOwners || borrows.nextOwner() == NOBODY)) {
      phase = Phase.THAWING;
      nextHolder = shared.hasSameNumbers(stored) ? NOBODY : newestHolder;
    }
  }

  /** Where the transaction must go next before it commits, or {@link Borrows#NOBODY}. */
  public int nextWorker() {
    if (foundOutdatedCopy) {
      return NOBODY;
    }
    return phase == Phase.PINNING ? borrows.nextOwner() : nextHolder;
  }

  /**
   * Whether an entity holds a copy whose original has been changed. The transaction must then
   * abort. Nothing has been frozen for good yet, since the search comes first.
   */
  public boolean foundOutdatedCopy() {
    return foundOutdatedCopy;
  }

  private boolean visitHolders(Consumer<Cell> enter) {
    BorrowedOriginals here = borrows.here();
    if (here.earlierHolder == null || here.lastPhase == phase) {
      return false;
    }
    here.lastPhase = phase;
    here.copiesByHolder.forEach(
        (cell, copies) -> {
          if (phase == Phase.SEARCHING) {
            enter.accept(cell);
            search(cell, copies);
          } else if (!copies.keySet().stream().allMatch(shared::contains)) {
            enter.accept(cell);
            thaw(cell, copies);
          }
        });
    nextHolder = here.earlierHolder;
    return true;
  }

  /** Replaces the copies that the entity may hold by those that it does. */
  private void search(Cell cell, Map<Long, Object> copies) {
    copies.clear();
    if (cell.entity == null) {
      return;
    }
    if (!borrows.notes.isEmpty()) {
      borrows.notes.applyToCopiesIn(cell.entity);
      context.values.leave(cell.entity);
    }
    Parts staying = context.values.newSearch();
    Set<Object> parts = context.values.partsOf(cell.entity);
    for (Object part : parts) {
      addIfCopy(part, copies);
      long mark = MarkWord.of(part);
      if (MarkWord.isFrozen(mark) && !borrows.isBorrowed(mark)) {
        staying.ofValue(part);
      }
    }
    if (context.isLegacy()) {
      legacyEntries.search(parts, staying, hasBorrowedEntry);
    } else if (hasBorrowedEntry) {
      searchEntries(parts, copies, staying);
    }
    copies.keySet().forEach(this::countHolder);
    // All that lies beneath an object that stays frozen must stay so too.
    staying.addCopiesTo(shared);
  }

  private void addIfCopy(Object part, Map<Long, Object> copies) {
    if (borrows.isCopy(part)) {
      copies.put(borrows.numberOf(MarkWord.of(part)), part);
      foundOutdatedCopy |= borrows.isOutdated(MarkWord.of(part));
    }
  }

  /** Adds the entries of the entity's maps to its copies, and finds those that it has twice. */
  private void searchEntries(Set<Object> parts, Map<Long, Object> copies, Parts staying) {
    Set<Long> namesInMaps = new HashSet<>();
    for (Object entry : entriesOfMaps(parts)) {
      if (borrows.isBorrowed(MarkWord.of(entry))) {
        namesInMaps.add(MarkWord.of(entry));
        addIfCopy(entry, copies);
      }
    }
    for (Object part : parts) {
      long mark = MarkWord.of(part);
      if (borrows.isBorrowed(mark)
          && (namesInMaps.contains(mark) || ofFrozenMaps.contains(borrows.numberOf(mark)))) {
        staying.ofValue(part);
      }
    }
  }

  private List<Object> entriesOfMaps(Set<Object> parts) {
    List<Object> entries = new ArrayList<>();
    for (Object part : parts) {
      if (part instanceof HasEntries map) {
        borrows.allowingOutdatedReads(() -> map.batonEntries().forEachRemaining(entries::add));
      }
    }
    return entries;
  }

  /**
   * Counts the owner as a holder of the originals that it still has, and freezes the shared ones
   * for good.
   */
  private void freezeForGood(Cell owner, Map<Long, Object> originals) {
    Map<Long, Object> ownCopies = borrows.here().copiesByHolder.getOrDefault(owner, Map.of());
    Map<Long, Object> undecided = new HashMap<>(originals);
    undecided.keySet().removeIf(n -> !stored.contains(n) || shared.contains(n));
    undecided.keySet().removeIf(ownCopies::containsKey);
    keepThoseHeld(undecided, owner);
    undecided.keySet().forEach(shared::add);
    originals.forEach(
        (number, original) -> {
          if (shared.contains(number)) {
            refuseIfPendingAnswer(original);
            borrows.freezeForGood(original);
          }
        });
  }

  /** A frozen answer could never be filled, so its effect would stay pending for ever. */
  private void refuseIfPendingAnswer(Object original) {
    if (CompiledAnswers.isAnswer(original) && !CompiledAnswers.isReady(original)) {
      throw context.meter.unsupported(
          "storing an Answer that is not ready in another entity: only the run that asked can hold it until it is filled. Await it, and pass on what get() returns");
    }
  }

  private void keepThoseHeld(Map<Long, Object> originals, Cell owner) {
    Map<Long, Boolean> mayBeHeld = borrows.here().mayBeHeld;
    boolean mayHaveLetGo =
        owner.entity instanceof Deletable
            || !context.journal.removals().ofThisTransaction().isEmpty();
    boolean needsSearch =
        originals.keySet().stream()
            .anyMatch(number -> isInDoubt || mayBeHeld.getOrDefault(number, mayHaveLetGo));
    if (owner.entity == null) {
      originals.clear();
    } else if (needsSearch) {
      Set<Object> parts = context.values.partsOf(owner.entity);
      if (hasBorrowedEntry) {
        parts.addAll(entriesOfMaps(parts));
      }
      originals.values().removeIf(original -> !parts.contains(original));
    } else {
      originals.keySet().removeIf(mayBeHeld::containsKey);
    }
  }

  private void thaw(Cell holder, Map<Long, Object> copies) {
    if (!isInDoubt) {
      // This needs no journal entry, since undo leaves no state with these copies.
      copies.forEach(
          (number, copy) -> {
            if (!shared.contains(number)) {
              MarkWord.thaw(copy, MarkWord.IN_STATE);
            }
          });
    } else if (holder.entity instanceof CompiledEntity entity) {
      context.values.rebuild(
          entity, name -> borrows.isBorrowed(name) && !shared.contains(borrows.numberOf(name)));
    }
  }
}
