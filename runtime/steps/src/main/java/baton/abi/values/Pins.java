package baton.abi.values;

import static baton.abi.values.Borrows.NOBODY;

import baton.Deletable;
import baton.abi.Cell;
import baton.abi.codec.CompiledEntity;
import baton.abi.codec.HasEntries;
import baton.abi.codec.MapEntry;
import baton.abi.journal.MarkWord;
import baton.abi.journal.ObjectPart;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Decides which of a transaction's {@link Borrows} outlast it. An object stays frozen if and only
 * if two entities hold it at the commit, as the original or as a copy. The original is then
 * <em>pinned</em>. A copy that only one entity holds thaws, and is that entity's own from then on.
 *
 * <p>Usually the barriers know who has stored a copy: they saw it added to what is surely a state,
 * and saw nothing removed. Otherwise the transaction is in doubt, and before it commits it goes
 * back to each entity that may have been given a copy, and searches its state. Whether there is
 * doubt may depend on where the entities live, so it must never change the outcome.
 */
public final class Pins {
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

  /** The stored copies of entries, and all beneath them. The search finds these. */
  private final RangeSet withEntries = new RangeSet();

  private Phase phase = Phase.RUNNING;
  private boolean isInDoubt;
  private boolean foundOutdatedCopy;
  private boolean hasBorrowedEntry;

  /**
   * Whether a borrowed entry's map may be held by another than the entity that lent the entry. The
   * copies of entries then stay frozen: they have no map that a change could reach.
   */
  private boolean mayHavePassedItsMap;

  /** The head of the list of workers that have {@link BorrowedOriginals#copiesByHolder}. */
  private int newestHolder = NOBODY;

  /** How far this phase has come in that list. */
  private int nextHolder = NOBODY;

  Pins(Context context, Borrows borrows) {
    this.context = context;
    this.borrows = borrows;
  }

  void clear() {
    stored.clear();
    shared.clear();
    withEntries.clear();
    phase = Phase.RUNNING;
    isInDoubt = false;
    foundOutdatedCopy = false;
    hasBorrowedEntry = false;
    mayHavePassedItsMap = false;
    newestHolder = NOBODY;
    nextHolder = NOBODY;
  }

  void save(ByteWriter out) {
    out.writeSigned(newestHolder).writeBoolean(isInDoubt);
    if (isInDoubt) {
      out.writeBoolean(hasBorrowedEntry).writeBoolean(mayHavePassedItsMap);
    }
    if (newestHolder != NOBODY) {
      out.writeUnsigned(phase.ordinal()).writeSigned(nextHolder);
      stored.write(out);
      shared.write(out);
      if (isInDoubt && hasBorrowedEntry) {
        withEntries.write(out);
      }
    }
  }

  void restore(ByteReader in) {
    newestHolder = (int) in.readSigned();
    isInDoubt = in.readBoolean();
    hasBorrowedEntry = isInDoubt && in.readBoolean();
    mayHavePassedItsMap = isInDoubt && in.readBoolean();
    if (newestHolder != NOBODY) {
      phase = PHASES[in.readBelow(PHASES.length)];
      nextHolder = (int) in.readSigned();
      stored.read(in);
      shared.read(in);
      if (hasBorrowedEntry) {
        withEntries.read(in);
      }
    }
  }

  /** Notes that a frozen object has been added to the current entity's state, or may have been. */
  void added(Object value, long mark, boolean isCertain) {
    Cell cell = context.cell();
    if (cell == null || !borrows.isBorrowed(mark)) {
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

  /** Only a search finds all that must stay frozen along with a map's entry. */
  void borrowedEntry(MapEntry entry) {
    doubt();
    hasBorrowedEntry = true;
    mayHavePassedItsMap |=
        MarkWord.isFrozen(MarkWord.of(entry.owner())) && !borrows.isOriginal(mapOf(entry));
  }

  private static Object mapOf(MapEntry entry) {
    return entry.owner() instanceof ObjectPart part ? part.batonWhole() : entry.owner();
  }

  /** A map that moves has no name, so no search could tell who holds it. */
  void moved(EntryMap<?, ?> map) {
    if (hasBorrowedEntry) {
      map.batonEntries()
          .forEachRemaining(entry -> mayHavePassedItsMap |= borrows.isBorrowed(MarkWord.of(entry)));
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
    if (newestHolder == NOBODY) {
      return true;
    }
    for (advance(); nextWorker() != NOBODY && nextWorker() == borrows.worker(); advance()) {
      boolean isIntact =
          phase == Phase.PINNING
              ? borrows.visitOwners(stored, enter, this::pin)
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
      if (mayHavePassedItsMap) {
        shared.addAll(withEntries);
      }
      phase = Phase.PINNING;
    }
    if (phase == Phase.PINNING && (stored.runCount() == 0 || borrows.nextOwner() == NOBODY)) {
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
   * abort. Nothing has been pinned yet, since the search comes first.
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
    Parts staying = context.values.newSearch();
    Parts entries = context.values.newSearch();
    Set<Object> parts = context.values.partsOf(cell.entity);
    for (Object part : parts) {
      long mark = MarkWord.of(part);
      if (isCopy(part)) {
        copies.put(borrows.numberOf(mark), part);
        foundOutdatedCopy |= borrows.isOutdated(mark);
        mayHavePassedItsMap |= hasBorrowedEntry && part instanceof EntryMap;
      }
      // This entity may hold the map of an entry that has come back to it. That it lent the entry
      // is not enough, since a frame that has travelled lends in no entity's name.
      boolean mayHaveAMap =
          borrows.originalOf(mark) instanceof MapEntry lent
              && (parts.contains(lent) || parts.contains(mapOf(lent)));
      if (MarkWord.isFrozen(mark) && (!borrows.isBorrowed(mark) || mayHaveAMap)) {
        staying.ofValue(part);
      } else if (MarkWord.isFrozen(mark) && part instanceof MapEntry && hasBorrowedEntry) {
        entries.ofValue(part);
      }
    }
    copies.keySet().forEach(this::countHolder);
    // All that lies beneath an object that stays frozen must stay so too.
    addCopies(staying, shared);
    addCopies(entries, withEntries);
  }

  private void addCopies(Parts found, RangeSet numbers) {
    found.inOrder().stream()
        .filter(this::isCopy)
        .forEach(copy -> numbers.add(borrows.numberOf(MarkWord.of(copy))));
  }

  /** Counts the owner as a holder of the originals that it still has, and pins the shared ones. */
  private void pin(Cell owner, Map<Long, Object> originals) {
    Map<Long, Object> ownCopies = borrows.here().copiesByHolder.getOrDefault(owner, Map.of());
    Map<Long, Object> undecided = new HashMap<>(originals);
    undecided.keySet().removeIf(n -> !stored.contains(n) || shared.contains(n));
    undecided.keySet().removeIf(ownCopies::containsKey);
    keepThoseHeld(undecided, owner);
    undecided.keySet().forEach(shared::add);
    originals.forEach(
        (number, original) -> {
          if (shared.contains(number)) {
            borrows.pin(original);
          }
        });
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
        for (Object part : parts.toArray()) {
          if (part instanceof HasEntries map) {
            map.batonEntries().forEachRemaining(parts::add);
          }
        }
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

  private boolean isCopy(Object value) {
    return borrows.isBorrowed(MarkWord.of(value)) && !borrows.isOriginal(value);
  }
}
