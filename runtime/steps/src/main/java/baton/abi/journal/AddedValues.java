package baton.abi.journal;

import baton.Deletable;
import baton.Entity;
import java.util.ArrayList;
import java.util.List;

/**
 * The values that have been stored into the current entity's state since control last left an
 * entity. The write barriers collect them, so that the entity's size can be bounded by looking only
 * at what is new.
 */
public final class AddedValues {
  /** Above this many values, they are accounted for at once rather than on leaving. */
  private static final int MOST_VALUES = 1 << 16;

  /**
   * What each addition counts for before its contents. It is more than a box, an empty slot or an
   * object's header can take.
   */
  private static final int SLOT_BYTES = 32;

  /** A value that was added to something that may or may not be part of the state. */
  public record Uncertain(Object value) {}

  private final Journal journal;
  private final List<Object> values = new ArrayList<>();
  private long bytes;
  private Runnable whenFull = values::clear;

  AddedValues(Journal journal) {
    this.journal = journal;
  }

  /**
   * Sets what to do when {@link #MOST_VALUES} have been collected. The action must empty {@link
   * #values}.
   */
  public void whenFull(Runnable action) {
    whenFull = action;
  }

  /** For a value that was added to a holder that is marked {@link MarkWord#IN_STATE}. */
  public void add(Object holder, Object value) {
    if (journal.uncertainMarks.contains(holder)) {
      addUncertain(value);
    } else {
      add(value);
    }
  }

  private void add(Object value) {
    bytes += SLOT_BYTES;
    if (value instanceof String text) {
      bytes += 2L * text.length();
    } else if (value instanceof Entity entity) {
      bytes += 2L * entity.key().length();
      if (entity instanceof Deletable) {
        addForLater(value);
      }
    } else if (value != null && !(value instanceof Integer) && !(value instanceof Long)) {
      addForLater(value);
    }
  }

  private void addForLater(Object value) {
    values.add(value);
    if (values.size() >= MOST_VALUES) {
      whenFull.run();
    }
  }

  /** For a value that was put in something, such as an array, that may be a temporary object. */
  public void addUncertain(Object value) {
    add(Leaves.isLeaf(value) ? value : new Uncertain(value));
  }

  public void addBytes(long more) {
    bytes += more;
  }

  /** The added values whose size is not yet among the {@link #bytes}. */
  public List<Object> values() {
    return values;
  }

  /** Zero only if nothing was added. */
  public long bytes() {
    return bytes;
  }

  public void clear() {
    if (!values.isEmpty()) {
      values.clear();
    }
    bytes = 0;
  }
}
