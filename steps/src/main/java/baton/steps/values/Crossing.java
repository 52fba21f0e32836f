package baton.steps.values;

import baton.steps.CompiledEntity;
import baton.steps.Context;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import baton.steps.codec.KindTable;
import baton.steps.codec.Sizes;
import baton.steps.codec.Unencodable;
import baton.steps.codec.ValueReader;
import baton.steps.codec.ValueWriter;
import baton.steps.codec.Walk;
import baton.steps.journal.Journal;
import baton.steps.journal.Marks;
import baton.steps.journal.Tracked;
import baton.steps.meter.Work;
import baton.steps.util.Node;
import baton.steps.util.TrackedMap;
import java.util.Set;

/**
 * Copies values for another entity. An object that the sender can no longer reach is moved: its
 * copy may be changed. Any other is frozen, and so is its copy. {@link Showings} says for how long.
 *
 * <p>The sender reaches an object through its state or its frames. The state is known at run time,
 * from the kept marks. A result's frames are gone, and the compiler speaks for an argument's.
 */
final class Crossing implements Walk {
  private static final int TICKS_PER_BYTE = 2;

  /**
   * These cross free, since a charge would depend on placement: only a remote look-up crosses its
   * NotFound, and only a local call crosses the JVM's own wording of a null pointer.
   */
  private static final int SMALL_EXCEPTION_BYTES = 4_096;

  private final Context context;
  private final Journal journal;
  private final Keeper keeper;
  private final Moves moves;
  private final HeldArrays heldArrays;
  private final ValueWriter writer;
  private final ValueReader reader;
  private final ByteWriter scratch = new ByteWriter();
  private Set<Object> movedMaps = Showings.newIdentitySet();
  private CompiledEntity sender;

  private boolean framesLetGo;

  Crossing(Context context, KindTable kinds, Keeper keeper, Moves moves) {
    this.context = context;
    this.keeper = keeper;
    this.moves = moves;
    journal = context.journal;
    heldArrays = new HeldArrays(context, kinds, keeper);
    writer = new ValueWriter(kinds);
    reader = new ValueReader(kinds, context);
  }

  void replaceByCopies(Object[] values, CompiledEntity sender, boolean isResult) {
    keeper.keepAdditions();
    this.sender = sender;

    try {
      // The copy stops as soon as it cannot be paid for.
      long affordableBytes =
          Math.max(context.meter.ticksLeft() / TICKS_PER_BYTE, SMALL_EXCEPTION_BYTES);
      writer.begin(
          scratch.clear(), this, Math.min(context.meter.limits().valueBytes(), affordableBytes));
      for (Object value : values) {
        framesLetGo = isResult || moves.isWhollyOffered(value);
        writer.writeValue(value);
      }
      writer.requireWithinLimit();
    } catch (Unencodable problem) {
      pay(values);
      throw problem;
    } finally {
      moves.clear();
      if (!movedMaps.isEmpty()) {
        movedMaps = Showings.newIdentitySet();
      }
      heldArrays.forget();
      this.sender = null;
    }
    pay(values);
    reader.begin(new ByteReader(scratch.array(), 0, scratch.size()), journal.epoch());
    for (int i = 0; i < values.length; i++) {
      values[i] = reader.readValue();
    }
  }

  private void pay(Object[] values) {
    if (values.length == 1
        && values[0] instanceof Throwable
        && writer.sizeBytes() <= SMALL_EXCEPTION_BYTES) {
      return;
    }
    context.meter.spendTicks(writer.sizeBytes() * TICKS_PER_BYTE);
    Work.turns(writer.parsedCharacters(), context.meter);
  }

  /** Whether nothing that can change is reached from the exception, apart from itself. */
  boolean holdsOnlyValues(Throwable exception) {
    int[] mutableCount = {0};
    Walk count =
        (value, _) -> {
          long mark = Marks.of(value);
          mutableCount[0] += Marks.isFrozen(mark) && !context.values.showings.isShown(mark) ? 0 : 1;
          return value == exception && mutableCount[0] <= 1;
        };
    try {
      writer.begin(scratch.clear(), count, Sizes.UNKNOWN).writeValue(exception);
    } catch (Unencodable e) {
      return false;
    }
    return mutableCount[0] <= 1 && !Marks.isKept(Marks.of(exception));
  }

  @Override
  public boolean meet(Object value, Object holder) {
    long mark = Marks.of(value);
    if (Marks.isFrozen(mark)) {
      return true;
    }
    boolean moved = holder == null ? canMove(value, mark) : canMoveWith(holder, mark);
    if (value instanceof Node<?, ?> node && node.owner() != null) {
      // The copy of a map's entry has no map, so neither of them may change.
      requireUnmoved(node);
      context.values.showings.show(node);
    } else if (!moved) {
      context.values.showings.show(value);
    } else if (value instanceof TrackedMap<?, ?> map) {
      movedMaps.add(TrackedMap.ownerOfEntries(map));
    }
    return true;
  }

  private boolean canMove(Object value, long mark) {
    if (!framesLetGo && !moves.isOffered(value)) {
      return false;
    } else if (value instanceof Tracked || value instanceof Throwable) {
      return !Marks.isKept(mark);
    }
    return value.getClass().isArray()
        && !heldArrays.isHeld(value, sender, context.meter.limits().valueBytes());
  }

  /** A set's map goes with it, unless the sender has stored a view of the same map. */
  private static boolean canMoveWith(Object holder, long partMark) {
    return !Marks.isFrozen(Marks.of(holder)) && !Marks.isKept(partMark);
  }

  private void requireUnmoved(Node<?, ?> node) {
    if (movedMaps.contains(node.owner())) {
      throw context.meter.unsupported(
          "a map passed between entities along with one of its entries");
    }
  }
}
