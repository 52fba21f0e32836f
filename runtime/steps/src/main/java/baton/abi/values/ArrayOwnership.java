package baton.abi.values;

import baton.Entity;
import baton.abi.Cell;
import baton.abi.codec.CodecTable;
import baton.abi.codec.MapEntry;
import baton.abi.codec.ObjectVisitor;
import baton.abi.codec.Unencodable;
import baton.abi.codec.ValueWriter;
import baton.abi.journal.Journal;
import baton.abi.journal.MarkWord;
import baton.abi.journal.UncertainMarks;
import baton.steps.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds out whether an array that is being passed to another entity is, or was, part of the
 * sender's state. If so, the sender may still use it, and it must be frozen instead of moved. Other
 * objects have a flag for that in their {@link MarkWord}. An array has no room for one, so the
 * sender's state is searched, and only if the transfer meets an array, or an object whose flag is
 * among the {@link UncertainMarks}.
 */
final class ArrayOwnership implements ObjectVisitor {
  private static final int BYTES_PER_TICK = 2;

  private final Context context;
  private final Journal journal;
  private final SizeAccounting accounting;
  private final ValueWriter writer;
  private final ByteWriter scratch = new ByteWriter();

  /** What this transfer has found in the newest {@link #searchedRemovalCount} removed values. */
  private Set<Object> inRemoved;

  private int searchedRemovalCount;
  private Set<Object> inState;

  /**
   * The set that {@link #meet} adds to: {@link #inRemoved}, {@link #inState} or {@link #joined}.
   */
  private Set<Object> reached;

  private long unpaidBytes;

  /**
   * What the last search of each entity's state found. An array that the search did not find, and
   * that has joined no state since, needs no second search.
   */
  private Map<Entity, Set<Object>> searches = new IdentityHashMap<>();

  /** The arrays to which one of those searches found more than one reference. */
  private Set<Object> repeated = Borrows.newIdentitySet();

  /**
   * What may have joined some state or a removed value since the first of the searches, the first
   * {@link #joinedRemovalCount} removed values themselves, and all that those held.
   */
  private Set<Object> joined = Borrows.newIdentitySet();

  /** Those among them whose contents have not been added yet. */
  private List<Object> unwalked = new ArrayList<>();

  private int joinedRemovalCount;

  /** Whether one of them has no mark, so that it could be given an array without our being told. */
  private boolean hasUnmarked;

  private long searchedVersion;

  ArrayOwnership(Context context, CodecTable codecs, SizeAccounting accounting) {
    this.accounting = accounting;
    this.context = context;
    journal = context.journal;
    writer = new ValueWriter(codecs);
    accounting.whenJoined(this::noteJoined);
    journal.removals().whenArrayTaken(this::noteTaken);
  }

  /**
   * Whether the sender may still reach the array. The search of the state is charged only if it
   * finds the array: a new array needs no search on the worker that made it, but does on another,
   * and a charge must be the same wherever the entities live.
   */
  boolean isHeld(Object array, Entity sender) {
    if (sender != null && mayBeInState(array, sender)) {
      searchState(sender);
    }
    if (inState != null && inState.contains(array)) {
      context.meter.spendTicks(unpaidBytes / BYTES_PER_TICK);
      unpaidBytes = 0;
      return true;
    }
    return mayBeInRemoved(array) && isInRemoved(array);
  }

  /**
   * The same for an object that has a mark. The search is free, since the mark may be uncertain
   * under one placement and certain under another.
   */
  boolean isHeld(Object value, long mark, Entity sender) {
    if (!MarkWord.isInState(mark) || !journal.uncertainMarks().contains(value)) {
      return MarkWord.isInState(mark);
    }
    if (sender != null) {
      searchState(sender);
    }
    return (sender != null && inState.contains(value)) || isInRemoved(value);
  }

  private boolean mayBeInState(Object array, Entity sender) {
    Set<Object> found = currentSearches().get(sender);
    return !journal.arrays().isNewborn(array)
        && (found == null || found.contains(array) || hasJoined(array));
  }

  /** Spares a job over many entities a search of all that it has removed, for each array. */
  private boolean mayBeInRemoved(Object array) {
    List<Object> removed = journal.removals().ofThisTransaction();
    if (removed.isEmpty()) {
      return false;
    }
    forgetIfOutdated();
    unwalked.addAll(removed.subList(joinedRemovalCount, removed.size()));
    joinedRemovalCount = removed.size();
    return hasJoined(array) || hasUnmarked;
  }

  /**
   * If the search found only one reference to the array, that was the collection's, unless the
   * array has joined since. So a queue of arrays can be drained with a single search.
   */
  private void noteTaken(Object array, Object collection) {
    if (context.cell() instanceof Cell cell
        && currentSearches().get(cell.entity) instanceof Set<Object> found
        && found.contains(collection)
        && !repeated.contains(array)) {
      found.remove(array);
    }
  }

  private void noteJoined(Object value) {
    forgetIfOutdated();
    // The elements of an array are told of separately.
    if (hasSearched() && joined.add(value) && !value.getClass().isArray()) {
      unwalked.add(value);
    }
  }

  /** Each object is walked once, since whatever is added to it later is told of. */
  private boolean hasJoined(Object array) {
    reached = joined;
    for (Object value : unwalked) {
      joined.remove(value);
      search(() -> writer.writeValue(value));
    }
    unwalked.clear();
    return joined.contains(array);
  }

  private Map<Entity, Set<Object>> currentSearches() {
    forgetIfOutdated();
    return searches;
  }

  private boolean hasSearched() {
    return !searches.isEmpty() || joinedRemovalCount > 0;
  }

  private void forgetIfOutdated() {
    if (searchedVersion != accounting.arrayVersion() && hasSearched()) {
      searches = new IdentityHashMap<>();
      repeated = Borrows.newIdentitySet();
      joined = Borrows.newIdentitySet();
      unwalked = new ArrayList<>();
      joinedRemovalCount = 0;
      hasUnmarked = false;
    }
    searchedVersion = accounting.arrayVersion();
  }

  void forget() {
    inRemoved = null;
    inState = null;
    reached = null;
  }

  /** The newest come first, since what is passed on has mostly just been taken out. */
  private boolean isInRemoved(Object value) {
    if (inRemoved == null) {
      inRemoved = Borrows.newIdentitySet();
      searchedRemovalCount = 0;
    }
    reached = inRemoved;
    List<Object> removed = journal.removals().ofThisTransaction();
    while (searchedRemovalCount < removed.size() && !inRemoved.contains(value)) {
      Object next = removed.get(removed.size() - ++searchedRemovalCount);
      search(() -> writer.writeValue(next));
    }
    return inRemoved.contains(value);
  }

  private void searchState(Entity sender) {
    if (inState == null) {
      forgetIfOutdated();
      inState = Borrows.newIdentitySet();
      reached = inState;
      search(() -> writer.writeState(sender));
      unpaidBytes = writer.sizeBytes();
      currentSearches().put(sender, inState);
    }
  }

  /** Whether a search is needed depends on the placement, so it must never abort. */
  private void search(Runnable walk) {
    writer.begin(scratch.clear(), this, Long.MAX_VALUE);
    try {
      context.values.borrows.allowingOutdatedReads(walk);
    } catch (Unencodable tooDeep) {
      // That is never a legal part of a state, so what lies beyond that point does not matter.
    }
    context.traversals.add(writer.sizeBytes());
  }

  @Override
  public boolean meet(Object value, Object holder) {
    hasUnmarked |= reached == joined && !tellsOfAdditions(value);
    boolean isNew = reached.add(value);
    if (!isNew && reached == inState && value.getClass().isArray()) {
      repeated.add(value);
    }
    return isNew && (!value.getClass().isArray() || value instanceof Object[]);
  }

  /** A frozen object gets its mark as it thaws. An entry goes by its map's, even once removed. */
  private static boolean tellsOfAdditions(Object value) {
    long mark =
        MarkWord.of(
            value instanceof MapEntry entry && entry.owner() != null ? entry.owner() : value);
    return value.getClass().isArray() || MarkWord.isFrozen(mark) || MarkWord.isInState(mark);
  }

  @Override
  public boolean tolerate(Object value) {
    return true;
  }
}
