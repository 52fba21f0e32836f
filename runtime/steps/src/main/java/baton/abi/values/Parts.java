package baton.abi.values;

import baton.Entity;
import baton.abi.codec.ObjectVisitor;
import baton.abi.codec.Unencodable;
import baton.abi.codec.ValueWriter;
import baton.abi.journal.MarkWord;
import baton.steps.bytes.ByteWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * One search for all the objects and arrays that something holds, by identity. It changes no mark,
 * is not charged for, and never aborts, so it may run under one placement and not under another.
 */
final class Parts implements ObjectVisitor {
  private final Context context;
  private final ValueWriter writer;
  private final ByteWriter scratch;
  private final Set<Object> found = Borrows.newIdentitySet();
  private final List<Object> inOrder = new ArrayList<>();

  /**
   * A writer enters only the first of the objects that share a name. But copies that were made at
   * different times of one transaction may hold different things, so each gets a walk of its own.
   */
  private final ArrayDeque<Object> borrowed = new ArrayDeque<>();

  private Object root;

  Parts(Context context, ValueWriter writer, ByteWriter scratch) {
    this.context = context;
    this.writer = writer;
    this.scratch = scratch;
  }

  Set<Object> ofState(Entity entity) {
    return search(() -> writer.writeState(entity));
  }

  /** Adds to what this search has found so far. */
  Set<Object> ofValue(Object value) {
    return search(() -> writer.writeValue(value));
  }

  /** Adds the numbers of the borrowed copies that the search has found. */
  void addCopiesTo(RangeSet numbers) {
    Borrows borrows = context.values.borrows;
    inOrder.stream()
        .filter(borrows::isCopy)
        .forEach(copy -> numbers.add(borrows.numberOf(MarkWord.of(copy))));
  }

  private Set<Object> search(Runnable start) {
    long bytes = walk(start);
    while (!borrowed.isEmpty()) {
      root = borrowed.remove();
      bytes += walk(() -> writer.writeValue(root));
    }
    context.traversals.add(bytes);
    return found;
  }

  private long walk(Runnable write) {
    writer.begin(scratch.clear(), this, Long.MAX_VALUE);
    try {
      context.values.borrows.allowingOutdatedReads(write);
    } catch (Unencodable tooDeep) {
      // No entity may keep such a value, so what lies beyond that point does not matter.
    }
    return writer.sizeBytes();
  }

  @Override
  public boolean meet(Object value, Object holder) {
    if (value == root) {
      root = null;
      return true;
    } else if (!found.add(value)) {
      return false;
    }
    inOrder.add(value);
    if (context.values.borrows.isBorrowed(MarkWord.of(value))) {
      borrowed.add(value);
      return false;
    }
    return true;
  }

  @Override
  public boolean tolerate(Object value) {
    return true;
  }
}
