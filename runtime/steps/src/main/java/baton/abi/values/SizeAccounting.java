package baton.abi.values;

import baton.Entity;
import baton.abi.Cell;
import baton.abi.codec.CodecTable;
import baton.abi.codec.CompiledEntity;
import baton.abi.codec.MapEntry;
import baton.abi.codec.ObjectVisitor;
import baton.abi.codec.Sizes;
import baton.abi.codec.Unencodable;
import baton.abi.codec.ValueWriter;
import baton.abi.journal.AddedValues;
import baton.abi.journal.Journal;
import baton.abi.journal.MarkWord;
import baton.abi.journal.UncertainMarks;
import baton.steps.bytes.ByteWriter;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Holds each entity to the size limit, and marks what is stored into it as {@link
 * MarkWord#IN_STATE}.
 *
 * <p>Measuring a large entity after every change would be slow. So each entity has an upper bound
 * on its size, which every addition raises and no removal lowers. When the bound passes the limit,
 * the entity is measured exactly, and the bound starts again from there. Only that measurement can
 * abort, so the outcome does not depend on when this worker last decoded or measured the entity.
 */
final class SizeAccounting implements ObjectVisitor {
  private static final int FEW_VALUES = 8;

  private final Context context;
  private final Journal journal;
  private final AddedValues additions;
  private final ValueWriter writer;
  private final ByteWriter scratch = new ByteWriter();

  /**
   * The positions of the unfinished transactions during which an entity was measured. Such a
   * transaction may have removed an object before the measurement, and may store it again
   * afterwards. The object is then still marked as in the state, although the bound no longer
   * covers it.
   */
  private final Set<Long> measuredPositions = new HashSet<>();

  private long measuredClearCount;
  private long position;

  /**
   * Whether the entity must be measured on leaving it, because the bytes that were counted may not
   * cover all that was added, or something was added that may not be stored.
   */
  private boolean inDoubt;

  /** Whether what is being walked was added to what is surely a state. */
  private boolean isCertain;

  private long grownBytes;
  private long arrayVersion;
  private Consumer<Object> joined = _ -> {};

  SizeAccounting(Context context, CodecTable codecs) {
    this.context = context;
    journal = context.journal;
    additions = journal.additions();
    writer = new ValueWriter(codecs);
    additions.whenFull(this::storeAdditions);
  }

  void beginVisit(long position) {
    this.position = position;
    grownBytes = 0;
    arrayVersion++;
    additions.clear();
    inDoubt = false;
  }

  /**
   * A counter that changes with each visit, and whenever an array may have joined some entity's
   * state without {@link #whenJoined} telling of it.
   */
  long arrayVersion() {
    return arrayVersion;
  }

  /** Tells of each array that may have joined some state, or else of an object that holds it. */
  void whenJoined(Consumer<Object> listener) {
    joined = listener;
  }

  long grownBytes() {
    return grownBytes;
  }

  void leave(CompiledEntity entity) {
    storeAdditions();
    long addedBytes = additions.bytes();
    boolean wasInDoubt = inDoubt;
    additions.clear();
    inDoubt = false;
    if (entity != null) {
      entity.batonSizeBound += addedBytes;
      grownBytes += Math.min(addedBytes / 2, limitBytes()); // A bound has two bytes a character.
      if (wasInDoubt || entity.batonSizeBound > limitBytes()) {
        context.values.borrows.allowingOutdatedReads(() -> measure(entity));
      }
    } else if (context.cell() != null) {
      // The entity is yet to be made, so its bound will not cover what has been marked so far.
      noteMeasurement();
    }
  }

  /**
   * Walks the values that were added since the last time, to add up their sizes and mark them.
   * Afterwards every tracked object in the current entity's state is either frozen or marked as in
   * the state.
   */
  void storeAdditions() {
    if (!additions.values().isEmpty()) {
      // Which objects a walk skips depends on the placement, so it is for PermanentFreezes to
      // refuse those.
      context.values.borrows.allowingOutdatedReads(this::walkAdditions);
    }
  }

  private void walkAdditions() {
    // A loop may store one large array a million times, so each distinct value is walked only once.
    Map<Object, Long> known =
        additions.values().size() > FEW_VALUES ? new IdentityHashMap<>() : null;
    for (Object added : additions.values()) {
      isCertain = !(added instanceof AddedValues.Uncertain);
      Object value = added instanceof AddedValues.Uncertain(Object element) ? element : added;
      additions.addBytes(known == null ? store(value) : known.computeIfAbsent(value, this::store));
    }
    additions.values().clear();
  }

  /**
   * Marks all that the value holds as in the state, and returns an upper bound on the bytes that it
   * adds.
   */
  private long store(Object value) {
    long sizeBound = Sizes.ofPlainValue(value, 0);
    if (sizeBound < Sizes.UNKNOWN && !context.hasMetDeletable()) {
      return sizeBound;
    }
    try {
      writer.begin(scratch.clear(), this, limitBytes()).writeValue(value);
    } catch (Unencodable tooLarge) {
      arrayVersion++;
      inDoubt = true;
    }
    writer.end();
    context.traversals.add(writer.sizeBytes());
    return writer.sizeBytes();
  }

  @Override
  public boolean meet(Object value, Object holder) {
    UncertainMarks uncertain = journal.uncertainMarks();
    boolean needsWalk = isCertain ? uncertain.contains(value) : uncertain.isUncounted(value);
    if (MarkWord.isInState(MarkWord.of(value)) && !needsWalk) {
      joined.accept(value);
      inDoubt |= wasMeasuredInThisTransaction();
      return false;
    }
    return markInState(value);
  }

  @Override
  public void meetDeletable(Entity reference) {
    inDoubt |= !(context.cell() instanceof Cell cell && reference.equals(cell.entity));
  }

  @Override
  public boolean tolerate(Object value) {
    inDoubt = true;
    return true;
  }

  private boolean markInState(Object value) {
    long mark = MarkWord.of(value);
    if (value.getClass().isArray()) {
      joined.accept(value);
    }
    if (MarkWord.isFrozen(mark)) {
      context.values.borrows.freezes.added(value, mark, isCertain);
      inDoubt |= isOwnLiveEntry(value);
    } else if (value.getClass().isArray()) {
      journal.arrays().forgetNewborn(value);
    } else if (canStore(value)) {
      MarkWord.setInState(value);
      context.values.borrows.freezes.addedWithEntries(value, isCertain);
      if (isCertain) {
        journal.uncertainMarks().confirm(value);
      } else {
        journal.uncertainMarks().add(value, true);
      }
    } else {
      arrayVersion++; // It has no mark, so nothing will tell what is put in it.
    }
    return true;
  }

  /** Such an entry looks storable while it is borrowed, but will thaw. */
  private boolean isOwnLiveEntry(Object value) {
    return !canStore(value) && context.values.borrows.isOriginal(value);
  }

  /**
   * False for an entry that still belongs to a map, which cannot be stored apart from it. Such an
   * entry is never marked as in the state, since later walks would then skip it and miss the
   * mistake.
   */
  static boolean canStore(Object value) {
    return !(value instanceof MapEntry node && node.owner() != null);
  }

  private void noteMeasurement() {
    if (measuredClearCount != journal.clearCount()) {
      measuredClearCount = journal.clearCount();
      measuredPositions.clear();
    }
    measuredPositions.add(position);
  }

  private void measure(CompiledEntity entity) {
    noteMeasurement();
    isCertain = true;
    ObjectVisitor whole =
        new ObjectVisitor() {
          @Override
          public boolean meet(Object value, Object holder) {
            if (isOwnLiveEntry(value)) {
              throw new Unencodable("live entry of a map", false);
            }
            // When an entity is measured must not show, even in which marks are uncertain.
            return MarkWord.isInState(MarkWord.of(value)) || markInState(value);
          }

          @Override
          public void meetDeletable(Entity reference) {
            if (!reference.equals(entity)) {
              throw new Unencodable("reference to the Deletable " + reference, false);
            }
          }
        };
    writer.begin(scratch.clear(), whole, limitBytes()).writeState(entity);
    writer.end();
    context.traversals.add(writer.sizeBytes());
    entity.lowerSizeBound(journal, writer.sizeBytes());
  }

  private boolean wasMeasuredInThisTransaction() {
    return !measuredPositions.isEmpty() && measuredPositions.contains(position);
  }

  private long limitBytes() {
    return context.meter.limits().valueBytes();
  }
}
