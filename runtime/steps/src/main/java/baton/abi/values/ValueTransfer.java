package baton.abi.values;

import baton.AlreadyExists;
import baton.NotFound;
import baton.abi.codec.CodecTable;
import baton.abi.codec.CompiledEntity;
import baton.abi.codec.MapEntry;
import baton.abi.codec.ObjectVisitor;
import baton.abi.codec.Sizes;
import baton.abi.codec.Unencodable;
import baton.abi.codec.ValueReader;
import baton.abi.codec.ValueWriter;
import baton.abi.journal.Journal;
import baton.abi.journal.MarkWord;
import baton.abi.journal.Tracked;
import baton.abi.meter.Meter;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import java.util.Set;

/**
 * Copies the arguments or the result of a call for the entity that receives them. Plain Java would
 * share those objects, so the copy must never be seen to differ from the original. If the sender
 * can no longer reach an object, it is <em>moved</em>: the receiver may change its copy. Otherwise
 * both the original and the copy are frozen, for as long as {@link Borrows} says.
 *
 * <p>The sender can reach an object through its entity's state or through its local variables. The
 * first is known at run time, from {@link ArrayOwnership}. The second never applies to a result,
 * whose method has returned, and for an argument the compiler answers it in {@link
 * MovableArguments}.
 */
final class ValueTransfer implements ObjectVisitor {
  private static final int TICKS_PER_BYTE = 2;

  /**
   * Transferring an exception up to this size is not charged, because some are transferred only
   * under one placement of the entities, and charges must not depend on that. A look-up's {@code
   * NotFound} is transferred only if the look-up was remote, and the JVM's long message for a null
   * pointer only if the call was local.
   */
  private static final int SMALL_EXCEPTION_BYTES = 4_096;

  /** The commonest exceptions that are not the application's own, and so always get a trace. */
  private static final Set<Class<?>> MESSAGE_ONLY =
      Set.of(
          NotFound.class,
          AlreadyExists.class,
          IllegalStateException.class,
          IllegalArgumentException.class);

  private final Context context;
  private final Journal journal;
  private final SizeAccounting accounting;
  private final MovableArguments movable;
  private final ArrayOwnership arrayOwnership;
  private final ValueWriter writer;
  private final ValueReader reader;
  private final ByteWriter scratch = new ByteWriter();
  private Set<Object> movedMaps = Borrows.newIdentitySet();
  private CompiledEntity sender;

  private boolean framesLetGo;

  ValueTransfer(
      Context context, CodecTable codecs, SizeAccounting accounting, MovableArguments movable) {
    this.context = context;
    this.accounting = accounting;
    this.movable = movable;
    journal = context.journal;
    arrayOwnership = new ArrayOwnership(context, codecs, accounting);
    writer = new ValueWriter(codecs);
    reader = new ValueReader(codecs, context.stubs);
  }

  void replaceByCopies(Object[] values, CompiledEntity sender, boolean isResult) {
    accounting.storeAdditions();
    this.sender = sender;

    try {
      // The copy stops as soon as it cannot be paid for.
      long affordableBytes =
          Math.max(context.meter.ticksLeft() / TICKS_PER_BYTE, SMALL_EXCEPTION_BYTES);
      writer.begin(
          scratch.clear(), this, Math.min(context.meter.limits().valueBytes(), affordableBytes));
      for (Object value : values) {
        framesLetGo = isResult || movable.isWhollyMovable(value);
        writer.writeValue(value);
      }
      writer.requireWithinLimit();
    } catch (Unencodable problem) {
      pay(values);
      throw problem;
    } finally {
      movable.clear();
      if (!movedMaps.isEmpty()) {
        movedMaps = Borrows.newIdentitySet();
      }
      arrayOwnership.forget();
      this.sender = null;
    }
    pay(values);
    if (isResult && isAsGoodAsACopy(values[0])) {
      return;
    }
    reader.begin(new ByteReader(scratch.array(), 0, scratch.size()), journal.epoch());
    for (int i = 0; i < values.length; i++) {
      values[i] = reader.readValue();
    }
  }

  /**
   * Whether it is an exception with only a message, which has moved. Making a copy would walk the
   * stack again, for a trace that nobody reads.
   */
  private static boolean isAsGoodAsACopy(Object result) {
    return result instanceof Throwable thrown
        && MESSAGE_ONLY.contains(thrown.getClass())
        && MarkWord.of(thrown) == 0
        && thrown.getCause() == null
        && thrown.getSuppressed().length == 0;
  }

  private void pay(Object[] values) {
    if (values.length == 1
        && values[0] instanceof Throwable
        && writer.sizeBytes() <= SMALL_EXCEPTION_BYTES) {
      return;
    }
    context.meter.spendTicks(writer.sizeBytes() * TICKS_PER_BYTE);
    context.meter.spendTicks((long) writer.parsedCharacters() * Meter.TICKS_PER_TURN);
  }

  /**
   * Whether everything that the exception refers to is immutable or permanently frozen, and no
   * entity's state holds the exception itself.
   */
  boolean holdsOnlyValues(Throwable exception) {
    int[] mutableCount = {0};
    ObjectVisitor count =
        (value, _) -> {
          long mark = MarkWord.of(value);
          mutableCount[0] +=
              MarkWord.isFrozen(mark) && !context.values.borrows.isBorrowed(mark) ? 0 : 1;
          return value == exception && mutableCount[0] <= 1;
        };
    try {
      writer.begin(scratch.clear(), count, Sizes.UNKNOWN).writeValue(exception);
    } catch (Unencodable e) {
      return false;
    }
    return mutableCount[0] <= 1 && !MarkWord.isInState(MarkWord.of(exception));
  }

  @Override
  public boolean meet(Object value, Object holder) {
    long mark = MarkWord.of(value);
    if (MarkWord.isFrozen(mark)) {
      return true;
    }
    boolean moved = holder == null ? canMove(value, mark) : canMoveWith(holder, value, mark);
    if (value instanceof MapEntry node && node.owner() != null) {
      // The copy of a map's entry has no map, so neither of them may change.
      requireUnmoved(node);
      context.values.borrows.borrow(node);
    } else if (!moved) {
      context.values.borrows.borrow(value);
    } else if (value instanceof EntryMap<?, ?> map) {
      movedMaps.add(map.batonOwnerOfEntries());
      context.values.borrows.freezes.moved(map);
    }
    return true;
  }

  private boolean canMove(Object value, long mark) {
    if (!framesLetGo && !movable.isMovable(value)) {
      return false;
    } else if (value instanceof Tracked || value instanceof Throwable) {
      return !arrayOwnership.isHeld(value, mark, sender);
    }
    return value.getClass().isArray() && !arrayOwnership.isHeld(value, sender);
  }

  /**
   * Whether a hidden part of an object, such as the map inside a set, moves along with its holder.
   * It does not if the sender has stored another view of the same map.
   */
  private boolean canMoveWith(Object holder, Object part, long partMark) {
    return !MarkWord.isFrozen(MarkWord.of(holder))
        && !arrayOwnership.isHeld(part, partMark, sender);
  }

  private void requireUnmoved(MapEntry node) {
    if (movedMaps.contains(node.owner())) {
      throw context.meter.unsupported(
          "a map passed between entities along with one of its entries");
    }
  }
}
