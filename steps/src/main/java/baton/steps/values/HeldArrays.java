package baton.steps.values;

import baton.Entity;
import baton.steps.Context;
import baton.steps.bytes.ByteWriter;
import baton.steps.codec.KindTable;
import baton.steps.codec.Unencodable;
import baton.steps.codec.ValueWriter;
import baton.steps.codec.Walk;
import baton.steps.journal.Journal;
import java.util.Set;

/**
 * Finds, for one crossing, whether an array is or was in the sender's state. Other objects say so
 * by their mark. An array must be searched for, so that is put off until one is met.
 */
final class HeldArrays implements Walk {
  private final Context context;
  private final Journal journal;
  private final ValueWriter writer;
  private final ByteWriter scratch = new ByteWriter();
  private Set<Object> reached;
  private boolean stateSearched;

  HeldArrays(Context context, KindTable kinds) {
    this.context = context;
    journal = context.journal;
    writer = new ValueWriter(kinds);
  }

  boolean isHeld(Object array, Entity sender, long limitBytes) {
    if (reached == null) {
      reached = Showings.newIdentitySet();
      Set<Object> removed = journal.removals().ofThisTransaction();
      context.values.showings.lookingAway(
          () -> removed.forEach(value -> search(value, limitBytes)));
    }
    if (!stateSearched && sender != null && !journal.arrays().isNewborn(array)) {
      stateSearched = true;
      writer.begin(scratch.clear(), this, limitBytes).writeState(sender);
    }
    return reached.contains(array);
  }

  void forget() {
    reached = null;
    stateSearched = false;
  }

  private void search(Object value, long limitBytes) {
    try {
      writer.begin(scratch.clear(), this, limitBytes).writeValue(value);
    } catch (Unencodable tooLarge) {
      // Then it was never part of a state that another frame could have seen.
    }
  }

  @Override
  public boolean meet(Object value, Object holder) {
    return reached.add(value) && (!value.getClass().isArray() || value instanceof Object[]);
  }

  @Override
  public boolean tolerate(Object value) {
    return true;
  }
}
