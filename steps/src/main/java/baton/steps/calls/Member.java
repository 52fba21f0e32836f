package baton.steps.calls;

import java.lang.reflect.Field;

/** A parameter of a workflow, or a field of a record or plain class. */
public final class Member {
  private final String name;
  private final Shape shape;

  /** Null for a parameter. */
  final Field field;

  /** Its place in canonical bytes: by position for parameters, and by name for fields. */
  final int rank;

  /** The name in quotes and a colon, ready to copy into a result. */
  final byte[] label;

  Member(String name, Shape shape, Field field, int rank) {
    this.name = name;
    this.shape = shape;
    this.field = field;
    this.rank = rank;
    label = new JsonWriter().string(name).mark(':').toByteArray();
  }

  public String name() {
    return name;
  }

  public Shape shape() {
    return shape;
  }

  static int indexOf(String name, Member[] members) {
    for (int i = 0; i < members.length; i++) {
      if (members[i].name.equals(name)) {
        return i;
      }
    }
    return -1;
  }
}
