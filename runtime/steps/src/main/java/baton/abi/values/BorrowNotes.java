package baton.abi.values;

import baton.Entity;
import baton.abi.Cell;
import baton.abi.codec.HasEntries;
import baton.abi.codec.LockIds;
import baton.abi.codec.MapEntry;
import baton.abi.journal.Journal;
import baton.abi.journal.MarkWord;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;

/**
 * Tells the owner of a borrowed object what has happened to its copies. Only two things can happen
 * to a frozen copy: one of its caches is filled, or one of its entries is passed on. The
 * transaction notes either, and the note is applied to the original before its owner runs again, or
 * else at the commit. The original cannot have changed meanwhile, so the filling method gives the
 * same value there, and the entry is in the same place. Stored copies get the notes at the commit.
 *
 * <p>The entry, or the new objects in the cached value, then count as borrowed. The note holds
 * their numbers, so they have the same names in the original and in every copy.
 */
public final class BorrowNotes {
  /** What a note counts as allocated. The notes go in every message, and this bounds their size. */
  static final int NOTE_BYTES = 64;

  /**
   * @param number that of the borrowed object
   * @param firstPart the first of the consecutive numbers of what is borrowed along with it
   */
  record Note(long number, Subject subject, long firstPart, int partCount) {}

  /** The index of an entry in its map, or else the number of a {@link baton.abi.FillsCache}. */
  record Subject(boolean isEntry, int id) {}

  /** A frozen map's entries in order, and the index of each. */
  record EntryOrder(List<MapEntry> entries, Map<MapEntry, Integer> indices) {}

  private final Context context;
  private final Borrows borrows;
  private final List<Note> notes = new ArrayList<>();

  /** Null until this visit needs it. Most visits only carry the notes along. */
  private Map<Long, Map<Subject, Note>> byNumber;

  private boolean isRefilling;

  /** The frozen object whose cache field is being assigned, or null, and its name. */
  private Object opened;

  private long openedName;

  BorrowNotes(Context context, Borrows borrows) {
    this.context = context;
    this.borrows = borrows;
  }

  boolean isEmpty() {
    return notes.isEmpty();
  }

  boolean isRefilling() {
    return isRefilling;
  }

  void clear() {
    notes.clear();
    byNumber = null;
    opened = null;
  }

  void save(ByteWriter out) {
    out.writeUnsigned(notes.size());
    for (Note note : notes) {
      out.writeUnsigned(note.number).writeSigned(note.subject.id);
      out.writeUnsigned(2L * note.partCount + (note.subject.isEntry ? 1 : 0));
      if (note.partCount > 0) {
        out.writeUnsigned(note.firstPart);
      }
    }
  }

  void restore(ByteReader in) {
    for (int left = in.readCount(); left > 0; left--) {
      long number = in.readUnsigned();
      int id = (int) in.readSigned();
      long countAndKind = in.readUnsigned();
      int partCount = (int) (countAndKind / 2);
      Subject subject = new Subject(countAndKind % 2 == 1, id);
      notes.add(new Note(number, subject, partCount > 0 ? in.readUnsigned() : 0, partCount));
    }
  }

  /**
   * Notes that a borrowed object is about to cache that value, and lets the next write to the
   * object through, until {@link #endFill}. It does neither if the entity has changed a part of its
   * original since passing it. The value may then differ from the copies', so the write is an
   * ordinary one, which ends the borrow.
   */
  public void beginFill(Object owner, int cache, Object value) {
    if (!isRefilling && context.values.hasThawedPart(owner)) {
      return;
    }
    boolean isOriginal = borrows.isOriginal(owner);
    List<Object> parts = context.values.newPartsOf(value);
    lend(owner, new Subject(false, cache), parts);
    LockIds.deriveFromNames(parts);
    if (!isOriginal && borrows.mayHoldCopies(context.cell())) {
      context.journal.additions().addUncertain(value);
    }
    opened = owner;
    openedName = MarkWord.of(owner);
    MarkWord.set(owner, isOriginal ? MarkWord.IN_STATE : 0);
  }

  public void endFill() {
    if (opened != null) {
      MarkWord.set(opened, openedName);
      opened = null;
    }
  }

  /** Borrows an entry of a borrowed map. Returns false if the entry had been removed from that. */
  boolean lendEntry(HasEntries map, MapEntry entry) {
    Integer index = orderOf(map).indices.get(entry);
    if (index != null) {
      lend(map, new Subject(true, index), List.of(entry));
    }
    return index != null;
  }

  /** Names those parts of a borrowed object, by the note that it has or else by a new one. */
  private void lend(Object whole, Subject subject, List<Object> parts) {
    long number = borrows.numberOf(MarkWord.of(whole));
    boolean isOriginal = borrows.isOriginal(whole);
    Note note = notesOn(number).get(subject);
    if (note == null) {
      note = new Note(number, subject, borrows.reserve(parts.size()), parts.size());
      add(note);
      if (isOriginal) {
        unapplied(context.cell()).remove(note);
      } else {
        applyToOriginals(context.cell()); // The copy may have come back to its owner.
      }
    } else if (note.partCount != parts.size()) {
      throw context.meter.unsupported("a shared object and its copy would cache different values");
    }
    for (int i = 0; i < parts.size(); i++) {
      if (isOriginal) {
        borrows.keepOriginal(note.firstPart + i, parts.get(i));
      } else {
        freezeInCopy(parts.get(i), note.firstPart + i);
      }
    }
  }

  /**
   * Like every change to a copy, this is journalled. A speculative run may take a part of a state
   * for a copy, if another run of its request gave that part its name.
   */
  private void freezeInCopy(Object part, long number) {
    Journal journal = context.journal;
    journal.freeze(part, borrows.nameOf(number));
    journal.keepFrozen(part, 0);
    journal.markInvisible(journal.savepoint() - 1);
  }

  private void add(Note note) {
    notes.add(note);
    index(note);
    borrows.freezes.doubt(); // Only a search finds the stored copies that lack this note.
    context.meter.allocate(NOTE_BYTES);
  }

  /** Whether that entity has lent an object whose note it has not yet been given. */
  boolean hasAnyFor(Cell cell) {
    return !unapplied(cell).isEmpty();
  }

  /** Applies the new notes to the originals of the current entity, whose cell that is. */
  void applyToOriginals(Cell cell) {
    Map<Long, Object> lent = borrows.lentBy(cell);
    if (!lent.isEmpty() && !isRefilling) {
      for (Queue<Note> queue = unapplied(cell); queue.poll() instanceof Note note; ) {
        if (lent.get(note.number) instanceof Object original) {
          apply(note, original);
        }
      }
    }
  }

  private Queue<Note> unapplied(Cell cell) {
    return borrows.here().noteQueues().of(cell, notes);
  }

  /** Applies the notes to the copies in the current entity's state, since those may thaw. */
  void applyToCopiesIn(Entity holder) {
    Set<Object> seen = Borrows.newIdentitySet();
    for (boolean hasApplied = !isEmpty(); hasApplied; ) {
      hasApplied = false;
      for (Object part : context.values.partsOf(holder)) {
        hasApplied |= seen.add(part) && applyToCopy(part);
      }
    }
  }

  /** Whether the value is a copy, and may lack what has been done to another. */
  public boolean concernCopy(Object value) {
    return !isEmpty()
        && borrows.isCopy(value)
        && !notesOn(borrows.numberOf(MarkWord.of(value))).isEmpty();
  }

  /** Returns false, and does nothing, unless the value is a current copy that has notes. */
  boolean applyToCopy(Object value) {
    long mark = MarkWord.of(value);
    if (!concernCopy(value) || borrows.isOutdated(mark)) {
      return false;
    }
    List.copyOf(notesOn(borrows.numberOf(mark)).values()).forEach(note -> apply(note, value));
    return true;
  }

  /**
   * Throws nothing, since it runs between the application's calls. A failure, which only a
   * speculative run should meet, is left as the meter's pending abort.
   */
  private void apply(Note note, Object target) {
    boolean wasRefilling = isRefilling;
    isRefilling = true;
    borrows.allowingOutdatedReads(() -> context.repeat(() -> applyOrAbort(note, target)));
    isRefilling = wasRefilling;
  }

  private void applyOrAbort(Note note, Object target) {
    try {
      if (!note.subject.isEntry) {
        CacheFillers.of(target, note.subject.id).invoke(target);
      } else if (orderOf((HasEntries) target).entries.get(note.subject.id) instanceof MapEntry entry
          && !MarkWord.isFrozen(MarkWord.of(entry))) {
        lend(target, note.subject, List.of(entry));
      }
    } catch (OutOfMemoryError error) {
      isRefilling = false;
      throw error;
    } catch (Throwable thrown) {
      var _ = context.meter.unsupported("what was done to a copy failed on the shared object");
    }
  }

  private Map<Subject, Note> notesOn(long number) {
    if (byNumber == null) {
      byNumber = new HashMap<>();
      notes.forEach(this::index);
    }
    return byNumber.getOrDefault(number, Map.of());
  }

  private void index(Note note) {
    byNumber.computeIfAbsent(note.number, _ -> new HashMap<>(2)).put(note.subject, note);
  }

  private EntryOrder orderOf(HasEntries map) {
    return borrows.here().entryOrders().computeIfAbsent(map, _ -> readOrder(map));
  }

  private static EntryOrder readOrder(HasEntries map) {
    EntryOrder order = new EntryOrder(new ArrayList<>(), new IdentityHashMap<>());
    map.batonEntries().forEachRemaining(order.entries::add);
    order.entries.forEach(entry -> order.indices.put(entry, order.indices.size()));
    return order;
  }
}
