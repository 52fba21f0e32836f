package baton.abi.run;

import baton.Entity;
import baton.NotFound;
import baton.abi.Cell;
import baton.abi.EntityType;
import baton.abi.values.Context;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import java.util.List;

/**
 * The entities among a workflow's arguments that are not yet known to exist, in order. A plain run
 * checks them all before the workflow starts, but here each check could cost a hop. The first that
 * is missing aborts the request, which undoes all that it did. So the workflow may as well run
 * first, and each is checked when it is first entered, or else at the end.
 */
final class UnverifiedArguments {
  /**
   * Every message lists those that are left, so a call with more than this many has them checked
   * beforehand.
   */
  static final int MOST = 4;

  private final EntityType[] types = new EntityType[MOST];
  private final String[] keys = new String[MOST];
  private int count;

  /**
   * Whether the argument after the first {@link #count} was found to be missing. It is the one to
   * report, unless an earlier one is missing too, so any later ones are dropped.
   */
  private boolean endsInMissing;

  void clear() {
    count = 0;
    endsInMissing = false;
  }

  void addAll(List<Entity> entities, Context context) {
    for (Entity entity : entities) {
      types[count] = context.typeOf(entity);
      keys[count++] = entity.key();
    }
  }

  boolean isEmpty() {
    return count == 0;
  }

  EntityType firstType() {
    return types[0];
  }

  String firstKey() {
    return keys[0];
  }

  /** Must come before the transaction does anything in that cell, which may be to create it. */
  void entered(Cell cell) {
    for (int i = count - 1; i >= 0; i--) {
      if (types[i].number() != cell.type.number() || !keys[i].equals(cell.key)) {
        continue;
      } else if (cell.entity == null) {
        count = i;
        endsInMissing = true;
      } else {
        remove(i);
      }
    }
  }

  /** Notes that the entity at that index exists. */
  void remove(int index) {
    int laterCount = size() - index - 1;
    System.arraycopy(types, index + 1, types, index, laterCount);
    System.arraycopy(keys, index + 1, keys, index, laterCount);
    count--;
  }

  /** Once all are checked: what the request must abort with, or null. */
  NotFound failure() {
    return endsInMissing ? new NotFound(types[0].name() + "/" + keys[0]) : null;
  }

  void write(ByteWriter out) {
    out.writeByte(count << 1 | (endsInMissing ? 1 : 0));
    for (int i = 0; i < size(); i++) {
      out.writeUnsigned(types[i].number()).writeString(keys[i]);
    }
  }

  void read(ByteReader in, Context context) {
    int header = in.readByte();
    count = header >> 1;
    endsInMissing = (header & 1) != 0;
    for (int i = 0; i < size(); i++) {
      types[i] = context.entityType((int) in.readUnsigned());
      keys[i] = in.readString();
    }
  }

  private int size() {
    return count + (endsInMissing ? 1 : 0);
  }
}
